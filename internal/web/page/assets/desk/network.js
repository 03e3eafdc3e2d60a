// Who hears whom, in words.

import { isolated } from "../dom.js";
import { say } from "../words.js";

/** @import { Cut, Desk, Link, Station } from "./shapes.js" */

/** A station on a LAN loses all of its links at once, and who is beyond them matters more. */
const mostNamed = 2;

/** @type {(desk: Pick<Desk, "stations">, ids: string[]) => string[]} */
const names = ({ stations }, ids) => ids.map((id) => isolated(stations.find((station) => station.id === id)?.name ?? id));

/** @type {(desk: Pick<Desk, "stations">, link: Link) => string} */
export const linkName = (desk, { from, to }) => names(desk, [from, to]).join(" – ");

/** @type {(desk: Desk, cut: Cut) => string} */
export function describeCut(desk, { links, beyond, for_s, people, crews, others }) {
  const there = [people && `${say.people(people)} inside`, crews && `the crews ${crews.map(isolated).join(", ")}`, others && `at least ${others === 1 ? "1 other node" : "some other nodes"}`].filter(Boolean);
  const named = links.map((link) => linkName(desk, link));
  return `${(named.length > mostNamed ? [named[0], `${named.length - 1} other links`] : named).join(" and ")} went down ${say.ago(for_s)}. Not heard since: ${names(desk, beyond).join(", ")}${there.length > 0 ? `, with ${there.join(" and ")}` : ""}.`;
}

/** @param {Desk} desk gives the ids of the stations that are beyond a cut */
export const cutOff = (desk) => new Set(desk.network.cuts.flatMap(({ beyond }) => beyond));

/** @param {Station} station */
export const power = ({ power: kind, battery }) => kind && (kind === "mains" ? "plugged in" : battery === undefined ? "on battery" : `battery ${battery}%`);

/** @type {(desk: Desk, station: Station) => {hears: string, sole: string[]}} */
export function linksOf(desk, { id, others, power: reports }) {
  const own = desk.network.links.filter(({ from, to, state }) => (from === id || to === id) && state !== "down");
  const heard = own.map(({ from, to, way }) => `${names(desk, [from === id ? to : from])}${{ direct: "", thin: " (thin line)", gateway: " (by gateway)" }[way]}`);
  if (others) heard.push(others === 1 ? "1 other node" : `${others} other nodes`);
  return {
    hears: heard.length > 0 ? `${own.some(({ state }) => state === "unknown") ? "was linked to" : "hears"} ${heard.join(", ")}` : reports ? "hears no other station" : "",
    sole: own.flatMap((link) => (link.to === id && link.sole_for ? `${linkName(desk, link)} is the only known way to ${names(desk, link.sole_for).join(", ")}` : [])),
  };
}
