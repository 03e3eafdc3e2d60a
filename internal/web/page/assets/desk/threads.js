// The board of threads with stations and crews.

import { button, find, keyed, make, patch } from "../dom.js";
import { isDoubted, openLog } from "../thread.js";
import * as words from "../words.js";
import { tally } from "./phrases.js";

/**
 * @import { Alert } from "../alerts.js"
 * @import { Thread, Threads } from "../thread.js"
 * @import { Dialogs } from "./dialogs.js"
 */

/** @type {(thread: Thread, unsent: number) => [tone: string, text: string]} */
function state({ unread, locked, unreceived, unseen }, unsent) {
  if (unread) return ["bad", `${unread} unread`];
  if (unsent) return ["bad", "yours is not sent yet"];
  if (locked) return ["warn", `${locked} that this desk has no key to yet`];
  if (unreceived) return ["warn", "yours is not known to have arrived"];
  return unseen ? ["warn", "yours has arrived, and is not read"] : ["good", "all read"];
}

export class ThreadBoard {
  #threads;
  /** @type {Thread[]} */
  #all = [];

  /** @param {{dialogs: Dialogs, threads: Threads}} page */
  constructor({ dialogs, threads }) {
    this.#threads = threads;
    const choices = /** @type {const} */ ([["All", 0], ["Last 24 hours", 24], ["Last 12 hours", 12]])
      .map(([label, hours]) => ({ name: `hours-${hours}`, label, primary: hours === 12, pick: () => openLog(hours) }));
    find("#log", HTMLElement).addEventListener("click", () =>
      dialogs.open("#back", () => ({ title: "ICS 309 log", subject: [], effect: "Every message with a station or a crew, on a page to print.", choices })));
  }

  /** @param {Thread[] | undefined} all is none if the node did not answer */
  update(all) {
    this.#all = all ?? this.#all;
    this.#threads.update(all);
  }

  get tally() {
    return tally(this.#all.reduce((sum, thread) => sum + (isDoubted(thread) ? 0 : thread.unread ?? 0), 0), true);
  }

  /**
   * Anyone can write, so only the latest few who are not enrolled alert.
   * @returns {Alert[]}
   */
  alerts() {
    const all = this.#threads.alerts();
    return [...all.filter(({ quiet }) => !quiet), ...all.filter(({ quiet }) => quiet).slice(0, 3)];
  }

  show() {
    const rows = this.#all.map((thread) => {
      const { id, name, role, vouched_by, last } = thread;
      const who = isDoubted(thread) ? make("span", "warn", role === "revoked" ? "REVOKED" : "NOT ENROLLED") : role === "sheet" ? `a crew of ${vouched_by}` : role;
      return keyed(id, make("li", "entry",
        make("div", "",
          make("p", "", make("bdi", "name", isDoubted(thread) ? `“${name}”` : name), ": ", make("strong", ...state(thread, this.#threads.unsent(id)))),
          make("p", "hint", who, last && ` · latest at ${words.time(Date.parse(last) / 1000)}`)),
        button("Open", "write", () => void this.#threads.open(id, name))));
    });
    patch(find("#threads ol", HTMLElement), rows.length > 0 ? rows : [make("li", "empty", "Nobody has written. To write first, go to Stations or Crews.")]);
  }
}
