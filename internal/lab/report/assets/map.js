// Draws one instant of a mesh. The report's replay and the demo's live map both use it.

import { colourOff, drawAir, drawAreas, drawCompass, drawCrosses, drawGap, drawLongLink, drawPhone, drawScale, ring } from "./draw.js";

/**
 * @typedef {object} Scene
 * @property {ArrayLike<number>} places x and y of each phone, with north up
 * @property {ArrayLike<number>} colours of each phone, as colours.go numbers them
 * @property {number[][]} links each begins with its two phones
 * @property {{ends: number[], now: boolean}[]} [longLinks] which the scenario provides, now or at another time
 * @property {ArrayLike<number>} [glow] for each phone that has the message, from 1 when it has just come down toward 0; else -1
 * @property {number} [origin] of the message
 * @property {number[]} [numbers] of the phones, if they are not their places
 * @property {number[]} [broken] the phones at which a promise was broken
 * @property {{box: number[], now: boolean}[]} [areas] that were cut off: left, bottom, right and top
 * @property {{ends: number[], metres: number}[]} [gaps] to the main cluster
 * @property {{side: number, posts: number[][], loads: ArrayLike<number>}} [air] in percent, at each post
 *
 * @typedef {{on: number, clusters: number, largest: number}} Census
 */

const marginPx = 30;
const [zoomStep, mostZoom] = [2, 1024];

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @returns {T}
 */
export function element(selector, type) {
  const found = document.querySelector(selector);
  if (found instanceof type) return found;
  throw new Error(`the page lacks ${selector}`);
}

/** @param {string | null} base64 */
export const unpack = (base64) => Uint8Array.from(atob(base64 ?? ""), (c) => c.charCodeAt(0));

/** @param {number} n */
export const commas = (n) => n.toLocaleString("en");

/** @param {Census} census */
export function describe({ on, clusters, largest }) {
  if (clusters === 0) return `Phones on the air: ${commas(on)}. No links at this moment.`;
  if (largest === on) return `All ${commas(on)} phones on the air are one mesh.`;
  return `${commas(largest)} of the ${commas(on)} phones on the air are in ${clusters === 1 ? "one cluster" : `the largest of ${commas(clusters)} clusters`}.`;
}

/** The map in a page's "map" and "zoom" templates, which can be zoomed, dragged and pointed at. */
export class MeshMap {
  #canvas = element("canvas", HTMLCanvasElement);
  #metres;
  #mostRadiusPx;
  #box = { left: Infinity, right: -Infinity, bottom: Infinity, top: -Infinity };
  #zoom = 1;
  /** Where the view's middle is, from the box's, in units of the places. */
  #shift = { east: 0, north: 0 };
  /** How the last scene was fitted. `scale` is in pixels for each unit, before the zoom. */
  #view = { width: 0, height: 0, scale: 1, turned: false };
  /** @type {Scene | undefined} */
  #scene;
  /** @type {import("./draw.js").Pixel[]} where each phone was last drawn */
  #dots = [];
  /** The phone that wears a white ring, or -1. */
  picked = -1;

