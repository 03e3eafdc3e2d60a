// What a reader can say about a call, by who they are and what they said last.

import { awaitsAnswer } from "./crew.js";
import { own, say } from "./words.js";

/** @import { Act, Call } from "./node.js" */

/**
 * @param {Call} call
 * @param {string} [office] that the reader speaks for
 * @returns {[act: Act, label: string][]} with the likeliest last
 */
export function offers(call, office) {
  const word = call.my_word?.outdated && !((call.my_word.lapsed || call.my_word.recalled) && call.my_word.act === "on_my_way") ? undefined : call.my_word?.act;
  if (call.state !== "open") return call.state === "closed" && call.closed_by === office ? [["reopen", say.doReopen]] : [];
  /** @type {[Act, string][]} A crew may be sent to people whom it has reported itself. */
  const job = awaitsAnswer(call) ? [["withdraw", say.crew.decline], ["on_my_way", say.crew.accept]] : call.job?.state === "accepted" ? [["withdraw", say.doTurnBack]] : [];
  if (call.disowned && call.can_end) return [["cancel", own(call).cancel], ["resolved", say.doHelped]];
  if (call.mine) return [["cancel", own(call).cancel], ["resolved", say.doHelped], ["note", call.said_resolved > 0 ? say.doAgree : say.doNote], ...job, ["update", own(call).stillNeed]];
  /** @type {[Act, string][]} */
  const always = [["close", say.doClose], ["note", say.doNote]];
  if (!office) always.shift();
  if (awaitsAnswer(call)) return [...always, ...job];
  if (word === "on_my_way") return [...always, ["withdraw", say.doTurnBack], ["resolved", say.doResolve], ["on_my_way", say.doStillGo]];
  const wasComing = word === "resolved" && call.my_word?.replaces === "on_my_way";
  if (wasComing) return [...always, ["withdraw", say.doTurnBack], ["on_my_way", say.doUndo]];
  return [...always, word === "resolved" ? ["withdraw", say.doUndo] : ["resolved", say.doResolve], ["on_my_way", say.doGo]];
}
