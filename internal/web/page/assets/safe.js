// "I am safe", and the search for someone who has said so.

import { isHelped, isHers } from "./caller.js";
import { quote } from "./cards.js";
import { button, find, keyed, make, patch, setText } from "./dom.js";
import { en } from "./en.js";
import { mostNameLetters, showRoom } from "./form.js";
import { request } from "./node.js";
import { asksForHelp } from "./outbox.js";
import { draft, Field, fillDrafts, Recent, Stored } from "./storage.js";
import { showView } from "./views.js";
import { say } from "./words.js";

/**
 * @import { Alerts } from "./alerts.js"
 * @import { Answer, Board, Saved } from "./node.js"
 * @import { Outbox, Pending } from "./outbox.js"
 * @import { Sheet } from "./sheet.js"
 *
 * @typedef {{id: string, name_unverified: string, text?: string, via?: string, ago_s?: number, called_since?: boolean}} Person
 * @typedef {{people: Person[], more?: boolean, reading?: boolean}} Found
 */

const typingMs = 300;
const pollMs = 5000;
const mostFollowed = 50;
const mostStopped = 10; // as in request.go
/** By when the node has saved a check-in that it gave no answer to, if it ever will. */
const lateMs = 120000;

/** @param {Person} person */
const personCard = ({ id, name_unverified, text = "", via, ago_s = 0, called_since }) => keyed(id, make("li", "card",
  make("p", "bar", make("bdi", "name", name_unverified), make("time", "", say.ago(ago_s))),
  make("p", called_since ? "" : "good", say.safe.said), text !== en.page.iAmSafe && quote("text", text),
  called_since ? make("p", "warn", say.safe.calledSince) : undefined,
  make("p", "byline", make("span", "", say.unverified), via && make("span", "via", `${say.via} `, make("bdi", "", via)))));

export class Safe {
  #name = new Field("safe-name");
  #text = new Field("safe-text");
  #sought = find("#sought", HTMLInputElement);
  /** Whom this browser has checked in. */
  #listed = new Stored("safe", /** @type {{id: string, name: string}[]} */ ([]));
  /** The keys of check-ins that were still waiting when a later plea was saved. */
  #overtaken = new Recent("overtaken");
  /** Such a check-in that has been saved, until the node has said how her call stands. */
  #owedPlea = new Stored("owed-plea", /** @type {Pick<Pending, "key" | "turn"> | null} */ (null));
  /** Check-ins that were stopped after a try which the node may have saved. */
  #stopped = new Stored("safe-stopped", /** @type {{name: string, ms: number}[]} */ ([]));
  #timer = 0;
  /** @type {Pick<Board, "exercise" | "check_ins_passed">} */
  #board = {};
  #outbox;
  #alerts;

