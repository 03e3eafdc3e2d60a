// Takes back a call that was stopped after a try which the node may have saved.

import { lines } from "./dom.js";
import { device } from "./node.js";
import { makesCall } from "./outbox.js";
import { Recent, Shelf, Stored } from "./storage.js";
import { say } from "./words.js";

/**
 * @import { Alerts } from "./alerts.js"
 * @import { Board, Call, Saved } from "./node.js"
 * @import { Letter, Outbox, Pending } from "./outbox.js"
 */

const mostStopped = 10;
/** By when the node has saved a try that it gave no answer to, if it ever will. */
const lateMs = 300000;

/** The desk's screen speaks as the same device. These are the calls that it has made, and the name of its outbox. */
export const [takenAtDesk, deskOutbox] = [new Recent("taken"), "desk-outbox"];
/** @type {Shelf<Pending>} */
const waitingAtDesk = new Shelf(deskOutbox);

/** @type {(a: Letter, b: Letter) => boolean} */
const same = (a, b) => JSON.stringify([a.text, a.intent, a.exercise]) === JSON.stringify([b.text, b.intent, b.exercise]);

export class Recall {
  #stopped = new Stored("stopped", /** @type {(Pending & {stoppedMs?: number})[]} */ ([]));
  /** Calls that were not stopped. */
  #made;
  #outbox;
  #alerts;

  /**
   * @param {Outbox} outbox
   * @param {Alerts} alerts
   * @param {string[]} known the calls that this browser has seen so far
   */
  constructor(outbox, alerts, known) {
    this.#outbox = outbox;
    this.#alerts = alerts;
    this.#made = new Recent("made", known);
  }

  /** @param {Pending} message */
  stopped(message) {
    const recall = message.unanswered > 0 && makesCall(message);
    if (recall) this.#stopped.set([{ ...message, stoppedMs: Date.now() }, ...this.#stopped.get()].slice(0, mostStopped));
    this.#alerts.tell(recall ? say.stoppedCall : message.unanswered > 0 ? say.stoppedUnsure : say.stopped, true);
  }

  /** @param {Letter} letter is the same message as a stopped call, if nothing in it has changed */
  resume(letter) {
    const earlier = this.#stopped.get().find((m) => makesCall(letter) && same(m, letter));
    if (earlier) this.#forget(earlier);
    return earlier;
  }

  /** @param {Pending} message */
  #forget(message) {
    this.#stopped.set(this.#stopped.get().filter(({ key }) => key !== message.key));
  }

  /**
   * @param {Pending} message
   * @param {Saved} saved
   */
  saved(message, { call }) {
    if (makesCall(message)) this.#made.add(call);
    // The first try may have made a call that has been closed since.
    if (message.resumed) this.#outbox.add(message, "still", {
      type: message.type === "call" ? "news" : "reply", call, text: "", intent: { act: "update", side: "caller" }, parts: [],
      exercise: message.exercise, anew: { ...message, resumed: false }, from: [message.from[0], ""],
    });
  }

  /**
   * Cancels each stopped call that turns out to have been saved.
   * @param {Board} board
   * @returns {Call[]} the reader's other open calls
   */
  update(board) {
    const others = board.my_calls.filter((call) => {
      const message = this.#stopped.get().find((m) => this.#madeBy(call, m));
      if (!message) return true;
      this.#forget(message);
      this.#outbox.add(message, "cancel", { type: "reply", call: call.id, text: "", intent: { act: "cancel", side: "caller", as: call.as }, from: [call.id, ""] });
      this.#alerts.tell(say.recalled, false);
      return false;
    });
    const unsaved = this.#stopped.get().filter(({ stoppedMs = 0 }) => Date.now() - stoppedMs > lateMs);
    if (!board.reading && !board.catching_up && this.#waiting.length === 0) for (const message of unsaved) this.#forget(message);
    return others;
  }

  get #waiting() {
    return [...this.#outbox.pending, ...waitingAtDesk.all];
  }

  /**
   * A try that got no answer has no id. So its call is one with its words, that no other letter made or may have made.
   * @param {Call} call
   * @param {Letter} stopped
   */
  #madeBy(call, stopped) {
    const fits = (/** @type {Letter} */ m) => makesCall(m) && lines(call.text, call.place).includes(m.text) && !(call.for_other && m.type === "call");
    return call.mine === true && call.device === device && call.updates.length === 0 && !this.#made.has(call.id) && !takenAtDesk.has(call.id) &&
      fits(stopped) && !this.#waiting.some((m) => fits(m) || (makesCall(m) && m.unanswered > 0) || m.call === call.id);
  }
}
