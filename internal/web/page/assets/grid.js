// Positions in the US National Grid, which the node reads for the page. Until it has, they are only words.

import { request } from "./node.js";
import { Stored } from "./storage.js";

/**
 * @import { Answer, Place } from "./node.js"
 * @import { Reading } from "./position.js"
 */

const gridPattern = /^(?:(?:USNG|MGRS):? *)?(?:\d{1,2}[ -]*[A-Z][ ,-]*)?[A-Z]{2}(?:[ ,-]*\d){4,10}\.?$/i;
/** Among words, only what no address looks like. */
const amongWords = [
  /\b\d{1,2} ?[A-Z] ?[A-Z]{2} ?(?:\d{5} ?\d{5}|\d{4} ?\d{4}|\d{3} ?\d{3}|\d\d \d\d)\b/i,
  /\b[A-Z]{2} ?(?:\d{5} ?\d{5}|\d{4} ?\d{4}|\d{3} \d{3})\b/,
];
const mostKnown = 10;
const retryMs = 2000;
const known = new Stored("grids", /** @type {[text: string, reading: Reading][]} */ ([]));
/** @type {Set<string>} */
const asking = new Set();

/** @param {string} text gives the part of it that may be a grid reference */
export const gridIn = (text) => [gridPattern, ...amongWords].map((pattern) => pattern.exec(text)?.[0]).find(Boolean);

/**
 * Like degrees, a reference among words may be of a landmark, so it is only offered.
 * @param {string} text
 * @returns {Reading | undefined}
 */
export function readGrid(text) {
  const grid = gridIn(text);
  const reading = grid ? known.get().find(([other]) => other === grid)?.[1] : undefined;
  return reading?.at && grid !== text ? { metres: reading.metres, choices: [reading.at] } : reading;
}

/**
 * @param {string} written
 * @returns {Promise<boolean>} whether readGrid has now learnt it
 */
export async function learnGrid(written) {
  const text = gridIn(written);
  if (!text || readGrid(text) || asking.has(text)) return false;
  asking.add(text);
  /** @type {Answer<{at: Place, within_m?: number}>} */
  const { value, status } = await request(`/v1/position?${new URLSearchParams({ text })}`);
  if (status !== 400) setTimeout(() => asking.delete(text), retryMs);
  if (value) known.set([[text, { at: value.at, metres: value.within_m, choices: [] }], ...known.get().slice(0, mostKnown)]);
  return Boolean(value);
}
