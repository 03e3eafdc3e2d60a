// A call as it will be once the outbox is sent, so that a crew out of reach can go on with its job.

import { device } from "./node.js";
import { gistOf } from "./outbox.js";

/**
 * @import { Call } from "./node.js"
 * @import { Pending } from "./outbox.js"
 */

const jobStates = /** @type {const} */ ({ on_my_way: "accepted", resolved: "done", withdraw: "declined" });

/**
 * @param {Call} call
 * @param {Pending[]} saved since the node last gave the call
 * @param {Pending[]} waiting
 * @returns {Call}
 */
export function withWaiting(call, saved, waiting) {
  const about = [...saved, ...waiting].filter((letter) => letter.call === call.id && letter.shown);
  const then = { ...call, waiting: about.filter((letter) => waiting.includes(letter)).map(gistOf) };
  for (const { key, text, intent: { act, side } } of about) {
    if (side !== "helper" || (act !== "on_my_way" && act !== "resolved" && act !== "withdraw")) continue;
    const before = then.my_word?.act;
    then.my_word = { id: key, fingerprint: "", sent_s: 0, device, mine: true, text, act, replaces: before === "notice" ? undefined : before };
    then.job &&= { ...then.job, state: jobStates[act] };
  }
  return then;
}
