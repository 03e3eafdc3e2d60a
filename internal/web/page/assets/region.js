// Where this browser has been. A lost minus or a slip of one digit still reads as a place, so one
// that is far from there is asked about.

import { samePlace } from "./position.js";
import { Stored } from "./storage.js";
import { zoneIsSouthern, zoneLongitude } from "./zones.js";

/**
 * @import { Place } from "./node.js"
 * @import { Reading } from "./position.js"
 */

/** About 50 km, which is less than a slip in the whole degrees. */
const nearDegrees = 0.45;
const mostKnown = 5;
/** Hardly anyone lives nearer a pole. */
const polarDegrees = 72;
const known = new Stored("places", /** @type {Place[]} */ ([]));

/** @type {(a: number, b: number) => number} */
const eastOrWest = (a, b) => 180 - Math.abs(180 - (Math.abs(a - b) % 360));

/** @type {(a: Place, b: Place) => boolean} */
const near = (a, b) => Math.hypot(a.lat - b.lat, eastOrWest(a.lon, b.lon) * Math.cos(a.lat * Math.PI / 180)) < nearDegrees;

/** @type {Place[]} */
let station = [];

/** @param {Place} [at] is where the node says that it is, and so near where this phone is */
export function trustStation(at) {
  station = at ? [at] : [];
}

/** @param {Place} at was found by the phone, chosen or sent */
export function trustPlace(at) {
  known.set([at, ...known.get().filter((other) => !near(at, other))].slice(0, mostKnown));
}

/**
 * Turns the reading of an unlikely place into a question, with the likeliest answer first.
 * @param {Reading} reading
 * @returns {Reading}
 */
export function checked(reading) {
  const { choices, at = choices.length === 1 ? choices[0] : undefined, unsigned, unsignedNorth, metres } = reading;
  const places = [...known.get(), ...station];
  const likely = (/** @type {Place} */ place) => places.some((other) => near(place, other));
  // The phone's time zone tells the hemisphere, if nothing else does.
  const westNearerBy = (/** @type {Place} */ { lon }) => eastOrWest(lon, zoneLongitude()) - eastOrWest(-lon, zoneLongitude());
  if (!at) {
    const [one] = choices;
    const first = choices.find(likely) ?? (one && unsigned && zoneLongitude() !== 0 && westNearerBy(one) > 0 ? { ...one, lon: -one.lon } : undefined);
    return first ? { ...reading, choices: [first, ...choices.filter((other) => !samePlace(first, other))] } : reading;
  }
  if (likely(at)) return reading;
  const slips = [at, { lat: at.lon, lon: at.lat }]
    .flatMap(({ lat, lon }) => [{ lat, lon }, { lat, lon: -lon }, { lat: -lat, lon }, { lat: -lat, lon: -lon }]);
  const meant = slips.find(likely);
  if (meant) return { metres, far: true, choices: [meant, at] };
  const lats = unsignedNorth && zoneIsSouthern() ? [-at.lat, at.lat] : [at.lat];
  const guesses = lats.flatMap((lat) => (unsigned && westNearerBy(at) >= 0 ? [-at.lon, at.lon] : [at.lon]).map((lon) => ({ lat, lon })));
  if (guesses.length > 1) return { metres, choices: guesses };
  return places.length > 0 || Math.abs(at.lat) > polarDegrees ? { metres, far: places.length > 0, choices: [at] } : reading;
}
