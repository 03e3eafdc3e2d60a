// The county on a map: its open calls, crews, stations and orders.

import { find, setText } from "../dom.js";
import { request } from "../node.js";
import { say } from "../words.js";
import { LazyMap } from "./lazy.js";
import { groundMarks, networkMarks } from "./network.js";

/**
 * @import { Answer, Place } from "../node.js"
 * @import { Crew, Desk, Order, Stage, Station } from "../desk/shapes.js"
 * @import { Mark } from "./marks.js"
 *
 * @typedef {{total: number, pins: {id: string, code: string, at: Place, danger?: string, moved?: boolean, practice?: boolean, stage: Stage}[]}} Pins
 * @typedef {{crews: Crew[], stations: Station[], orders: Pick<Order, "outlines">[]} & Partial<Pick<Desk, "network" | "ground">>} Forces
 */

/** @param {Place} [at] */
const placed = (at) => (at ? [at] : []);

export class CountyMap extends LazyMap {
  /** @type {Pins} */
  #pins = { total: 0, pins: [] };
  /** @type {Mark[]} */
  #others = [];
  #asking = false;
  /** The county has more calls than one answer holds, so only those in view are asked for. */
  #crowded = false;

  /**
   * @param {Forces} forces
   * @param {Place[]} [chosen] a place to ring, or the corners of an area
   */
  show({ crews, stations, orders, network = { links: [], cuts: [] }, ground = [] }, chosen = []) {
    const beyond = network.cuts.flatMap((cut) => cut.beyond);
    /** @type {Mark[][]} */
    const groups = [
      orders.flatMap(({ outlines = [] }) => outlines.map((places) => ({ kind: "order", places }))),
      groundMarks(ground), networkMarks(stations, network),
      stations.map(({ id, name, at, alarm }) => ({ kind: alarm || beyond.includes(id) ? "silent" : "station", places: placed(at), label: name })),
      crews.filter(({ state, role }) => state !== "off" && role !== "revoked")
        .map(({ name, role, at }) => ({ kind: "crew", places: placed(at), label: role === "neighbour" ? `${say.enrol.roles.neighbour} “${name}”` : name })),
      [{ kind: "chosen", places: chosen }],
    ];
    this.#others = groups.flat();
    void this.#draw();
  }

  /** @param {string[]} ids gives their pins, the most urgent first */
  pinsOf(ids) {
    return this.#pins.pins.filter(({ id }) => ids.includes(id));
  }

  async #draw() {
    /** @type {Mark[]} */
    const calls = this.#pins.pins.map(({ id, code, at, danger, stage, moved, practice }) => ({
      kind: practice || moved ? "unsure" : stage === "taken" ? "taken" : danger === "life" ? "life" : "call", places: [at], call: id,
      label: [practice && say.practice, code, moved && say.mayHaveMoved].filter(Boolean).join(" · "),
    }));
    (await this.chart())?.show([...calls, ...this.#others]);
  }

  /** Asks for the calls. The line after the map says what it lacks. */
  async refresh() {
    const chart = await this.chart();
    if (!chart || this.#asking) return;
    this.#asking = true;
    const box = this.#crowded && chart.box;
    /** @type {Answer<Pins>} */
    const { value } = await request(`/v1/pins${box ? `?box=${box}` : ""}`);
    this.#asking = false;
    const { total, pins } = (this.#pins = value ?? this.#pins);
    if (value && !box) this.#crowded = total > pins.length;
    setText(find(`#${this.element.id}-note`, HTMLElement), !value ? say.map.old : total > pins.length ? say.map.mostUrgent(pins.length, total) : "");
    await this.#draw();
  }
}
