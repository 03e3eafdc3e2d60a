// This node's gateway: whom it hears, how busy its channel is, and how long its queue will take.

import { keyed, make } from "../dom.js";
import { say } from "../words.js";

/**
 * @typedef {object} Gateway
 * @property {string} [fault]
 * @property {{name: string, quality: number, quiet_s: number}[]} [heard]
 * @property {number} [load]
 * @property {number} [waiting]
 * @property {number} [wait_s]
 * @property {number} [lacking]
 */

/** @param {number} share */
const percent = (share) => `${Math.round(100 * share)}%`;

/** @param {Gateway} gateway */
function queue({ waiting = 0, wait_s = 0, lacking = 0 }) {
  const out = waiting === 0 ? "nothing waits to go" : `${say.number(waiting)} waiting to go, for about ${say.number(Math.ceil(wait_s / 60) || 1)} min`;
  return lacking > 0 ? `${out}; ${say.number(lacking)} still to come` : out;
}

/** @type {(gateway?: Gateway) => HTMLElement[]} for the board of stations */
export function gatewayEntries(gateway) {
  if (!gateway) return [];
  const { fault, heard = [], load = 0, waiting = 0 } = gateway;
  const state = fault ? make("strong", "bad", waiting > 0 ? `carries nothing; ${say.number(waiting)} waiting to go` : "carries nothing") : make("strong", heard.length > 0 ? "good" : "warn", heard.length > 0 ? queue(gateway) : "hears no other gateway");
  return [keyed("gateway", make("li", "entry gateway", make("div", "",
    make("p", "", "Radio gateway: ", state),
    make("p", "hint", fault ?? `channel ${percent(load)} busy`),
    ...heard.map(({ name, quality, quiet_s }) => make("p", "hint", make("bdi", "", name), ` · heard ${say.ago(quiet_s)} · ${percent(quality)} gets through`)))))];
}

/** @type {(gateway?: Gateway) => {keys: string[], title: string, text: string}[]} */
export const gatewayAlarms = (gateway) => (gateway?.fault ? [{ keys: ["gateway"], title: "The radio gateway has a fault", text: `The radio gateway carries nothing: ${gateway.fault}` }] : []);
