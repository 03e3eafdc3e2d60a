// A map with marks on it. Only lazy.js imports this, so that the library is fetched when a map is first shown.

import { button, make, setText } from "../dom.js";
import { containsCoordinate, containsExtent, createEmpty, extend, getPointResolution, Map, toLonLat, transformExtent, VectorSource, View } from "../lib/maps.js";
import { request } from "../node.js";
import "../trusted.js";
import { distance, say } from "../words.js";
import { grid, tiles } from "./ground.js";
import { drawn, layersOf, project } from "./marks.js";

/**
 * @import { Answer, Place } from "../node.js"
 * @import { About } from "./ground.js"
 * @import { Mark } from "./marks.js"
 *
 * @typedef {{at: Place, metres: number, calls: string[]}} Tap metres is how far off a finger may be, and calls are those under it
 */

const fingerPx = 10;
const scalePx = 60;
const retryMs = 5000;
/** For so long after a mouse has moved over the map, somebody may be about to click. */
const aimMs = 3000;
/** For so long after an alert has moved the map, a finger may still be on its way to where a mark was. */
const reachMs = 700;
const fitting = { padding: [20, 50, 30, 50], maxZoom: 15 };

export class Chart {
  #marks = new VectorSource();
  #view = new View({ center: [0, 0], zoom: 1, maxZoom: 19, enableRotation: false });
  #map = new Map({ view: this.#view, controls: [], layers: [grid(), ...layersOf(this.#marks)] });
  #credit = make("span", "credit");
  #drawn = "";
  /** Until its user moves it, it keeps all marks in view. */
  #placed = false;
  /** @type {number[] | undefined} those of the county's file */
  #bounds;
  #retry = 0;
  /** @type {{timer: number, box: DOMRect, closely: boolean} | undefined} The ground stays where it is on the screen meanwhile. */
  #aim;
  #width = 0;
  #shiftedAt = -Infinity;
  /** The last touch was aimed before the map moved. */
  #misled = false;

