// Takes over what the page of an earlier release left in the browser's storage.

import { partsOf } from "./details.js";
import { draft, saveDraft, Shelf, Stored } from "./storage.js";

/**
 * @import { Intent } from "./node.js"
 * @import { Pending } from "./outbox.js"
 *
 * @typedef {Omit<Intent, "at"> & {at?: [number, number], call?: string}} Trailer
 * @typedef {Pending & {trailer?: Trailer, details?: Trailer, unasked?: boolean, subject?: {words: string}}} Released
 */

/**
 * An update becomes an act, so that the node can say if its call has ended. Anything else keeps its very body,
 * as a try may have been saved already.
 * @param {Released} letter
 * @param {Trailer} trailer
 * @returns {Pending}
 */
function upgraded({ type, text, from, also, key, turn, unanswered, details, unasked, subject }, trailer) {
  const letter = { type, text, from, also, key, turn, unanswered };
  const raw = `${text}\x1e${JSON.stringify({ floodlight: 1, ...trailer })}`;
  if (type !== "news" && trailer.act !== "update") return { ...letter, call: trailer.call, intent: { act: trailer.act }, raw };
  const { at, at_s, within_m, people, name, moved, uncounted } = details ?? trailer;
  const intent = { at: at && { lat: at[0], lon: at[1] }, at_s, within_m, people, name };
  if (type === "reply") {
    const anew = { text, from, intent: { ...intent, for_other: true, earlier: subject?.words } };
    return { ...letter, call: trailer.call, intent: { act: "update", side: "caller", ...intent, moved, uncounted }, anew: { ...anew, type: "separate" } };
  }
  const parts = partsOf(intent).filter((part) => part.value);
  return { ...letter, intent: {}, parts, anew: unasked ? undefined : { type: "call", text, from, intent, parts } };
}

export function upgradeStorage() {
  const outbox = /** @type {Shelf<Released>} */ (new Shelf("outbox"));
  for (const letter of outbox.all) if (letter.trailer) outbox.put(letter.key, upgraded(letter, letter.trailer));
  const latest = new Stored("latest", /** @type {unknown} */ (null));
  if (latest.get()) new Stored("open", /** @type {unknown[]} */ ([])).edit((open) => open.push(latest.get()));
  const practice = new Stored("practice", /** @type {{text: string} | null} */ (null));
  const words = practice.get()?.text;
  if (words) saveDraft("sos-text", draft("sos-text").replace(words, "").trim());
  latest.set(null);
  practice.set(null);
}
