// A station's or a crew's own thread with the desk, and a station's count of the people inside.

import { button, find, make, patch, setText } from "./dom.js";
import { request } from "./node.js";
import { Stored } from "./storage.js";
import { openLog, Threads } from "./thread.js";
import * as words from "./words.js";

/**
 * @import { Alerts } from "./alerts.js"
 * @import { Answer, Board } from "./node.js"
 * @import { Sheet } from "./sheet.js"
 * @import { Thread } from "./thread.js"
 *
 * @typedef {{people: number | null, counted?: string}} Headcount
 */

const { say } = words;

export class ToDesk {
  #opener = find("#to-thread", HTMLElement);
  #people = Object.assign(make("input", ""), { id: "inside", inputMode: "numeric", autocomplete: "off", maxLength: 4 });
  #label = Object.assign(make("label", ""), { htmlFor: "inside" });
  #save = Object.assign(button("", "", () => void this.#count()), { id: "save-inside" });
  #note = Object.assign(make("p", "hint"), { id: "inside-note" });
  #log = Object.assign(button("", "link", () => openLog()), { id: "open-log" });
  #staff = make("div", "staff", this.#label, make("div", "joined", this.#people, this.#save), make("div", "bar", this.#note, this.#log));
  /** So that a crew can write out of reach, also after a reload. */
  #own = new Stored("own-thread", /** @type {Pick<Thread, "id" | "desk" | "staff" | "unread"> | null} */ (null));
  /** @type {Headcount | undefined} */
  #counted;
  #failed = false;
  #threads;

  /**
   * @param {Sheet} sheet
   * @param {Alerts} alerts
   * @param {() => void} redraw
   */
  constructor(sheet, alerts, redraw) {
    this.#threads = new Threads({ sheet, alerts, redraw, atDesk: false, above: this.#staff });
    this.#note.setAttribute("role", "status");
    this.#people.addEventListener("input", () => this.show());
    this.#people.addEventListener("keydown", ({ key }) => key === "Enter" && this.#save.click());
    this.#opener.addEventListener("click", () => {
      const { id = "own", desk = "" } = this.#own.get() ?? {};
      void this.#threads.open(id, desk);
    });
  }

  /** The desk may write at any time. */
  get listening() {
    return this.#own.get() !== null;
  }

  /** @param {Board | undefined} board is none if the node did not answer */
  update(board) {
    this.#threads.update(board && (board.thread ? [board.thread] : []));
    if (!board || (board.reading && !board.thread)) return;
    const own = board.thread ? { id: board.thread.id, desk: board.thread.desk, staff: board.thread.staff, unread: board.thread.unread } : null;
    if (JSON.stringify(own) !== JSON.stringify(this.#own.get())) this.#own.set(own);
    if (own?.staff && this.#staff.offsetParent) void request("/v1/station/occupancy").then((/** @type {Answer<Headcount>} */ { value }) => (this.#counted = value ?? this.#counted));
  }

  async #count() {
    /** @type {Answer<Headcount>} */
    const { value } = await request("/v1/station/occupancy", { people: Number(this.#people.value) }, "PUT");
    [this.#counted, this.#failed] = [value ?? this.#counted, !value];
    if (value) this.#people.value = "";
    this.show();
  }

  alerts() {
    return this.#threads.alerts();
  }

  show() {
    const [own, phrases, { people = null, counted = "" }] = [this.#own.get(), say.thread, this.#counted ?? {}];
    this.#opener.hidden = !own;
    if (!own) return;
    patch(this.#opener, [
      make("span", "", `${phrases.title} `), Boolean(own.unread) && make("span", "count", say.number(own.unread ?? 0)),
      this.#threads.unsent(own.id) > 0 && make("span", "hint warn", ` ${phrases.unsent}`),
    ]);
    this.#staff.hidden = !own.staff;
    setText(this.#label, phrases.inside);
    setText(this.#save, phrases.count);
    setText(this.#log, phrases.log);
    this.#save.disabled = !/^\d+$/.test(this.#people.value.trim());
    this.#note.classList.toggle("warn", this.#failed);
    setText(this.#note, this.#failed ? phrases.uncounted : people === null ? "" : phrases.counted(people, words.time(Date.parse(counted) / 1000)));
  }
}