  /**
   * @param {HTMLElement} element
   * @param {(tap: Tap) => void} tapped
   */
  constructor(element, tapped) {
    const [canvas, scale] = [make("div", "canvas"), make("span", "scale")];
    /** @type {(sign: string, name: "zoomIn" | "zoomOut" | "showAll", action: () => void) => HTMLElement} */
    const tool = (sign, name, action) => Object.assign(button(sign, name, action), { title: say.map[name], ariaLabel: say.map[name] });
    element.replaceChildren(canvas, make("p", "legend", scale, this.#credit), make("p", "tools",
      tool("+", "zoomIn", () => this.#view.adjustZoom(1)), tool("−", "zoomOut", () => this.#view.adjustZoom(-1)), tool("▣", "showAll", () => this.#showAll())));
    for (const type of ["pointerdown", "wheel", "click"]) element.addEventListener(type, () => (this.#placed = true), { capture: true, passive: true });
    element.addEventListener("pointerdown", ({ pointerType }) => (this.#misled = pointerType === "touch" && performance.now() < this.#shiftedAt + reachMs), { capture: true, passive: true });
    element.addEventListener("mousemove", () => this.#aimAt(canvas), { passive: true });
    this.#map.on("change:size", () => this.#resized(canvas.getBoundingClientRect()));
    this.#map.setTarget(canvas);
    this.#map.on("moveend", () => setText(scale, distance(scalePx * this.#metresPerPx)));
    this.#map.on("singleclick", ({ coordinate, pixel }) => {
      if (this.#misled) return;
      const [lon = 0, lat = 0] = toLonLat(coordinate).map((degrees) => Number(degrees.toFixed(5)));
      const under = this.#map.getFeaturesAtPixel(pixel, { hitTolerance: fingerPx / 2, layerFilter: (layer) => layer.getSource() === this.#marks });
      tapped({ at: { lat, lon }, metres: Math.ceil(fingerPx * this.#metresPerPx), calls: [...new Set(under.flatMap((feature) => feature.get("call") ?? []))] });
    });
    void this.#layGround();
  }

  get #metresPerPx() {
    return getPointResolution("EPSG:3857", this.#view.getResolution() ?? 0, this.#view.getCenter() ?? []);
  }

  async #layGround() {
    /** @type {Answer<About>} */
    const { value: about, status } = await request("/page/map");
    /** @param {string} [credit] */
    const failed = (credit = "") => {
      setText(this.#credit, `${say.map.incomplete} ${credit}`);
      this.#retry ||= setTimeout(() => this.#layGround(), retryMs);
    };
    this.#retry = 0;
    if (!about) return status === 404 ? setText(this.#credit, say.map.noFile) : failed();
    setText(this.#credit, about.credit);
    const [before] = this.#map.getAllLayers();
    this.#map.getLayers().setAt(0, tiles(about, () => failed(about.credit)));
    before?.dispose();
    this.#bounds = transformExtent(about.bounds, "EPSG:4326", "EPSG:3857");
    this.#follow(true);
  }

  /** @param {HTMLElement} canvas */
  #aimAt(canvas) {
    clearTimeout(this.#aim?.timer);
    this.#aim = { box: canvas.getBoundingClientRect(), closely: false, ...this.#aim, timer: setTimeout(() => this.#follow(this.#endAim()), aimMs) };
  }

  /** Gives whether the map would have followed closely meanwhile. */
  #endAim() {
    const { timer, closely = false } = this.#aim ?? {};
    clearTimeout(timer);
    this.#aim = undefined;
    return closely;
  }

  /** @param {DOMRect} box An alert changes only its height. */
  #resized(box) {
    const aim = this.#aim;
    if (box.width === this.#width) this.#shiftedAt = performance.now();
    this.#width = box.width;
    if (aim?.box.width === box.width) {
      const lowerPx = (box.top + box.bottom - aim.box.top - aim.box.bottom) / 2;
      this.#view.adjustCenter([0, -lowerPx * (this.#view.getResolution() ?? 0)]);
      aim.box = box;
    } else {
      this.#endAim();
    }
    this.#follow(true);
  }

  #showAll() {
    this.#endAim();
    this.#placed = false;
    this.#follow(true);
  }

  /** @param {boolean} closely or it moves only for a mark that is out of view. One slip of a digit must not shrink the county to a dot. */
  #follow(closely) {
    if (this.#aim) return void (this.#aim.closely ||= closely);
    const [within = [], anywhere = []] = [this.#bounds ? this.#marks.getFeaturesInExtent(this.#bounds) : [], this.#marks.getFeatures()].map((some) => some.filter((feature) => !feature.get("aside")));
    const extents = (within.length > 0 ? within : anywhere).map((feature) => feature.getGeometry()?.getExtent() ?? []);
    const all = extents.length > 0 ? extents.reduce(extend, createEmpty()) : this.#bounds;
    if (all && !this.#placed && this.#map.getSize()?.[1] && (closely || !containsExtent(this.#view.calculateExtent(), all))) this.#view.fit(all, fitting);
  }

  /** What is in view, as south, west, north and east. There is none while it follows the marks, or across the date line. */
  get box() {
    this.#map.updateSize(); // it had none while it was hidden
    const [west = 0, south, east = 0, north] = transformExtent(this.#view.calculateExtent(), "EPSG:3857", "EPSG:4326");
    return this.#placed && west >= -180 && east <= 180 ? [south, west, north, east].join() : undefined;
  }

  /** @param {Mark[]} marks */
  show(marks) {
    const drawing = JSON.stringify(marks);
    if (drawing === this.#drawn) return;
    this.#drawn = drawing;
    const first = this.#marks.getFeatures().every((feature) => feature.get("aside"));
    this.#marks.clear(true);
    this.#marks.addFeatures(marks.filter(({ places }) => places.length > 0).map(drawn));
    this.#follow(first);
  }

  /** @param {Place} at is brought into view, unless it is there */
  reveal(at) {
    const inner = this.#map.getSize()?.map((px) => Math.max(1, px - 4 * fingerPx));
    if (containsCoordinate(this.#view.calculateExtent(inner), project(at))) return;
    this.#placed = true;
    this.#view.setCenter(project(at));
  }
}