  /**
   * @param {Sheet} sheet
   * @param {Outbox} outbox
   * @param {Alerts} alerts
   */
  constructor(sheet, outbox, alerts) {
    this.#alerts = alerts;
    this.#outbox = outbox;
    const form = find("#safe", HTMLElement);
    form.addEventListener("change", () => sheet.redraw());
    for (const opener of document.querySelectorAll(".open-safe")) opener.addEventListener("click", () => {
      if (this.#listed.get().length === 0) fillDrafts({ [this.#name.name]: draft("name") });
      sheet.open(() => {
        for (const field of [this.#name, this.#text]) field.show();
        const left = mostNameLetters - [...this.#name.typed].length;
        const fits = showRoom(find("#safe-room", HTMLElement), left < 0 ? left : Infinity);
        const choices = [
          { name: "seek", label: say.page.seek, pick: seek },
          { name: "safe", label: say.safe.send, primary: true, disabled: !fits || this.#name.typed === "", pick: () => this.#checkIn() },
        ];
        return { title: say.page.iAmSafe, form, subject: [this.#board.exercise && make("li", "condition warn", say.safe.real)], effect: say.safe.effect, choices };
      });
    });
    const seek = () => {
      sheet.open(() => ({ title: say.page.seek, form: find("#seek", HTMLElement), subject: [] }));
      this.#sought.focus();
      void this.#search();
    };
    for (const opener of document.querySelectorAll(".open-seek")) opener.addEventListener("click", seek);
    this.#sought.addEventListener("input", () => {
      this.#showFound([], "");
      this.#searchIn(typingMs);
    });
  }

  /** @param {URLSearchParams} query */
  addTo(query) {
    for (const { id } of this.#listed.get().slice(-mostFollowed)) query.append("check_in", id);
    for (const { name } of this.#stopped.get()) query.append("own_check_in", name);
  }

  /** @param {Board} board */
  update(board) {
    this.#board = board;
    this.#listStopped(board);
    const owed = this.#owedPlea.get();
    if (!owed || board.reading) return;
    // A plea asks for help anew, so after a rescue only she may send one.
    const hers = board.my_calls.filter((call) => isHers(call) && !call.exercise && call.state === "open");
    if (hers.length > 0 && !hers.some(isHelped)) this.#outbox.add(owed, "still", { type: "news", text: "", intent: {}, parts: [], from: [this.#text.name, ""] });
    this.#owedPlea.set(null);
  }

  /** @param {Pending} letter */
  stopped({ type, call, unanswered, intent: { name = "" } }) {
    if (type === "safe" && !call && unanswered > 0) this.#stopped.set([{ name, ms: Date.now() }, ...this.#stopped.get()].slice(0, mostStopped));
  }

  /** @param {Board} board gives each stopped check-in that was saved its card, by which she can take it back */
  #listStopped({ own_check_ins = [], reading }) {
    const stopped = this.#stopped.get();
    if (reading || stopped.length === 0) return;
    const found = own_check_ins.filter(({ id, name }) => stopped.some((s) => s.name === name) && !this.#listed.get().some((listed) => listed.id === id));
    if (found.length > 0) this.#listed.set([...this.#listed.get(), ...found]);
    const left = stopped.filter(({ name, ms }) => Date.now() - ms < lateMs && !found.some((listed) => listed.name === name));
    if (left.length < stopped.length) this.#stopped.set(left);
  }

  get owesPlea() {
    return this.#owedPlea.get() !== null;
  }

  #checkIn() {
    const [name, { typed }] = [this.#name.typed, this.#text];
    this.#outbox.send({ type: "safe", text: typed, intent: { name }, from: [this.#text.name, typed], also: { [this.#name.name]: name } });
    for (const field of [this.#name, this.#text]) field.put("");
    showView("help");
  }

  /** @type {(letter: Pending, saved: Pick<Saved, "id">) => void} */
  saved(letter, { id }) {
    const { type, call, exercise, intent: { name = "" } } = letter;
    this.#keepOrder(letter);
    if (type === "call" && !exercise) for (const listed of this.#listed.get()) this.#alerts.tell(say.safe.stillListed(listed.name), false);
    for (const listed of this.#listed.get()) if (listed.id === call) this.#alerts.untell(say.safe.stillListed(listed.name));
    if (type === "safe") this.#listed.set([...this.#listed.get().filter((other) => other.id !== (call ?? id)), ...(call ? [] : [{ id, name }])]);
  }

  /**
   * An SOS never waits for a check-in, which would then pass for her later word. So her call gets a plea after it.
   * @param {Pending} saved
   */
  #keepOrder(saved) {
    if (this.#overtaken.has(saved.key)) this.#owedPlea.set({ key: saved.key, turn: saved.turn });
    if (!asksForHelp(saved) || saved.exercise) return;
    for (const { type, call, turn, key } of this.#outbox.pending) if (type === "safe" && !call && turn < saved.turn) this.#overtaken.add(key);
  }

  /** @param {Pending} letter would take back a check-in, which the node has lost or can no longer speak for */
  refused(letter) {
    this.saved(letter, { id: "" });
    this.#alerts.tell(say.safe.cannot, false);
    return [];
  }

  /** @param {boolean} calling she has a real call open, which a relative who finds her would not learn of */
  show(calling) {
    const latest = new Map(this.#listed.get().map(({ name, id }) => [name, id]));
    if (!calling) for (const name of latest.keys()) this.#alerts.untell(say.safe.stillListed(name));
    patch(find("#checked-in", HTMLElement), [...latest].map(([name, id]) => {
      const progress = this.#board.check_ins_passed?.includes(id) ? say.stepPassed : say.stepNotPassed;
      return keyed(id, make("li", "card",
        make("p", calling ? "warn" : "good", (calling ? say.safe.stillListed : say.safe.listed)(name)),
        make("p", "bar", make("span", "progress", progress), button(say.safe.takeBack, "link", () => this.#takeBack(name)))));
    }));
  }

  /** @param {string} name may have been checked in more than once */
  #takeBack(name) {
    for (const { id } of this.#listed.get().filter((listed) => listed.name === name)) this.#outbox.send({ type: "safe", call: id, text: "", intent: {}, from: [this.#text.name, ""] });
  }

  /** @param {number} ms */
  #searchIn(ms) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#search(), ms);
  }

  async #search() {
    const name = this.#sought.value.trim();
    if (this.#sought.offsetHeight === 0 || !/[\p{L}\p{N}].*[\p{L}\p{N}]/u.test(name)) return;
    /** @type {Answer<Found>} */
    const { value } = await request(`/v1/safe?${new URLSearchParams({ name })}`);
    if (name !== this.#sought.value.trim()) return;
    const { people = [], more, reading } = value ?? {};
    this.#showFound(people, !value ? say.troubles.away : reading ? say.safe.reading : more ? say.safe.more : people.length === 0 ? say.safe.nobody : "");
    this.#searchIn(pollMs);
  }

  /** @type {(people: Person[], note: string) => void} */
  #showFound(people, note) {
    patch(find("#found", HTMLElement), people.map(personCard));
    setText(find("#found-note", HTMLElement), note);
    setText(find("#found-as-of", HTMLElement), people.length > 0 ? say.safe.asOf : "");
  }
}
