// What must not go unseen. An alarm sounds until it is acknowledged, and then stays on the screen for as long as it is true.

import { isolated } from "../dom.js";
import { Stored } from "../storage.js";
import * as words from "../words.js";
import { gatewayAlarms } from "./gateway.js";
import { describeCut, power } from "./network.js";
import { isDoubted, jobStates, trouble } from "./phrases.js";

/**
 * @import { Alert } from "../alerts.js"
 * @import { Board } from "../node.js"
 * @import { Desk } from "./shapes.js"
 *
 * @typedef {{keys: string[], text: string, title?: string, implied?: boolean}} Alarm each key is a thing that is wrong, and one that is implied says no more than another
 * @typedef {"stations" | "power" | "jobs" | "returned" | "rations"} Kind
 */

const { say } = words;
/** @type {[Kind, string][]} */
const titles = [["stations", "A station is out of touch"], ["power", "A station's battery is low"], ["jobs", "A job needs the desk"], ["returned", "A revoked crew's calls are waiting again"], ["rations", "Somebody is taking very many calls"]];
const mostCounted = 1000;
const mostNamed = 6;

/** @type {(desk: Desk) => Alarm[]} Those beyond a cut will soon be silent, which is no news. */
const ofCuts = (desk) => desk.network.cuts.map((cut) => ({ title: "A link is cut", text: describeCut(desk, cut), keys: cut.beyond.flatMap((id) => [`${id} cut`, `${id} silent`]) }));

/** @type {(desk: Desk) => Alarm[]} */
const ofPower = ({ stations }) => stations.filter((station) => station.battery_low && !station.silent && !isDoubted(station))
  .map((station) => ({ text: `${isolated(station.name)}: ${power(station)}`, keys: [`${station.id} battery`] }));

/** @type {(desk: Desk, board: Board) => Alarm[]} */
const ofStations = ({ stations, gateway, network }, { links }) => [
  ...gatewayAlarms(gateway),
  ...(links === 0 && !gateway?.heard?.length ? [{ keys: ["alone"], text: "This desk is cut off. What you send waits here." }] : []),
  ...stations.filter(({ alarm }) => alarm).map((station) => ({
    text: `${isolated(station.name)}: ${trouble(station)}`, implied: !station.lacks?.length && network.cuts.some(({ beyond }) => beyond.includes(station.id)),
    keys: [...(station.silent ? ["silent"] : []), ...(station.lacks ?? []).map(({ topic, text, withdrawn }) => [topic, text, withdrawn])].map((wrong) => `${station.id} ${wrong}`),
  })),
];

/** @type {(desk: Desk) => Alarm[]} The board names only some jobs of each crew, so the rest are counted. */
function ofJobs({ crews, counts: { overdue = 0 } }) {
  const late = crews.flatMap(({ id, name, jobs = [] }) => jobs.filter(({ state }) => jobStates[state][0] === "bad")
    .map(({ call, code, state }) => ({ call, text: `${isolated(name)}: ${state === "overdue" ? "overdue at" : state} ${code}`, keys: [`${id} ${call} ${state}`] })));
  const rest = overdue - new Set(late.map(({ call }) => call)).size;
  const keys = Array.from({ length: Math.min(rest, mostCounted) }, (_, i) => `overdue ${i}`);
  return rest > 0 ? [...late, { keys, text: `${late.length > 0 ? "Other overdue" : "Overdue"} calls: ${say.number(rest)}` }] : late;
}

/** @type {(desk: Desk) => Alarm[]} */
const ofReturned = ({ returned = [] }) => [...new Set(returned.map(({ from }) => from))].map((name) => {
  const calls = returned.filter(({ from }) => from === name);
  const codes = [...calls.slice(0, mostNamed).map(({ code }) => code), ...(calls.length > mostNamed ? ["and more"] : [])];
  return { keys: calls.map(({ call }) => `returned ${call} ${name}`), text: `${isolated(name)} is revoked. Waiting again: ${codes.join(", ")}` };
});

/** @type {(desk: Desk) => Alarm[]} */
const ofRations = ({ over_ration = [] }) => over_ration.map(({ code, role, enrolled_as = "", taken = 0, keyed = 0 }) => ({
  keys: [`ration ${code}`],
  text: `${isolated(enrolled_as)}: ${role === "volunteer" ? "has" : "its sheet's crews have"} taken ${say.number(taken)} open calls unasked${keyed > 0 ? `, and read the sealed details of ${say.number(keyed)} in an hour` : ""}. If that is false, ${role === "volunteer" ? "revoke it" : "change the sheet"}.`,
}));

export class Alarms {
  /** @type {Record<Kind, Alarm[]>} */
  #all = { stations: [], power: [], jobs: [], returned: [], rations: [] };
  #acknowledged = new Stored("desk-alarms", /** @type {string[]} */ ([]));

  /** @type {(desk: Desk, board: Board) => void} */
  update(desk, board) {
    if (desk.reading) return;
    this.#all = { stations: [...ofCuts(desk), ...ofStations(desk, board)], power: ofPower(desk), jobs: ofJobs(desk), returned: ofReturned(desk), rations: ofRations(desk) };
    const keys = new Set(Object.values(this.#all).flat().flatMap((alarm) => alarm.keys));
    if (!this.#acknowledged.get().every((key) => keys.has(key))) this.#acknowledged.set(this.#acknowledged.get().filter((key) => keys.has(key)));
  }

  /** @type {(kind: Kind, acknowledged: boolean) => Alarm[]} */
  #those(kind, acknowledged) {
    const known = new Set(this.#acknowledged.get());
    return this.#all[kind].filter(({ keys }) => keys.every((key) => known.has(key)) === acknowledged);
  }

  get standing() {
    return titles.flatMap(([kind]) => this.#those(kind, true)).filter(({ implied }) => !implied).map(({ text }) => text);
  }

  /**
   * @param {Record<Kind, () => void>} see
   * @returns {Alert[]}
   */
  alerts(see) {
    return titles.flatMap(([kind, title]) => {
      const lines = this.#those(kind, false);
      const keys = lines.flatMap((alarm) => alarm.keys);
      return lines.length === 0 ? [] : { key: keys.join(), title: lines[0]?.title ?? title, lines, see: see[kind], acknowledge: () => this.#acknowledged.edit((all) => all.push(...keys)) };
    });
  }
}
