// The links between stations, and when each part of the county was last heard, as marks.

import { isolated } from "../dom.js";
import { say } from "../words.js";

/**
 * @import { Desk, Station } from "../desk/shapes.js"
 * @import { Mark } from "./marks.js"
 */

const halfSide = 0.005; // of index.PartDegrees
const freshS = 600;

/** @type {(ground: Desk["ground"]) => Mark[]} */
export function groundMarks(ground) {
  const inPlace = [...ground].sort((a, b) => a.at.lat - b.at.lat || a.at.lon - b.at.lon); // so that it is drawn again only for a change
  return inPlace.map(({ at: { lat, lon }, quiet_s }) => ({
    places: [[-1, -1], [-1, 1], [1, 1], [1, -1]].map(([north = 0, east = 0]) => ({ lat: lat + north * halfSide, lon: lon + east * halfSide })),
    kind: quiet_s < freshS ? "heard" : "quiet", label: quiet_s < freshS ? undefined : say.ago(quiet_s), aside: true,
  }));
}

/** @type {(stations: Station[], network: Desk["network"]) => Mark[]} */
export function networkMarks(stations, { links, cuts }) {
  const byID = new Map(stations.map((station) => [station.id, station]));
  /** @type {Mark[]} */
  const lines = links.flatMap(({ from, to, state, sole_for }) => {
    const places = [from, to].flatMap((id) => byID.get(id)?.at ?? []);
    return places.length < 2 ? [] : { kind: state === "down" ? "downLink" : state === "unknown" ? "unknownLink" : sole_for ? "soleLink" : "link", places };
  });
  /** @type {Mark[]} */
  const crosses = cuts.flatMap((cut) => cut.links.flatMap(({ from, to }) => {
    const [near, far = near] = [from, to].flatMap((id) => byID.get(id)?.at ?? []);
    const label = `${say.map.cut} ${[from, to].map((id) => isolated(byID.get(id)?.name ?? "")).join(" – ")}`;
    return near && far ? { kind: "cut", places: [{ lat: (near.lat + far.lat) / 2, lon: (near.lon + far.lon) / 2 }], label } : [];
  }));
  return [...lines, ...crosses];
}
