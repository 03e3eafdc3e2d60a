// The county's map for a crew, in the sheet.

import { button, find, make } from "../dom.js";
import { request } from "../node.js";
import { say } from "../words.js";
import { CountyMap } from "./county.js";

/**
 * @import { Answer } from "../node.js"
 * @import { Notices } from "../notices.js"
 * @import { Sheet } from "../sheet.js"
 * @import { Forces } from "./county.js"
 */

const pollMs = 3000;

export class CrewMap {
  /** @type {Omit<Forces, "orders">} */
  #forces = { crews: [], stations: [] };
  #timer = 0;
  /** @type {CountyMap} */
  #map;
  #notices;

  /**
   * @param {Sheet} sheet
   * @param {Notices} notices
   * @param {(id: string) => void} openCall
   */
  constructor(sheet, notices, openCall) {
    this.#notices = notices;
    this.#map = new CountyMap(find("#map", HTMLElement), ({ calls }) => {
      const pins = this.#map.pinsOf(calls);
      const rows = () => pins.map(({ id, code, danger, practice }) =>
        make("li", "", button([practice && say.practice, danger === "life" && say.lifeTag, code].filter(Boolean).join(" · "), "wide", () => openCall(id))));
      if (pins.length > 1) sheet.open(() => ({ title: say.openCalls(pins.length, false), subject: rows() }));
      else if (calls[0]) openCall(calls[0]);
    });
    find("#open-map", HTMLElement).addEventListener("click", () => {
      sheet.open(() => ({ title: say.page.map, subject: [], form: find("#county", HTMLElement), effect: say.map.key }));
      void this.#refresh();
    });
  }

  async #refresh() {
    if (!(await this.#map.chart())) return;
    /** @type {[Answer<Forces>, Answer<Forces>, void]} */
    const [crews, stations] = await Promise.all([request("/v1/crews"), request("/v1/stations"), this.#map.refresh()]);
    this.#map.show({ ...Object.assign(this.#forces, crews.value, stations.value), orders: this.#notices.inForce });
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#refresh(), pollMs);
  }
}
