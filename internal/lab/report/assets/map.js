// Draws one instant of a mesh. The report's replay and the demo's live map both use it.

/**
 * @typedef {object} Scene
 * @property {ArrayLike<number>} places x and y of each phone, with north up
 * @property {ArrayLike<number>} colours of each phone, as clusters.go numbers them
 * @property {number[][]} links each begins with its two phones
 * @property {ArrayLike<number>} [glow] for each phone that has the message, from 1 when it has just come down toward 0; else -1
 * @property {number} [origin] of the message
 * @property {number} [picked]
 *
 * @typedef {{on: number, clusters: number, largest: number}} Census
 */

const colourOff = 0;
const palette = ["#6f7d90", "#e9edf2", "#4f9fe8", "#5fd3a0", "#c792ea", "#f78fb3", "#56d4dd", "#b5d96b", "#9aa5ff", "#e8836b"];
const amber = "#ffc857";
const ground = "#0d1117";
const marginPx = 30;
const largePx = 8; // a dot of this radius has room for its number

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
  if (clusters === 0) return `Phones on the air: ${commas(on)}. No links yet.`;
  if (largest === on) return `All ${commas(on)} phones on the air are one mesh.`;
  return `${commas(largest)} of the ${commas(on)} phones on the air are in ${clusters === 1 ? "one cluster" : `the largest of ${commas(clusters)} clusters`}.`;
}

export class MeshMap {
  #canvas;
  #metres;
  #mostRadiusPx;
  #box = { left: Infinity, right: -Infinity, bottom: Infinity, top: -Infinity };
  /** @type {{x: number, y: number}[]} where each phone was last drawn */
  #dots = [];

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {number} metres in one unit of the places, or 0 for no scale
   * @param {number} mostRadiusPx of a dot, which is smaller in a crowd
   */
  constructor(canvas, metres, mostRadiusPx) {
    this.#mostRadiusPx = mostRadiusPx;
    this.#canvas = canvas;
    this.#metres = metres;
  }

  /** @param {ArrayLike<number>} places that the view must take in */
  include(places) {
    const box = this.#box;
    for (let i = 0; i < places.length; i += 2) {
      const [x, y] = [places[i] ?? 0, places[i + 1] ?? 0];
      [box.left, box.right, box.bottom, box.top] = [Math.min(box.left, x), Math.max(box.right, x), Math.min(box.bottom, y), Math.max(box.top, y)];
    }
  }

  /**
   * @param {MouseEvent} event
   * @returns {number} the phone under the pointer, or -1
   */
  phoneAt({ offsetX, offsetY }) {
    const distances = this.#dots.map(({ x, y }) => Math.hypot(x - offsetX, y - offsetY));
    return distances.indexOf(Math.min(28, ...distances));
  }