  /**
   * @param {number} metres in one unit of the places, or 0 for no scale
   * @param {number} mostRadiusPx of a dot, which is smaller in a crowd
   * @param {(phone: number, clicked: boolean) => void} pointed hears of the phone under the pointer
   */
  constructor(metres, mostRadiusPx, pointed) {
    this.#mostRadiusPx = mostRadiusPx;
    this.#metres = metres;
    const canvas = this.#canvas;
    let draggedPx = 0;
    canvas.addEventListener("pointerdown", () => (draggedPx = 0));
    canvas.addEventListener("pointermove", (event) => {
      if (event.buttons) {
        draggedPx += Math.hypot(event.movementX, event.movementY);
        return this.#move(event.movementX, event.movementY, 1);
      }
      const phone = this.#phoneAt(event);
      if (canvas.classList.toggle("over-phone", phone >= 0)) pointed(phone, false);
    });
    canvas.addEventListener("click", (event) => {
      const phone = this.#phoneAt(event);
      if (phone >= 0 && draggedPx < 5) pointed(phone, true);
    });
    canvas.addEventListener("dblclick", (event) => this.#zoomAt(event, zoomStep));
    // A bare wheel scrolls the page. A pinch on a trackpad comes as a wheel with Ctrl.
    canvas.addEventListener("wheel", (event) => {
      if (!event.ctrlKey && !event.metaKey) return;
      event.preventDefault();
      this.#zoomAt(event, zoomStep ** Math.max(-1, Math.min(1, -event.deltaY / 100)));
    });
    canvas.addEventListener("keydown", (event) => {
      const step = { ArrowLeft: [60, 0], ArrowRight: [-60, 0], ArrowUp: [0, 60], ArrowDown: [0, -60] }[event.key];
      if (!step || this.#zoom === 1) return;
      event.preventDefault();
      this.#move(step[0] ?? 0, step[1] ?? 0, 1);
    });
    for (const [button, factor] of Object.entries({ "#closer": zoomStep, "#farther": 1 / zoomStep, "#whole": 0 })) {
      element(button, HTMLElement).addEventListener("click", () => this.#move(0, 0, factor));
    }
    addEventListener("resize", () => this.draw());
  }

  /** @param {ArrayLike<number>} places that the whole map must take in */
  include(places) {
    const box = this.#box;
    for (let i = 0; i < places.length; i += 2) {
      const [x, y] = [places[i] ?? 0, places[i + 1] ?? 0];
      [box.left, box.right, box.bottom, box.top] = [Math.min(box.left, x), Math.max(box.right, x), Math.min(box.bottom, y), Math.max(box.top, y)];
    }
  }

  /**
   * Zooms to an area, with its surroundings, and scrolls to the map.
   * @param {number[]} area left, bottom, right and top
   */
  focus([left = 0, bottom = 0, right = 0, top = 0]) {
    const [leastM, leastFocus] = [600, 1.01]; // a map that is not zoomed cannot be off centre
    const [box, { width, height, scale }] = [this.#box, this.#view];
    const least = this.#metres ? leastM / this.#metres : (box.right - box.left) / 4;
    this.#shift = { east: (left + right - box.left - box.right) / 2, north: (bottom + top - box.bottom - box.top) / 2 };
    this.#zoom = Math.max(leastFocus, Math.min(width, height) / (scale * Math.max(1.5 * (right - left), 1.5 * (top - bottom), least)));
    this.#canvas.scrollIntoView({ block: "center" });
  }

  /** @param {MouseEvent} event */
  #phoneAt({ offsetX, offsetY }) {
    const distances = this.#dots.map(({ x, y }) => Math.hypot(x - offsetX, y - offsetY));
    return distances.indexOf(Math.min(28, ...distances));
  }

  /**
   * Keeps what is under the pointer there.
   * @param {MouseEvent} event
   * @param {number} factor
   */
  #zoomAt({ offsetX, offsetY }, factor) {
    const towards = 1 - this.#zoom / Math.min(mostZoom, this.#zoom * factor);
    this.#move((this.#view.width / 2 - offsetX) * towards, (this.#view.height / 2 - offsetY) * towards, factor);
  }

  /**
   * Drags the map by some pixels, and then zooms. Its middle never leaves the box.
   * @param {number} x
   * @param {number} y
   * @param {number} factor
   */
  #move(x, y, factor) {
    const [{ left, right, bottom, top }, { scale, turned }] = [this.#box, this.#view];
    const [east, north] = turned ? [y, x] : [x, -y];
    const units = 1 / (scale * this.#zoom);
    this.#zoom = Math.max(1, Math.min(mostZoom, this.#zoom * factor));
    const within = (/** @type {number} */ value, /** @type {number} */ size) => (this.#zoom === 1 ? 0 : Math.max(-size / 2, Math.min(size / 2, value)));
    this.#shift = { east: within(this.#shift.east - east * units, right - left), north: within(this.#shift.north - north * units, top - bottom) };
    this.draw();
  }

  /** @param {Scene} [scene] by default the last one */
  draw(scene = this.#scene) {
    const pen = this.#canvas.getContext("2d");
    if (!pen || !scene) return;
    this.#scene = scene;
    this.#fit(pen);
    const { width, height, scale, turned } = this.#view;
    const dots = Array.from({ length: scene.places.length / 2 }, (_, i) => this.#pixel(scene.places[2 * i], scene.places[2 * i + 1]));
    const radius = Math.max(1.1, Math.min(this.#mostRadiusPx, 0.14 * Math.sqrt((width * height * this.#zoom) / dots.length)));
    this.#dots = dots;
    pen.font = "600 11px system-ui, sans-serif";
    pen.textAlign = "center";
    pen.textBaseline = "middle";

    const { air } = scene;
    air?.posts.forEach(([x, y], i) => air.loads[i] && drawAir(pen, this.#pixel(x, y), air.side * scale * this.#zoom, air.loads[i]));

    pen.beginPath();
    for (const [a = 0, b = 0] of scene.links) {
      const [from, to] = [dots[a], dots[b]];
      if (!from || !to || scene.colours[a] === colourOff || scene.colours[b] === colourOff) continue;
      pen.moveTo(from.x, from.y);
      pen.lineTo(to.x, to.y);
    }
    pen.strokeStyle = "#46566b";
    pen.lineWidth = Math.min(1.5, radius / 4);
    pen.stroke();
    for (const { ends, now } of scene.longLinks ?? []) drawLongLink(pen, ends.flatMap((phone) => dots[phone] ?? []), now);

    dots.forEach((at, i) => drawPhone(pen, at, radius, { number: scene.numbers?.[i] ?? i, colour: scene.colours[i] ?? colourOff, glow: scene.glow?.[i] ?? -1 }));
    drawCrosses(pen, (scene.broken ?? []).flatMap((phone) => dots[phone] ?? []), radius + 2);
    drawAreas(pen, (scene.areas ?? []).map(({ box, now }) => ({ corners: [this.#pixel(box[0], box[1]), this.#pixel(box[2], box[3])], now })));
    for (const { ends, metres } of scene.gaps ?? []) drawGap(pen, ends.flatMap((phone) => dots[phone] ?? []), `${commas(metres)} m`);
    const [origin, picked] = [dots[scene.origin ?? -1], dots[this.picked]];
    if (origin) ring(pen, origin, radius + 7, "#ff7b6e", 2);
    if (picked) ring(pen, picked, radius + 11, "#fff", 2);
    if (this.#metres === 0) return;
    drawScale(pen, height, width / 5, this.#metres / (scale * this.#zoom));
    drawCompass(pen, width, turned);
  }

  /**
   * Sizes and clears the canvas. On a narrow screen a long valley is turned upright.
   * @param {CanvasRenderingContext2D} pen
   */
  #fit(pen) {
    const { left, right, bottom, top } = this.#box;
    const width = this.#canvas.clientWidth;
    const turned = width < innerHeight * 0.65 && right - left > 1.5 * (top - bottom);
    const [across, down] = turned ? [top - bottom, right - left] : [right - left, top - bottom];
    const scale = Math.min((width - 2 * marginPx) / (across || 1), (Math.max(innerHeight * 0.6, 300) - 2 * marginPx) / (down || 1));
    const height = Math.round(Math.max(300, down * scale + 2 * marginPx));
    this.#view = { width, height, scale, turned };
    this.#canvas.classList.toggle("zoomed", this.#zoom > 1);
    this.#canvas.style.height = `${height}px`;
    this.#canvas.width = Math.round(width * devicePixelRatio);
    this.#canvas.height = Math.round(height * devicePixelRatio);
    pen.scale(devicePixelRatio, devicePixelRatio);
  }

  #pixel(x = 0, y = 0) {
    const [{ left, right, bottom, top }, { width, height, scale, turned }] = [this.#box, this.#view];
    const east = (x - (left + right) / 2 - this.#shift.east) * scale * this.#zoom;
    const north = (y - (bottom + top) / 2 - this.#shift.north) * scale * this.#zoom;
    return { x: width / 2 + (turned ? north : east), y: height / 2 + (turned ? east : -north) };
  }
}
