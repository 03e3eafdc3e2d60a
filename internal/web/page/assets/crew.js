// A crew's duty and its jobs. The jobs are kept in the browser, since doing one takes the crew out of reach.

import { anyLife, callCard } from "./cards.js";
import { ownWord } from "./changes.js";
import { find, lines, make, setText } from "./dom.js";
import { device, request, shutOut } from "./node.js";
import { keepPage, saveFile } from "./offline.js";
import { ownCard } from "./owncode.js";
import { coarseMetres } from "./position.js";
import { Field, fillDrafts, Recent, Stored } from "./storage.js";
import { withWaiting } from "./waiting.js";
import * as words from "./words.js";

/**
 * @import { Alert } from "./alerts.js"
 * @import { OwnForm } from "./form.js"
 * @import { Answer, Board, Call, Enrolment, Place } from "./node.js"
 * @import { Letter, Outbox, Pending } from "./outbox.js"
 * @import { Sheet } from "./sheet.js"
 *
 * @typedef {{name: string, off?: boolean, tracked?: boolean, told?: boolean}} Duty told says that the node has saved it
 * @typedef {{code: string, job?: string, going?: string}} Known going is where to, from its accepting until it hears that the job is over
 */

const { say } = words;
const repeatMs = 60000;
const retryMs = 3000;
/** For how long one who may be on the move is taken to be where they were. */
const stillThereS = 150;

/** @param {Call} call */
const isOffered = ({ job }) => job?.state === "waiting" || job?.state === "overdue";

/** @param {Call} call */
export const awaitsAnswer = (call) => call.state === "open" && isOffered(call) && !call.job_done && (call.job?.state === "waiting" || call.my_word?.act !== "on_my_way");

/** @param {Call} call */
export const jobHeading = (call) =>
  (awaitsAnswer(call) ? say.crew.answer : call.job ? say.crew.from(call.job.by) : call.my_word?.recalled && say.crew.takenBack(call.code));

/** @param {Call} call is one that the crew has called resolved, so there is nothing to turn back from */
const isDone = (call) => ownWord(call)?.act === "resolved" && !ownWord(call)?.outdated;

/** @param {Call} call */
const gist = (call) => lines(call.exercise && say.practice, anyLife(call) && say.page.life, call.job?.text, call.place, call.text);

/** @type {(call: Call) => Known} */
const noted = (call) => ({ code: call.code, job: call.job?.id, going: awaitsAnswer(call) ? undefined : lines(gist(call), call.grid) });

export class Crew {
  #duty = new Stored("duty", /** @type {Duty | null} */ (null));
  #kept = new Stored("jobs", { calls: /** @type {Call[]} */ ([]), asOfS: 0 });
  /** Each job that the crew has been told of, by its call. */
  #known = new Stored("known-jobs", /** @type {Record<string, Known>} */ ({}));
  /** Each "on my way" of its own that a desk has called back. */
  #recalled = new Recent("recalled");
  /** The calls that it had when it went back on a signing off, which the node may have saved all the same. */
  #resumed = new Stored("resumed-jobs", /** @type {Record<string, {code: string, givenUp?: boolean}>} */ ({}));
  #name = new Field("crew-name");
  #tracked = find("#crew-tracked", HTMLInputElement);
  #lastFix = new Stored("crew-fix", /** @type {{at: Place, metres: number, takenS: number} | null} */ (null));
  /** The browser does not let it find its position. */
  #refused = false;
  #timer = 0;
  /** A report is on its way, which a signing off must not overtake. */
  reporting = false;
  #reported = Promise.resolve();
  /** The node gives it no jobs: it is out of reach, or does not let it in. */
  away = true;
  #heardS = 0;
  /** @type {Pending[]} since the last board */
  #saved = [];
  /** @type {Promise<unknown> | undefined} */
  #keeping;
  /** @type {boolean | undefined} whether the page would open without the node, once that is known */
  #opensOffline;
  /** @type {Enrolment | undefined} */
  #enrolment;
  #form;
  #outbox;

