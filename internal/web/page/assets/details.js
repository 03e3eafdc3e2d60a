// The details of a call, each by itself, so that news can give just those that have changed.

import { lines } from "./dom.js";
import * as words from "./words.js";

/**
 * @import { Details, Intent } from "./node.js"
 *
 * @typedef {Details & {said_danger?: boolean}} Said a call's details. Its danger may be the desk's word, and not hers.
 *
 * @typedef {object} Part
 * @property {"position" | "people" | "name" | "danger"} name
 * @property {string} value differs whenever the detail does, and is empty if there is none
 * @property {Details} details
 * @property {string} [line] for the text, where the details cannot hold what she typed
 */

/**
 * @param {Part["name"]} name
 * @param {Details} details
 * @param {string | false} [line]
 * @returns {Part}
 */
export function part(name, details, line) {
  const given = [...Object.values(details), line].filter(Boolean);
  return { name, value: given.length > 0 ? JSON.stringify(given) : "", details, line: line || undefined };
}

/** @param {boolean | undefined} life */
export const dangerPart = (life) => part("danger", { danger: life ? "life" : undefined });

/** @param {Said} details */
export const partsOf = ({ at, at_s, within_m, place, people, name, said_danger }) =>
  [part("people", { people }), part("position", { at, at_s: at && at_s, within_m, place }), part("name", { name }), dangerPart(said_danger)];

/**
 * Whether a call already says what a part does.
 * @param {Part} part
 * @param {Said} call
 * @param {string} text of the call, among which earlier releases put a position in words
 */
export function sameAs({ name, details, line = "" }, call, text) {
  if (name === "danger") return Boolean(details.danger) === Boolean(call.said_danger);
  if (name !== "position") return details[name] === call[name] && text.includes(line);
  return JSON.stringify(details.at) === JSON.stringify(call.at) && lines(call.place, text).includes(details.place ?? "");
}

/**
 * @param {string} typed
 * @param {Part[]} parts
 * @returns {{text: string, intent: Intent}}
 */
export const asCall = (typed, parts) =>
  ({ text: lines(typed, ...parts.map(({ line }) => line)), intent: Object.assign({}, ...parts.map(({ details }) => details)) });

/**
 * The same plea with its details as words, which no node refuses.
 * @type {(plea: {text: string, intent: Intent}) => {text: string, intent: Intent}}
 */
export function inWords({ text, intent: { at, at_s, within_m, place, people, name, ...intent } }) {
  const { say } = words;
  const where = lines(at && words.place(at) + words.margin(within_m), place);
  return { text: lines(text, where && say.positionInWords(where), Boolean(people) && say.peopleInWords(`${people}`), name && say.nameInWords(name)), intent };
}

/** @type {typeof asCall} */
export function asNews(typed, parts) {
  const { text, intent } = asCall(typed, parts);
  const gives = (/** @type {Part["name"]} */ name) => parts.some((p) => p.name === name);
  const moved = (gives("position") && !intent.at && !intent.place) || undefined;
  const danger = gives("danger") ? intent.danger ?? "normal" : undefined;
  return { text, intent: { act: "update", side: "caller", ...intent, moved, danger, uncounted: (gives("people") && !intent.people) || undefined } };
}
