// The threads between the desk and its stations and crews, from either end.

import { button, find, isolated, keyed, make, setText } from "./dom.js";
import { showRoom } from "./form.js";
import { bytes, device, request } from "./node.js";
import { addToDraft, Field, randomName, saveDraft, Shelf } from "./storage.js";
import * as words from "./words.js";

/**
 * @import { Alert, Alerts } from "./alerts.js"
 * @import { Answer, Standing } from "./node.js"
 * @import { Page, Sheet } from "./sheet.js"
 *
 * @typedef {{id: string, from: string, text: string, sent: string, from_desk?: boolean, open?: boolean, locked?: boolean, received?: string, read?: string}} Line
 * @typedef {{unread?: number, locked?: number, unreceived?: number, unseen?: number, last?: string, more?: boolean, seals?: boolean, staff?: boolean}} Facts
 * @typedef {Standing & Facts & {id: string, name: string, desk: string, lines: Line[]}} Thread
 * @typedef {{key: string, thread: string, ms: number, text?: string, open?: boolean, read?: string[]}} Waiting a line, or a receipt, that the node has yet to save
 */

const { say } = words;
const mostBytes = 600; // as in package talk
/** A line that could not be saved for so long may no longer be true, so its writer is asked again. */
const staleMs = 15 * 60000;
const pageLines = 50;

/** @param {string} when */
const clock = (when) => words.time(Date.parse(when) / 1000);

/** @param {Standing} who */
export const isDoubted = ({ role }) => role === "neighbour" || role === "revoked";

/** @param {number} [hours] the period's length, if it is not all */
export function openLog(hours) {
  saveDraft("log-since", hours ? new Date(Date.now() - hours * 3600000).toISOString() : "");
  open(`/assets/desk/log.html${location.search}`); // which has the token only if the browser cannot store it
}

export class Threads {
  #box = Object.assign(make("textarea", ""), { id: "thread-text", rows: 2, dir: "auto" });
  #room = make("p", "room");
  #unsealed = Object.assign(make("input", ""), { id: "thread-open", type: "checkbox" });
  #unsealedLabel = make("span", "hint");
  #send = Object.assign(button("", "primary", () => this.#write()), { id: "thread-send" });
  #form = make("div", "form", this.#box, this.#room, make("div", "bar", make("label", "check", this.#unsealed, this.#unsealedLabel), this.#send));
  /** @type {Shelf<Waiting>} */
  #waiting = new Shelf("thread-waiting");
  /** The lines that have been marked as read, which the node may not show so yet. */
  #seen = new Set();
  /** @type {Thread[]} */
  #all = [];
  /** @type {{id: string, name: string, most: number, thread?: Thread} | undefined} */
  #shown;
  #asked = 0;
  #flushing = false;
  #text;
  #page;