  /**
   * @param {Sheet} sheet
   * @param {OwnForm} form
   * @param {Outbox} outbox
   */
  constructor(sheet, form, outbox) {
    this.#outbox = outbox;
    this.#form = form;
    find("#duty", HTMLElement).addEventListener("click", () => this.#ask(sheet));
    find("#crew", HTMLElement).addEventListener("change", () => sheet.redraw());
    find("#save-jobs", HTMLElement).addEventListener("click", () => this.#save("floodlight-jobs.txt", this.calls));
    addEventListener("beforeunload", (event) => {
      if (this.away && !this.#opensOffline && this.calls.length > 0) event.preventDefault();
    });
    const duty = this.#duty.get();
    if (duty?.off && !this.#leaving) queueMicrotask(() => this.#signOff(duty.name)); // an earlier release kept it out of the outbox
    void this.#report();
  }

  get #leaving() {
    return this.#outbox.pending.some(({ type }) => type === "off");
  }

  /** @param {string} name */
  #signOff(name) {
    if (this.#duty.get()?.tracked && this.#form.place.isFix) this.#form.mayHaveMoved(); // it may never have asked for that fix
    this.#duty.set({ name, tracked: this.#duty.get()?.tracked, off: true });
    this.#resumed.set({});
    this.#outbox.send({ type: "off", text: "", intent: { name, off: true }, from: [this.#name.name, ""] });
  }

  /** @param {Pending} letter */
  saved(letter) {
    this.#saved.push(letter);
    if (letter.call && letter.intent.act !== "note") this.#resumed.edit((all) => delete all[letter.call ?? ""]);
    if (letter.type !== "off" || !this.#duty.get()?.off) return;
    this.#duty.set(null);
    this.#lastFix.set(null);
  }

  /** @param {Letter} letter */
  stopped({ type }) {
    const duty = this.#duty.get();
    if (type === "off" && duty?.off) this.#signOn({ ...duty, off: false });
  }

  /** @param {Duty} duty takes the place of the same crew's signing off that still waits, which would give up its jobs */
  #signOn(duty) {
    if (this.#duty.get()?.off) this.#resumed.set(Object.fromEntries(this.calls.map(({ id, code }) => [id, { code }])));
    for (const { key, type, intent } of this.#outbox.pending) if (type === "off" && intent.name?.toLowerCase() === duty.name.toLowerCase()) this.#outbox.drop(key);
    this.#duty.set(duty);
    void this.#report();
  }

  /** The phone's own, unless the form has a later position. */
  get #fix() {
    const fix = this.#lastFix.get();
    return fix && fix.takenS >= (this.#form.place.takenS ?? 0) ? fix : undefined;
  }

  /** Where distances are from, how far off that may be, and when the reader was there, if they may have left since. */
  get here() {
    const { place } = this.#form;
    const { at, metres = 0, takenS } = this.#fix ?? place;
    const moves = this.name || this.#fix || place.isFix;
    return { at, metres, oldS: !moves ? place.oldS : takenS && Date.now() / 1000 - takenS > stillThereS ? takenS : undefined };
  }

  /** The calls of the jobs that it has been told of. Only the node can say why one is no longer listed. */
  get ids() {
    return Object.keys({ ...this.#known.get(), ...this.#resumed.get() });
  }

  /** The crew's name, while it is signed on. */
  get name() {
    const duty = this.#duty.get();
    return duty && !duty.off ? duty.name : undefined;
  }

  /** The open calls that it was given or is going to, as they last were. */
  get calls() {
    return this.#kept.get().calls;
  }

  /** @param {Call} call gives it with the answers that wait to be sent */
  expected(call) {
    return withWaiting(call, this.#saved, this.#outbox.pending);
  }

  /** @param {Sheet} sheet */
  #ask(sheet) {
    /** @type {string[]} */
    let inUse = [];
    void request("/v1/crews").then((/** @type {Answer<{crews: {name: string, state: string}[]}>} */ { value }) => {
      inUse = (value?.crews ?? []).filter(({ state, name }) => state !== "off" && name !== this.#duty.get()?.name).map(({ name }) => name.toLowerCase());
    });
    fillDrafts({ [this.#name.name]: this.#duty.get()?.name ?? "" });
    this.#tracked.checked = this.#duty.get()?.tracked ?? false;
    sheet.open(() => {
      const [{ name }, { typed }] = [this, this.#name];
      this.#name.show();
      const on = { name: "on", label: say.crew.signOn, primary: true, disabled: typed === "", pick: () => this.#signOn({ name: typed, tracked: this.#tracked.checked }) };
      const warning = inUse.includes(typed.toLowerCase()) && make("li", "condition warn", say.crew.nameInUse);
      const off = name ? [{ name: "off", label: say.crew.signOff, pick: () => this.#signOff(name) }] : [];
      return { title: say.crew.title, form: find("#crew", HTMLElement), subject: [warning, ownCard(this.#enrolment, () => sheet.redraw())], effect: name && this.calls.length > 0 ? say.crew.leaving : say.crew.effect, choices: [...off, on] };
    });
  }

  /** Tells the node of its duty, now and every minute. The node decides what is worth the radio. */
  #report(locate = true) {
    return (this.#reported = this.#reported.then(() => this.#send(locate)));
  }

  /** @param {boolean} locate */
  async #send(locate) {
    const duty = this.#duty.get();
    if (!duty || duty.off) return;
    const [{ place }, { here }] = [this.#form, this];
    if ((duty.tracked || place.isFix) && locate) this.#locate();
    const at = !duty.tracked || here.metres > coarseMetres ? undefined : !here.oldS ? here.at : place.oldS || this.#fix || place.isFix ? undefined : place.at;
    this.reporting = !this.#leaving;
    const { value } = this.reporting ? await request("/v1/crews", { device, name: duty.name, at }) : {};
    this.reporting = false;
    if (value && JSON.stringify(duty) === JSON.stringify(this.#duty.get())) this.#duty.set({ ...duty, told: true });
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#report(), value && this.#duty.get()?.told ? repeatMs : retryMs);
  }

  #locate() {
    navigator.geolocation.getCurrentPosition(({ coords }) => {
      const fix = { at: { lat: coords.latitude, lon: coords.longitude }, metres: Math.ceil(coords.accuracy), takenS: Math.floor(Date.now() / 1000) };
      this.#lastFix.set(fix);
      this.#refused = false;
      this.#form.place.renew(fix, Boolean(this.name && this.#duty.get()?.tracked));
      this.#form.claimFix();
      void this.#report(false);
    }, ({ code, PERMISSION_DENIED }) => (this.#refused = code === PERMISSION_DENIED), { enableHighAccuracy: true, timeout: repeatMs, maximumAge: repeatMs / 2 });
  }

  /** @param {Board | undefined} board is none if the node did not answer */
  update(board) {
    this.away = !board || shutOut(board);
    if (!board || this.away || board.reading) return;
    this.#enrolment = board.enrolment;
    const calls = board.my_calls.filter((call) => call.state === "open" && (isOffered(call) || call.job?.state === "accepted" || call.my_word?.act === "on_my_way"));
    this.#saved = [];
    this.#heardS = 60 * Math.floor(Date.now() / 60000);
    const kept = { calls, asOfS: calls.length > 0 ? this.#heardS : 0 };
    if (JSON.stringify(kept) !== JSON.stringify(this.#kept.get())) this.#kept.set(kept);
    const [known, resumed] = [this.#known.get(), this.#resumed.get()];
    for (const call of [...board.my_calls, ...board.shown]) {
      const answered = call.job && !awaitsAnswer(call);
      if (call.state !== "open") delete resumed[call.id];
      else if (resumed[call.id] && ownWord(call)?.act === "withdraw") resumed[call.id] = { code: call.code, givenUp: true };
      if (answered && calls.includes(call)) known[call.id] = noted(call);
      else if (answered || (!call.job && isDone(call))) delete known[call.id]; // the crew ended the job itself, or is told of the call's end
      else if (awaitsAnswer(call)) known[call.id] ??= { code: call.code }; // it may be read, and taken back, before its alert is acknowledged
      else if (call.state !== "open" || ownWord(call)?.recalled) delete known[call.id]?.going;
      const word = ownWord(call);
      if (call.state !== "open" || call.job || word?.act !== "on_my_way" || !word.recalled || this.#recalled.has(word.id)) continue;
      this.#recalled.add(word.id);
      known[call.id] ??= { code: call.code }; // it may have set out with no job
    }
    if (JSON.stringify(known) !== JSON.stringify(this.#known.get())) this.#known.set(known);
    if (JSON.stringify(resumed) !== JSON.stringify(this.#resumed.get())) this.#resumed.set(resumed);
    if (this.name || (board.role === "crew" && calls.length > 0)) this.#keeping ??= keepPage().then((could) => (this.#opensOffline = could));
  }

  /**
   * @param {(id: string) => void} see
   * @returns {Alert[]}
   */
  alerts(see) {
    const [known, { calls }] = [this.#known.get(), this];
    const given = calls.filter((call) => awaitsAnswer(this.expected(call)) && known[call.id]?.job !== call.job?.id).map((call) => ({
      key: `job ${call.id} ${call.job?.id}`, title: say.crew.given(call.code), text: gist(call),
      see: () => see(call.id), acknowledge: () => this.#known.edit((all) => (all[call.id] = noted(call))),
    }));
    const resolving = (/** @type {string} */ id) => [...this.#saved, ...this.#outbox.pending].filter(({ call, intent }) => call === id && intent.act !== "note").pop()?.intent.act === "resolved";
    const givenUp = Object.entries(this.#resumed.get()).filter(([, job]) => job.givenUp).map(([id, { code }]) => ({
      key: `given up ${id}`, title: say.crew.givenUp(code), text: say.notCounted, see: () => see(id), acknowledge: () => this.#resumed.edit((all) => delete all[id]),
    }));
    const takenBack = Object.entries(known).filter(([id]) => !resolving(id) && !calls.some((call) => call.id === id && call.job)).map(([id, { code, going }]) => ({
      ...(going === undefined ? { title: say.crew.takenBack(code), text: say.crew.turnBack } : { title: say.crew.unknown(code), text: lines(say.crew.askDesk, going) }),
      key: `no job ${id}`, see: () => see(id), acknowledge: () => this.#known.edit((all) => delete all[id]),
    }));
    return [...given, ...givenUp, ...takenBack];
  }

  show() {
    const [duty, { calls, asOfS }] = [this.#duty.get(), this.#kept.get()];
    setText(find("#duty", HTMLElement), this.name ? say.crew.title : say.crew.signOn);
    setText(find("#answered h2", HTMLElement), duty ? say.crew.jobs : say.page.going);
    find("#on-duty", HTMLElement).hidden = !duty;
    if (duty) setText(find("#on-duty", HTMLElement), duty.told ? say.crew.onDuty(duty.name) + (this.#enrolment?.role === "neighbour" ? `. ${say.enrol.notEnrolled}` : "") + (this.#refused ? `. ${say.crew.unlocated}` : "") : say.unsent(duty.off ? say.crew.signOff : say.crew.signOn));
    const fragile = calls.length > 0 && this.#opensOffline === false;
    setText(find("#jobs-note", HTMLElement), lines(this.away && calls.length > 0 && say.crew.asOf(words.time(asOfS)), fragile && say.crew.fragile));
    find("#save-jobs", HTMLElement).hidden = !fragile;
  }

  /** @param {Call} call is kept, and goes into a file, if that is all that would outlast a reload out of reach */
  setsOut(call) {
    if (!this.calls.some(({ id }) => id === call.id)) this.#kept.edit((kept) => Object.assign(kept, { calls: [call, ...kept.calls], asOfS: kept.asOfS || this.#heardS }));
    if (call.job && this.#opensOffline === false) this.#save(`floodlight-job-${call.code}.txt`, [call]);
  }

  /** @type {(name: string, calls: Call[]) => void} */
  #save(name, calls) {
    const { asOfS } = this.#kept.get();
    const page = document.body.appendChild(document.createElement("ol")); // only what is laid out has its text in lines
    const texts = calls.map((call) => page.appendChild(callCard(call)).innerText.replace(/\n+/g, "\n"));
    page.remove();
    saveFile(name, [say.crew.asOf(new Date(1000 * asOfS).toLocaleString()), ...texts].join("\n\n"));
  }
}
