// The chosen call, and what the desk can do about it. Each act goes with the version that was on the
// screen when its dialog opened, so it answers nothing that came later.

import { anyLife, callCard } from "../cards.js";
import { button, find, isolated, keyed, make, patch, setText } from "../dom.js";
import { request, room } from "../node.js";
import { saveDraft } from "../storage.js";
import { headcount, say } from "../words.js";
import { credentials, crewStates, isDoubted, jobStates } from "./phrases.js";

/**
 * @import { Answer, Assignment, Board, Call, Danger, Intent, Privacy } from "../node.js"
 * @import { Outbox } from "../outbox.js"
 * @import { Page } from "../sheet.js"
 * @import { Dialogs } from "./dialogs.js"
 * @import { Crew, Desk } from "./shapes.js"
 *
 * @typedef {[value: string, label: string, unfit?: boolean]} Offer
 */

/** @type {(id: string, act: Intent["act"]) => string} Words that were meant for one act never go with another. */
const draftOf = (id, act) => (act === "note" ? id : `${act} ${id}`);

/** @type {(call: Call, act: Intent["act"], label: string) => Page["note"]} */
const noteOn = (call, act, label) => ({ label, draft: draftOf(call.id, act), room: (text) => room(text), answers: call });

/** @type {(call: Call) => Call} A call that the desk took by telephone is one to answer, like any other. */
const asHelper = (call) => ({ ...call, mine: false, duplicates: call.duplicates?.map(asHelper) });

/** @param {Call} call gives its callers' latest notes. A program or an earlier release sends those, and no close waits for one. */
const notesOf = (call) => [call, ...(call.duplicates ?? [])].flatMap(({ note }) => note ?? []);

/** @param {Call} call is a duplicate, whose own card may be out of sight */
const joinedLine = (call) => [`${call.code} is joined to this call`, anyLife(call) && say.page.life, call.state === "open" && headcount(call)].filter(Boolean).join(" · ");

/** @param {Call} call gives those that are joined into it, to which its acts go too */
const followers = ({ under, duplicates = [] }) => duplicates.filter(({ former_main }) => !under && !former_main);

/** @param {Call} call */
const leads = (call) => followers(call).length > 0;

/** @param {Call} call */
const jobsOf = (call) => [call, ...(call.duplicates ?? [])].flatMap(({ assignments = [] }) => assignments);

/** @type {(lead: string, text: string) => HTMLElement} */
const warning = (lead, text) => make("li", "condition warn", lead, make("bdi", "", text));

export class Chosen {
  id = "";
  /** The call that it is about to be joined to. */
  other = "";
  /** @type {Call[]} */
  #calls = [];
  /** @type {Crew[]} */
  #crews = [];
  #office = "";
  /** @type {Set<string>} each call and crew that this screen has parted, so that the crew is offered last for it */
  #recalled = new Set();
  /** @type {Set<string>} each call with a crew that this screen has asked, or with a danger that it has set */
  #done = new Set();
  #gone = "";
  /** @type {{id: string, selector: string} | undefined} a key that came before the call did */
  #pressed;
  #options = find("#options", HTMLSelectElement);
  #page;

  /** @param {{dialogs: Dialogs, outbox: Outbox, choose: (id: string) => void, refresh: () => void}} page */
  constructor(page) {
    this.#page = page;
  }

  get call() {
    return this.#calls.find(({ id }) => id === this.id);
  }

  get reading() {
    return this.id !== "" && !this.call && this.#gone !== this.id;
  }

  /** Whether a key waits for the call to be read. */
  get awaited() {
    return this.#pressed?.id === this.id && this.reading;
  }