  /** @param {Scene} scene */
  draw(scene) {
    const pen = this.#canvas.getContext("2d");
    if (!pen) return;
    const { width, height, scale } = this.#fit(pen, scene.places);
    const count = this.#dots.length;
    const radius = Math.max(1.1, Math.min(this.#mostRadiusPx, 0.14 * Math.sqrt((width * height) / count)));
    pen.font = "600 11px system-ui, sans-serif";
    pen.textAlign = "center";
    pen.textBaseline = "middle";

    pen.beginPath();
    for (const [a = 0, b = 0] of scene.links) {
      const [from, to] = [this.#dots[a], this.#dots[b]];
      if (!from || !to || scene.colours[a] === colourOff || scene.colours[b] === colourOff) continue;
      pen.moveTo(from.x, from.y);
      pen.lineTo(to.x, to.y);
    }
    pen.strokeStyle = "#46566b";
    pen.lineWidth = Math.min(1.5, radius / 4);
    pen.stroke();

    this.#dots.forEach(({ x, y }, i) => {
      drawPhone(pen, x, y, radius, scene.colours[i] ?? colourOff, scene.glow?.[i] ?? -1);
      if (radius >= largePx) {
        pen.fillStyle = scene.colours[i] === colourOff ? "#aeb9c7" : ground;
        pen.fillText(`${i}`, x, y + 0.5);
      }
    });
    this.#circle(pen, scene.origin, radius + 7, "#ff7b6e");
    this.#circle(pen, scene.picked, radius + 11, "#fff");
    if (this.#metres > 0) drawScale(pen, height, width / 5, this.#metres / scale);
  }

  /**
   * Sizes and clears the canvas, and finds each phone's pixel. On a narrow screen a long valley is
   * turned upright.
   * @param {CanvasRenderingContext2D} pen
   * @param {ArrayLike<number>} places
   */
  #fit(pen, places) {
    const { left, right, bottom, top } = this.#box;
    const width = this.#canvas.clientWidth;
    const turned = width < innerHeight * 0.65 && right - left > 1.5 * (top - bottom);
    const [across, down] = turned ? [top - bottom, right - left] : [right - left, top - bottom];
    const scale = Math.min((width - 2 * marginPx) / (across || 1), (Math.max(innerHeight * 0.6, 200) - 2 * marginPx) / (down || 1));
    const height = Math.round(Math.max(200, down * scale + 2 * marginPx));
    this.#canvas.style.height = `${height}px`;
    this.#canvas.width = Math.round(width * devicePixelRatio);
    this.#canvas.height = Math.round(height * devicePixelRatio);
    pen.scale(devicePixelRatio, devicePixelRatio);
    this.#dots = Array.from({ length: places.length / 2 }, (_, i) => {
      const [east, north] = [((places[2 * i] ?? 0) - (left + right) / 2) * scale, ((places[2 * i + 1] ?? 0) - (bottom + top) / 2) * scale];
      return { x: width / 2 + (turned ? north : east), y: height / 2 + (turned ? east : -north) - 4 };
    });
    return { width, height, scale };
  }

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {number | undefined} phone
   * @param {number} radius
   * @param {string} colour
   */
  #circle(pen, phone, radius, colour) {
    const dot = this.#dots[phone ?? -1];
    if (dot) ring(pen, dot.x, dot.y, radius, colour, 2);
  }
}

/**
 * @param {CanvasRenderingContext2D} pen
 * @param {number} x
 * @param {number} y
 * @param {number} radius
 * @param {string} colour
 * @param {number} width
 */
function ring(pen, x, y, radius, colour, width) {
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
  pen.strokeStyle = colour;
  pen.lineWidth = width;
  pen.stroke();
}

/**
 * A large dot wears the message as a ring, and keeps its cluster's colour. A small one turns amber.
 * @param {CanvasRenderingContext2D} pen
 * @param {number} x
 * @param {number} y
 * @param {number} radius
 * @param {number} colour
 * @param {number} glow
 */
function drawPhone(pen, x, y, radius, colour, glow) {
  const fill = palette[colour] ?? amber;
  if (colour === colourOff) return ring(pen, x, y, radius, fill, Math.min(1.5, radius / 3));
  const large = radius >= largePx;
  const size = large ? radius : radius * (1 + 0.7 * Math.max(0, glow));
  pen.fillStyle = glow >= 0 && !large ? amber : fill;
  pen.beginPath();
  pen.arc(x, y, size, 0, 2 * Math.PI);
  pen.fill();
  if (glow >= 0 && large) ring(pen, x, y, radius + 3 + 3 * glow, amber, 2.5 + 4 * glow);
}

/**
 * @param {CanvasRenderingContext2D} pen
 * @param {number} height
 * @param {number} mostPx
 * @param {number} metresPerPx
 */
function drawScale(pen, height, mostPx, metresPerPx) {
  const power = 10 ** Math.floor(Math.log10(mostPx * metresPerPx));
  const metres = power * ([5, 2].find((n) => n * power <= mostPx * metresPerPx) ?? 1);
  pen.fillStyle = "#aeb9c7";
  pen.fillRect(10, height - 11, metres / metresPerPx, 2);
  pen.textAlign = "left";
  pen.fillText(metres >= 1000 ? `${metres / 1000} km` : `${Number(metres.toPrecision(1))} m`, 16 + metres / metresPerPx, height - 10);
}
