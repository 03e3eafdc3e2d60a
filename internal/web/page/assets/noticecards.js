// Draws notices, and what stands beside them.

import { badge, facts, prose, quote, time } from "./cards.js";
import { button, keyed, make } from "./dom.js";
import { earliestNow, endS } from "./node.js";
import * as words from "./words.js";

/** @import { Notice, Word } from "./node.js" */

const { say } = words;

/** @param {Word} word */
export const wording = (word) => (word.cancels ? `${say.cancelsNotice}: ${word.text}\n\n${word.reason ?? ""}`.trim() : word.text).replaceAll("\n\n", "\n");

/** @param {Word} word */
export const advice = ({ why }) => (why === "unordered" ? say.wordUnordered : why === "untied" ? say.wordUntied : say.wordMayEnd);

/**
 * @param {Word} word
 * @param {() => void} [readAll]
 */
export function wordCard(word, readAll) {
  return make("div", "beside",
    make("p", "bar", make("strong", "", word.older ? say.saidBefore : say.alsoSaid), !word.older && time(word)),
    ...prose(wording(word), readAll),
    make("p", "warn", advice(word)));
}

/** @param {Notice} notice */
export const expired = (notice) => endS(notice) < earliestNow(notice.fingerprint) / 1000;

/** @param {Notice} notice that the node's clock may still have in force */
export const expiredHere = (notice) => endS(notice) < Date.now() / 1000;

/**
 * Warnings of what the node may lack.
 * @param {Notice} notice
 */
const lacks = (notice) => [
  notice.partial && !notice.withdrawn && !expired(notice) && make("p", "warn", say.mayBeReplaced),
  notice.missing ? make("p", "warn", say.partMissing) : undefined,
];

/**
 * @param {Notice} notice one of many that are in force
 * @param {() => void} open
 * @param {HTMLElement} [asking]
 */
export function noticeRow(notice, open, asking) {
  const row = keyed("row", button("", "row", open));
  const from = badge(notice.verified ?? "");
  from.classList.add("line");
  row.append(make("span", "bar", from, notice.updated && make("strong", "updated", say.updated), time(notice)), quote("lines", notice.text) || "");
  if (expiredHere(notice)) row.append(make("strong", "warn", say.expired));
  return keyed(notice.topic, make("li", "card notice", row, ...lacks(notice), ...(notice.beside ?? []).map((word) => wordCard(word, open)), asking));
}

/**
 * @param {Notice} notice
 * @param {() => void} [readAll]
 * @param {() => void} [dismiss] is offered once the notice has ended
 * @param {HTMLElement} [asking]
 */
export function noticeCard(notice, readAll, dismiss, asking) {
  const ended = notice.withdrawn ? say.withdrawn : expired(notice) && (notice.end_unsure ? say.mayStand : say.expired);
  return keyed(notice.topic, make("li", `card notice${ended ? " ended" : ""}${notice.withdrawn ? " withdrawn" : ""}`,
    make("p", "bar", badge(notice.verified ?? ""), time(notice)),
    ended ? make("strong", "warn", ended) : notice.updated && make("strong", "updated", say.updated),
    quote("reason", notice.reason ?? ""),
    ...prose(notice.text, readAll),
    facts(notice),
    !ended && expiredHere(notice) && make("p", "warn", say.expired),
    ...lacks(notice),
    !ended && notice.until_s ? make("p", "hint", say.until(words.time(endS(notice)))) : undefined,
    notice.stray && make("p", "warn", say.strayCancel),
    ...(notice.beside ?? []).map((word) => wordCard(word, readAll)),
    asking,
    ended && dismiss && button(say.dismiss, "link dismiss", dismiss)));
}