  /** @param {string} selector finds the button of an act. Only the first counts: the rest may be meant for its dialog. */
  pressOnceRead(selector) {
    if (this.#pressed?.id !== this.id) this.#pressed = { id: this.id, selector };
  }

  /** @type {(board: Board, desk: Desk) => void} */
  update(board, { crews }) {
    [this.#calls, this.#crews, this.#office] = [[...board.my_calls, ...board.shown].map(asHelper), crews, board.office ?? ""];
    this.#gone = this.call || board.reading ? "" : this.id;
  }

  /** @param {boolean} away the node does not answer */
  show(away) {
    const { call } = this;
    const blank = !this.id ? "Choose a call with a click, or with ↑ and ↓." : this.#gone === this.id ? "This node no longer has that call." : away ? "This call cannot be read until the node answers." : "Reading…";
    patch(find("#chosen", HTMLElement), call ? [...this.#ties(call), callCard(call)] : [make("li", "empty", blank)]);
    patch(find("#acts", HTMLElement), (call ? this.#offers(call) : []).map(([name, label, ariaKeyShortcuts, open]) =>
      Object.assign(button(label, "", () => this.call && open.call(this, this.call)), { name, ariaKeyShortcuts })));
    if (away) this.#pressed = undefined;
    const pressed = this.#pressed;
    if (!pressed || (pressed.id === this.id && this.reading)) return;
    this.#pressed = undefined;
    const act = find("#acts", HTMLElement).querySelector(pressed.selector);
    if (pressed.id === this.id && act instanceof HTMLElement && !this.#page.dialogs.sheet.isOpen) act.click();
  }

  /** @type {(call: Call) => [name: string, label: string, key: string, open: (call: Call) => void][]} */
  #offers({ state, closed_by }) {
    if (!this.#office || state !== "open") return state === "closed" && closed_by === this.#office ? [["reopen", "Reopen", "R", this.#reopen]] : [];
    return [
      ["assign", "Assign", "A", this.#assign], ["triage", "Danger", "D", this.#triage], ["note", "Note", "N", this.#note],
      ["join", "Join", "J", this.#join], ["close", "Close", "C", this.#close],
    ];
  }

  /** @param {Call} call gives what desks have done to it, each with its undoing */
  #ties(call) {
    const { danger = "normal", danger_by, said_danger, duplicates = [], under, takes_over: continues } = call;
    /** @type {(key: string, tone: string, text: string, label: string, undo: () => void) => HTMLElement} */
    const tie = (key, tone, text, label, undo) =>
      keyed(`${call.id} ${key}`, make("li", "entry", make("div", tone, text), call.state === "open" && this.#office !== "" && button(label, key.split(" ")[0] ?? "", undo)));
    /** @type {(on: Call, job: Assignment) => HTMLElement} */
    const assigned = (on, { crew, name, state, text }) => tie(`unassign ${on.id} ${crew}`, jobStates[state][0], `${isolated(name)}: ${jobStates[state][1]}${text ? ` (${text})` : ""}`,
      "Take back", () => this.#undo(on.id, `Taking back the job of ${isolated(name)} at`, { act: "unassign", crew }));
    return [
      under && tie("main", "warn", `A duplicate of ${under.code}`, "Go to that call", () => this.#page.choose(this.call?.under?.id ?? under.id)),
      continues && tie(`continues ${continues.id}`, "warn", `It says that it continues ${continues.code}, which is still open. If so, join that to this one.`, "Go to that call", () => this.#page.choose(continues.id)),
      danger_by ? tie("untriage", "", `${danger_by} set the danger to “${danger}”${said_danger && danger !== "life" ? ". The caller says that a life is in danger." : ""}`,
        "Undo", () => this.#undo(call.id, "The danger of", { act: "triage" })) : undefined,
      ...[call, ...duplicates].flatMap((on) => (on.assignments ?? []).map((job) => assigned(on, job))),
      ...followers(call).map((other) => tie(`split ${other.id}`, anyLife(other) ? "bad" : "", joinedLine(other), "Undo", () => this.#undo(other.id, "Undoing the join of", { act: "split" }))),
    ];
  }

  /** @type {(id: string, label: string, intent: Intent) => void} */
  #undo(id, label, intent) {
    const call = [this.call, ...(this.call?.duplicates ?? [])].find((other) => other?.id === id);
    if (intent.act === "unassign") this.#recalled.add(`${this.id} ${intent.crew}`);
    if (call) this.#send(call, label, intent);
  }

  /** @type {(call: Call, label: string, intent: Intent, text?: string, privacy?: Privacy) => void} */
  #send({ id, code, version }, label, intent, text = "", privacy = undefined) {
    this.#done.add(`${id} ${intent.crew ?? intent.danger}`);
    this.#page.outbox.send({ type: "reply", label: `${label} ${code}`, call: id, text, intent: { ...intent, version, side: "helper" }, privacy, from: [draftOf(id, intent.act), text] });
  }

  /**
   * @param {() => Omit<Page, "choices"> & {options: Offer[]}} build is asked again at each redraw
   * @param {string} label
   * @param {(value: string, note: string, privacy?: Privacy) => void} pick
   */
  #oneOf(build, label, pick) {
    this.#options.replaceChildren();
    this.#page.dialogs.open("#options", () => {
      const { options, ...page } = build();
      this.#offer(options);
      const disabled = this.#options.selectedOptions[0]?.disabled ?? true;
      return { ...page, form: find("#one-of", HTMLElement), choices: [{ name: "do", label, primary: true, disabled, pick: (note, privacy) => pick(this.#options.value, note, privacy) }] };
    });
  }

  /** @param {Offer[]} options are added at the end, and none is taken out, so that no click or Enter lands on another */
  #offer(options) {
    const list = this.#options;
    const shown = new Map([...list.options].map((option) => [option.value, option]));
    for (const [value, text, unfit = false] of options) {
      const option = shown.get(value);
      shown.delete(value);
      if (option) setText(Object.assign(option, { disabled: unfit }), text);
      else if (!unfit) list.add(new Option(text, value, list.length === 0, list.length === 0));
    }
    for (const gone of shown.values()) gone.disabled = true;
  }

  /** @returns {Offer[]} */
  get #crewOptions() {
    const rank = (/** @type {Crew} */ { id, state }) => Object.keys(crewStates).indexOf(this.#recalled.has(`${this.id} ${id}`) ? "off" : state);
    return this.#crews.filter(({ role }) => role !== "revoked").sort((a, b) => Number(isDoubted(a)) - Number(isDoubted(b)) || rank(a) - rank(b) || a.name.localeCompare(b.name, "en", { numeric: true }))
      .map((crew) => {
        const { id, name, state, via, quiet_s = 0 } = crew;
        const facts = isDoubted(crew) ? [credentials(crew), `“${isolated(name)}”`, crewStates[state][1]] : [isolated(name), crewStates[state][1], credentials(crew)];
        return [id, [...facts, `heard ${say.ago(quiet_s)}`, via].filter(Boolean).join(" · "), state === "off"];
      });
  }

  /** @param {Call} call as a dialog shows it */
  #now(call) {
    return this.#calls.find(({ id }) => id === call.id) ?? call;
  }

  /** @param {Call} call as a dialog shows it. This gives what other desks have done to it since. */
  #othersWork(call) {
    const now = this.#now(call);
    const known = new Set(jobsOf(call).map(({ id }) => id));
    const jobs = jobsOf(now).filter(({ id, crew }) => !known.has(id) && !this.#done.has(`${call.id} ${crew}`));
    const raised = now.danger_by && now.danger === "life" && call.danger !== "life" && !this.#done.has(`${call.id} life`);
    return [...jobs.map(({ name, state }) => `${isolated(name)}: ${jobStates[state][1]}`), ...(raised ? [say.page.life] : [])];
  }

  /** @type {(call: Call, missed?: string[]) => void} */
  #assign(call, missed = []) {
    const effect = () => (this.#crews.some(({ state }) => state !== "off") ? "The crew is alerted. If it does not accept, the job goes overdue."
      : `No crew is on duty. A crew opens its sheet's page, and taps “${say.crew.signOn}”.`);
    /** @type {(crew: string, note: string, privacy?: Privacy) => void} */
    const pick = (crew, note, privacy) => {
      const now = this.#now(call);
      const since = [...this.#othersWork(call), ...(now.coming > call.coming && jobsOf(now).length === 0 ? [say.coming(now.coming)] : [])];
      if (since.length === 0) return this.#send(call, "The assignment of", { act: "assign", crew }, note, privacy);
      saveDraft(draftOf(call.id, "assign"), note);
      this.#assign(now, since);
      this.#options.value = crew;
      this.#page.dialogs.sheet.redraw();
    };
    const subject = () => [...missed.map((text) => warning("Not sent. Since you opened this: ", text)), callCard(call)];
    this.#oneOf(() => ({ options: this.#crewOptions, title: `Assign ${call.code} to`, subject: subject(), effect: effect(), note: noteOn(call, "assign", "Words for the crew (optional)") }), "Assign", pick);
  }

  /** @param {Call} call */
  #triage(call) {
    this.#oneOf(() => ({
      options: [["life", say.page.life], ["normal", "Normal"], ["low", "Low: it can wait"]],
      title: `The danger of ${call.code}`, subject: [callCard(call)],
      effect: `This overrides the caller, until she says anew that a life is in danger.${leads(call) ? " It goes to the joined calls too." : ""}`,
    }), "Set the danger", (danger) => this.#send(call, "The danger of", { act: "triage", danger: /** @type {Danger} */ (danger) }));
  }

  /** @type {(call: Call, act: "note" | "close" | "reopen", verb: string, label: string, effect: string, unread?: [lead: string, text: string][]) => void} */
  #withNote(call, act, verb, label, effect, unread = []) {
    /** @type {(text: string, privacy?: Privacy) => void} */
    const pick = (text, privacy) => {
      const now = this.#now(call);
      const notes = notesOf(now).filter(({ id }) => !notesOf(call).some((seen) => seen.id === id));
      /** @type {(lead: string) => (words: string) => [string, string]} */
      const after = (lead) => (words) => [`Not closed. ${lead}`, words];
      const since = act !== "close" ? [] : [...notes.map((note) => note.text).map(after("The caller has just written: ")), ...this.#othersWork(call).map(after("Since you opened this: "))];
      if (since.length === 0) return this.#send(call, label, { act }, text, privacy);
      saveDraft(draftOf(call.id, act), text);
      this.#withNote(now, act, verb, label, effect, since);
    };
    const warnings = () => unread.map(([lead, text]) => warning(lead, text));
    const choice = { name: "do", label: verb, primary: true, needsNote: act === "note", pick };
    const note = noteOn(call, act, act === "note" ? "A note or a question" : "Why (optional)");
    this.#page.dialogs.open("#note", () => ({ title: `${verb}: ${call.code}`, subject: [...warnings(), callCard(call)], effect, note, choices: [choice] }));
  }

  /** @param {Call} call */
  #note(call) {
    this.#withNote(call, "note", "Send a note", "The note on", `${leads(call) ? "The joined calls' callers and their" : "The caller and her"} crews are alerted. It promises nothing.`);
  }

  /** @param {Call} call */
  #close(call) {
    const alone = call.under ? `The row of ${call.under.code} will lose its words, danger and people. A duplicate needs no close of its own. ` : "";
    this.#withNote(call, "close", say.doClose, "The close of", `${alone}It ${leads(call) ? "closes the joined calls too, and " : ""}stays open if the caller has said more than you see here.`);
  }

  /** @param {Call} call */
  #reopen(call) {
    this.#withNote(call, "reopen", say.doReopen, "The reopening of", "Crews must say again that they are going.");
  }

  /** @param {Call} call */
  #join(call) {
    const [{ dialogs, refresh }, field] = [this.#page, find("#into", HTMLInputElement)];
    let problem = "";
    /** @param {string} id */
    const aim = (id) => {
      this.other = id;
      dialogs.sheet.redraw();
      refresh();
    };
    [field.value, this.other] = ["", ""];
    field.oninput = async () => {
      const code = field.value.trim();
      problem = "";
      aim("");
      /** @type {Answer<{id: string}>} */
      const { value, error = "" } = code.replace(/\W/g, "").length < 6 ? {} : await request(`/v1/calls/${encodeURIComponent(code)}`);
      if (code !== field.value.trim()) return;
      problem = error;
      aim(value?.id ?? "");
    };
    dialogs.open("#into", () => {
      const main = this.#calls.find(({ id }) => id === this.other && id !== call.id);
      const pick = () => main && this.#send(call, "The join of", { act: "join", into: main.id });
      return {
        title: `${call.code} is a duplicate of${main ? ` ${main.code}` : "…"}`, form: find("#joining", HTMLElement),
        subject: [main ? callCard(main) : problem !== "" && make("li", "condition warn", problem)],
        effect: "They become one row, with both callers' words. You can undo it.",
        choices: [{ name: "do", label: "Join them", primary: true, disabled: main?.state !== "open", pick }],
      };
    }, { call: aim });
  }
}