  /** @param {{sheet: Sheet, alerts: Alerts, redraw: () => void, atDesk: boolean, above?: HTMLElement}} page */
  constructor(page) {
    this.#page = page;
    Object.assign(this.#form, { id: "thread", hidden: true });
    if (page.above) this.#form.prepend(page.above);
    find("#sheet-body", HTMLElement).prepend(this.#form);
    this.#text = new Field("thread-text");
    this.#form.addEventListener("change", () => page.sheet.redraw());
    this.#box.addEventListener("keydown", (event) => event.key === "Enter" && event.ctrlKey && this.#send.click());
  }

  get #isOpen() {
    return this.#page.sheet.isOpen && !this.#form.hidden;
  }

  /** @param {string} id gives how many of its lines the node has yet to save */
  unsent(id) {
    return this.#waiting.all.filter(({ thread, text }) => thread === id && text).length;
  }

  /** @param {Thread[] | undefined} all is none if the node did not answer */
  update(all) {
    this.#all = all ?? this.#all;
    if (all?.length || this.#page.atDesk) void this.#flush();
    if (all && this.#isOpen) void this.#load();
  }

  /**
   * Only what is there as it opens counts as read. A line that comes later alerts, since nobody may be looking.
   * @param {string} id
   * @param {string} name
   */
  async open(id, name) {
    const shown = (this.#shown = { id, name, most: pageLines });
    this.#text.subject = id;
    this.#unsealed.checked = false;
    this.#page.sheet.open(() => this.#build());
    if (this.#page.atDesk) this.#box.focus();
    const thread = await this.#load();
    if (thread && shown === this.#shown && this.#isOpen) this.#markRead(id, thread.lines);
  }

  async #load() {
    const [shown, asked] = [this.#shown, ++this.#asked];
    if (!shown) return undefined;
    /** @type {Answer<Thread>} */
    const { value } = await request(`/v1/threads/${shown.id}?${new URLSearchParams({ device, limit: String(shown.most) })}`);
    if (value && (asked === this.#asked || !shown.thread)) shown.thread = value;
    this.#page.redraw();
    return value;
  }

  /** @param {Line} line */
  #isTheirs({ from_desk = false }) {
    return from_desk !== this.#page.atDesk;
  }

  /** @param {Line[]} lines gives those that nobody has read */
  #unread(lines) {
    const marked = this.#waiting.all.flatMap(({ read = [] }) => read);
    return lines.filter((line) => this.#isTheirs(line) && !line.read && !this.#seen.has(line.id) && !marked.includes(line.id));
  }

  /** @type {(thread: string, lines: Line[]) => void} */
  #markRead(thread, lines) {
    const read = this.#unread(lines).map(({ id }) => id);
    if (read.length > 0) this.#queue({ thread, read });
  }

  /** @param {Omit<Waiting, "key" | "ms">} what */
  #queue(what) {
    const key = randomName();
    this.#waiting.put(key, { ...what, key, ms: Math.max(Date.now(), ...this.#waiting.all.map(({ ms }) => ms + 1)) });
    this.#page.redraw();
    void this.#flush();
  }

  #write() {
    const [shown, text] = [this.#shown, this.#text.typed];
    if (!shown || !text) return;
    this.#markRead(shown.id, shown.thread?.lines ?? []);
    this.#queue({ thread: shown.id, text, open: this.#unsealed.checked });
    this.#unsealed.checked = false;
    this.#text.put("");
  }

  /** Saves what waits, in order, until the node fails. The next update tries again. */
  async #flush() {
    if (this.#flushing) return;
    this.#flushing = true;
    const first = () => this.#waiting.all.sort((a, b) => a.ms - b.ms)[0];
    for (let next = first(); next && (await this.#save(next)); next = first()) {
      if (this.#isOpen) await this.#load();
      this.#waiting.put(next.key, null);
      this.#page.redraw();
    }
    this.#flushing = false;
  }

  /** @param {Waiting} waiting gives whether it waits no longer */
  async #save({ key, thread, ms, text, open, read = [] }) {
    /** @param {string} why */
    const giveBack = (why) => {
      addToDraft(`${this.#box.id} ${thread}`, text ?? "");
      this.#page.alerts.tell(why, false, text);
      return true;
    };
    if (text && Math.abs(Date.now() - ms) > staleMs) return giveBack(say.thread.stale);
    const { value, status = 0, code, error = "" } = text
      ? await request(`/v1/threads/${thread}`, { text, open, device }, "POST", { "Idempotency-Key": key })
      : await request(`/v1/threads/${thread}/read`, { lines: read, device });
    if (value) for (const id of read) this.#seen.add(id);
    if (value || status < 400 || status === 429 || status >= 500) return Boolean(value);
    return !text || giveBack(code === "cannot_seal" ? say.thread.unsealable : say.notSent(error));
  }

  /** @returns {Alert[]} */
  alerts() {
    const unread = this.#all.map((thread) => ({ thread, lines: this.#unread(thread.lines).reverse() })).filter(({ lines }) => lines.length > 0);
    return unread.map(({ thread, lines }) => {
      const [doubted, earlier] = [this.#page.atDesk && isDoubted(thread), (thread.unread ?? 0) - thread.lines.length];
      const name = isolated(this.#page.atDesk ? thread.name : thread.desk);
      return {
        key: `thread ${thread.id} ${lines.map(({ id }) => id)}`, title: doubted ? say.thread.fromStranger(name) : say.thread.from(name), quiet: doubted, last: doubted,
        lines: [...(earlier > 0 ? [{ text: say.thread.earlier(earlier) }] : []), ...lines.map(({ text, locked }) => ({ text: locked ? say.thread.locked : text }))],
        official: !this.#page.atDesk, see: () => void this.open(thread.id, name), acknowledge: () => this.#markRead(thread.id, lines),
      };
    });
  }

  /** @returns {Page} */
  #build() {
    const shown = this.#shown ?? { id: "", name: "", most: 0 };
    const [{ thread }, phrases, { typed }] = [shown, say.thread, this.#text];
    this.#text.show();
    Object.assign(this.#box, { placeholder: phrases.write, ariaLabel: phrases.write });
    setText(this.#send, phrases.send);
    setText(this.#unsealedLabel, phrases.unsealed);
    const fits = showRoom(this.#room, mostBytes - bytes(typed));
    const barred = this.#page.atDesk && thread?.role === "revoked";
    const unsealable = thread && !thread.seals && !this.#unsealed.checked && !barred;
    this.#send.disabled = !fits || typed === "" || barred || Boolean(unsealable);
    const unsent = this.#waiting.all.filter((w) => w.thread === shown.id && w.text).sort((a, b) => b.ms - a.ms);
    const more = () => {
      if (this.#shown) this.#shown.most = Math.min(4 * this.#shown.most, 10000);
      void this.#load();
    };
    return {
      title: this.#page.atDesk ? shown.name : phrases.title, form: this.#form,
      subject: [
        thread && isDoubted(thread) && make("li", "condition warn", thread.role === "revoked" ? phrases.revoked : phrases.notEnrolled),
        unsealable && make("li", "condition warn", phrases.unsealable),
        ...unsent.map(({ key, text }) => keyed(key, make("li", "card said ours", make("p", "text", text), make("p", "hint warn", phrases.unsent)))),
        ...(thread?.lines ?? []).map((line) => this.#row(line, thread?.role === "sheet")),
        thread?.lines.length === 0 && unsent.length === 0 && make("li", "empty", phrases.none),
        thread?.more && make("li", "", button(phrases.more, "wide", more)),
      ],
    };
  }

  /** @type {(line: Line, ofSheet: boolean) => HTMLElement} */
  #row(line, ofSheet) {
    const [{ id, from, text, sent, open, locked, received, read }, phrases, theirs] = [line, say.thread, this.#isTheirs(line)];
    const got = ofSheet && this.#page.atDesk ? phrases.atStation : phrases.received;
    const receipt = read ? make("strong", "good", `✓✓ ${phrases.read(clock(read))}`) : make("strong", "warn", received ? `✓ ${got(clock(received))}` : phrases.noReceipt);
    return keyed(id, make("li", theirs ? "card said" : "card said ours",
      make("p", "hint", make("bdi", "", from), ` · ${clock(sent)}`, open && ` · ${phrases.open}`, !theirs && " · ", !theirs && receipt),
      make("p", locked ? "hint warn" : "text", locked ? phrases.locked : text)));
  }
}
