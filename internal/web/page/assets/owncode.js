// Who the reader is to the county, and the code by which a desk enrols this node.

import { keyed, make } from "./dom.js";
import { request } from "./node.js";
import * as words from "./words.js";

/** @import { Enrolment } from "./node.js" */

const { say } = words;
const margin = 4;

/** @type {{code: string, rows?: string[]} | undefined} */
let squares;

/** @param {string[]} rows */
function drawn(rows) {
  const side = rows.length + 2 * margin;
  const canvas = Object.assign(make("canvas", "qr"), { width: side, height: side });
  const pen = canvas.getContext("2d");
  rows.forEach((row, y) => [...row].forEach((square, x) => square === "#" && pen?.fillRect(x + margin, y + margin, 1, 1)));
  return canvas;
}

/**
 * @param {string} code
 * @param {() => void} redraw
 */
function picture(code, redraw) {
  if (squares?.code !== code) {
    squares = { code };
    void request("/page/squares").then(({ value }) => {
      squares = value && { code, rows: /** @type {string[]} */ (value) };
      if (value) redraw();
    });
  }
  return squares.rows && keyed(code, drawn(squares.rows));
}

/**
 * @param {Enrolment | undefined} own
 * @param {() => void} redraw
 */
export function ownCard(own, redraw) {
  if (!own?.role) return undefined;
  const { role, code } = own;
  const doubted = role === "neighbour" || role === "revoked";
  return keyed("enrolment", make("li", "card own-code",
    make("p", doubted ? "warn" : "good", doubted ? (code ? say.enrol.own : say.enrol.guest)[role] : say.enrol.youAre(words.vouched(own))),
    ...(code && doubted ? [picture(code, redraw), make("p", "code", code)] : [])));
}
