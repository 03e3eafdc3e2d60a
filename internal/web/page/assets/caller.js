// Gives a caller one call: the first SOS makes it, and each later one is news of it.
// When the node says that a call takes no more news, she calls again.

import { asCall, asNews, dangerPart, partsOf, sameAs } from "./details.js";
import { lines } from "./dom.js";
import { device } from "./node.js";
import { asksForHelp, ends, makesCall } from "./outbox.js";
import { Recent, Stored } from "./storage.js";
import { say } from "./words.js";

/**
 * @import { Alerts } from "./alerts.js"
 * @import { Part } from "./details.js"
 * @import { OwnForm } from "./form.js"
 * @import { Board, Call, Saved } from "./node.js"
 * @import { Letter, Outbox, Pending } from "./outbox.js"
 *
 * @typedef {object} Hers one of her calls, as far as she needs it while the node is away
 * @property {string} id
 * @property {string} words
 * @property {string} [exercise]
 * @property {number} [cutMs] when this page learnt that it had ended without her word
 * @property {Record<string, {value: string, id?: string}>} [told] each detail as she last gave it, and in which message
 */

/** A detail whose value on the call is in doubt differs from whatever her form holds. */
const inDoubt = { value: "?" };
const mostLetters = 1500;
/** For how long she is taken to need help after her call was cut short. */
const needMs = 12 * 3600e3;

/**
 * Whether a call is the reader's call for herself, which her SOS button speaks for.
 * @param {Call} call
 */
export const isHers = (call) => call.mine === true && call.device === device && !call.for_other;

/** @param {Call} call of this phone's may have been called resolved, and its caller has not said otherwise */
export const isHelped = (call) => call.mine === true && (call.said_resolved > 0 || call.replies.some(({ act, lapsed }) => act === "resolved" && lapsed));

/** @param {Call} call gives what its caller has written, for a node that has lost it */
export const wordsOf = ({ text, updates }) => latestWords(text, ...updates.map((update) => update.text).reverse());

/** @type {(call: Call, id: string) => boolean} whether a restore has lost a message that was saved for a call */
export const hasLost = (call, id) => call.all_updates === true && ![call, ...call.updates].some((post) => post.id === id);

/** @param {string[]} texts */
const latestWords = (...texts) => [...lines(...texts.filter((text) => text !== "SOS"))].slice(-mostLetters).join("");

/** @type {(id: string | undefined, letters: Letter[]) => boolean} */
const ending = (id, letters) => letters.some((m) => ends(m) && m.call === id);

/** @type {(parts: Part[], call: Hers) => Part[]} */
const untold = (parts, { told }) => parts.filter(({ name, value }) => value !== (told?.[name]?.value ?? ""));

/** @param {Part} part */
const isDanger = ({ name }) => name === "danger";

/** @param {Part} part */
const isAllClear = (part) => isDanger(part) && !part.value;

export class Caller {
  #open = new Stored("open", /** @type {Hers[]} */ ([]));
  /** Her last call, if it ended without her word. Her next SOS continues it. */
  #cutShort = new Stored("cut-short", /** @type {Hers | null} */ (null));
  /** Calls whose words she has chosen to leave out of her next. */
  #leftOut = new Recent("left-out");
  /** An earlier release's page had a call open, and no board has said which. */
  #called = new Stored("called", false);
  /** Calls that she has ended. A node that is restored from a copy takes them for open. */
  #ended = new Recent("ended");
  /** Calls that this browser made for someone else, which not every release says in the call. */
  #separate = new Recent("separate");
  /** How many of her messages the node has saved, from any tab. */
  #saves = new Stored("saves", 0);
  #outbox;
  #alerts;
  #form;

  /**
   * @param {Outbox} outbox
   * @param {Alerts} alerts
   * @param {OwnForm} form of her next SOS
   */
  constructor(outbox, alerts, form) {
    this.#form = form;
    this.#outbox = outbox;
    this.#alerts = alerts;
  }

  /**
   * Her real calls, or those of an exercise, that are open once some letters are sent.
   * @param {string | undefined} exercise
   */
  #calls(exercise, letters = this.#outbox.pending) {
    return this.#open.get().filter((call) => call.exercise === exercise && !ending(call.id, letters));
  }

  /**
   * Her last plea that is still in the outbox, unless she has ended her call since.
   * @param {string | undefined} exercise
   */
  #waiting(exercise) {
    const hers = this.#calls(exercise, []).map(({ id }) => id);
    const last = this.#outbox.pending.filter((m) => (asksForHelp(m) ? m.exercise === exercise : hers.some((id) => ending(id, [m])))).pop();
    return last && asksForHelp(last) ? last : undefined;
  }

  /**
   * Whether an SOS would now be news.
   * @param {string} [exercise]
   */
  calling(exercise) {
    return Boolean(this.#waiting(exercise)) || this.#calls(exercise).length > 0 || (!exercise && this.#called.get());
  }

  /** Whether she has a real call, or has lately lost one and been told to call again. */
  get inNeed() {
    return this.calling() || Date.now() - (this.#cutShort.get()?.cutMs ?? 0) < needMs;
  }

  /**
   * The details in her form that her open call has not been given.
   * @param {string} [exercise]
   */
  unsent(exercise) {
    const waiting = this.#outbox.pending.filter((m) => asksForHelp(m) && m.exercise === exercise).flatMap((m) => m.parts ?? []);
    const told = { ...this.#calls(exercise)[0]?.told, ...Object.fromEntries(waiting.map((part) => [part.name, part])) };
    return this.#called.get() ? [] : untold(this.#form.parts(true), { id: "", words: "", told });
  }

  /**
   * The call that a new one would continue.
   * @param {string} [exercise]
   */
  continued(exercise) {
    return [...this.#open.get(), this.#cutShort.get()].find((call) => call && call.exercise === exercise && !this.#leftOut.has(call.id)) ?? undefined;
  }

  /** @param {string} id of a call whose danger a desk has lowered. Her next news gives hers anew. */
  insist(id) {
    this.#open.edit((all) => Object.assign(all.find((call) => call.id === id)?.told ?? {}, { danger: inDoubt }));
  }

  /**
   * Whether she has ended a call, or is shown that someone calls it resolved. She then has a button to ask for help again, and a note does not.
   * @param {Call} call
   */
  takesForOver({ id, said_resolved, asked_again }) {
    return said_resolved > 0 || ending(id, this.#outbox.pending) || (this.#ended.has(id) && !asked_again);
  }

  /** @param {string} [exercise] */
  startAfresh(exercise) {
    for (const call of [...this.#open.get(), this.#cutShort.get()]) if (call && call.exercise === exercise) this.#leftOut.add(call.id);
  }

  /** A board that was asked for before this changed may lack her call. */
  get saves() {
    return this.#saves.get();
  }

  /**
   * Sends what her form holds.
   * @param {string} [exercise] that her button showed
   * @param {string} [key] for a new call
   */
  send(exercise, key) {
    const calling = this.calling(exercise);
    const { typed, name } = this.#form.fields.text;
    const waiting = this.#waiting(exercise);
    // Pressing again while the node is away must not pile up copies.
    if (waiting && (waiting.anew || makesCall(waiting)) && typed === "" && this.#form.privacy.typed === "" && this.unsent(exercise).length === 0) return;
    if (calling && typed && !this.unsent(exercise).some((part) => part.name === "position")) this.#form.mayHaveMoved();
    // Only one letter says that the danger has passed, so that to stop it is enough.
    const regraded = !calling || this.unsent(exercise).some(isDanger);
    const meant = (/** @type {Part} */ part) => regraded || !isAllClear(part);
    const parts = this.#form.parts(false).filter(meant);
    const boxes = { privacy: this.#form.privacyOf(), also: Object.fromEntries(this.#form.privacy.boxes.map((box) => [box.name, box.typed])) };
    /** @type {Letter} */
    const anew = { type: "call", ...asCall(typed, parts), ...boxes, parts, exercise, from: [name, typed] };
    this.#outbox.send(calling
      ? { type: "news", text: typed, intent: {}, ...boxes, parts: this.#form.parts(true).filter(meant), exercise, anew, from: anew.from, lowers: this.#form.lowered }
      : continuing(anew, this.continued(exercise)), calling ? undefined : key);
    this.#form.sent(calling, Boolean(exercise));
  }

  /**
   * Sends a position that was found during her call. She did not press for it, so it never makes a call.
   * @param {string} [exercise]
   */
  sendFix(exercise) {
    const parts = this.#form.parts(true).filter(({ name }) => name === "position");
    this.#outbox.send({ type: "news", text: "", intent: {}, parts, exercise, from: [this.#form.fields.text.name, ""] });
    this.#form.place.sent(true);
    this.#form.claimFix();
  }

  /**
   * Says that the danger has passed, and nothing else.
   * @param {string} [exercise]
   */
  sendAllClear(exercise) {
    this.#outbox.send({ type: "news", text: "", intent: {}, parts: [dangerPart(false)], exercise, from: [this.#form.fields.text.name, ""], lowers: !exercise || !this.calling() });
  }

  /**
   * Gives her news its call, and the details that this lacks. It goes to each that she has open, since a crew may be going to any.
   * @param {Pending} news
   * @returns {Letter[] | undefined} what to send, or undefined to wait
   */
  address(news) {
    if (this.#called.get()) return undefined;
    const calls = this.#calls(news.exercise, this.#outbox.pending.filter(({ turn }) => turn < news.turn));
    if (calls.some(({ told }) => !told)) return undefined; // the next board says what it has
    if (calls.length === 0) return this.#again(news, this.continued(news.exercise));
    return calls.map((call) => {
      const parts = untold(news.parts ?? [], call);
      return { ...news, ...asNews(news.text, parts), parts, call: call.id };
    });
  }

  /**
   * @param {Pending} update whose call has ended, or is one that the node cannot speak for
   * @returns {Letter[]} the call to make in its place, if any
   */
  callAgain(update) {
    const call = [...this.#open.get(), this.#cutShort.get()].find((known) => known?.id === update.call);
    this.#open.set(this.#open.get().filter(({ id }) => id !== update.call));
    const letters = this.#again(update, call ?? { id: update.call ?? "", words: "" });
    if (letters.length > 0) this.#alerts.tell(say.resent, false);
    return letters;
  }

  /** @type {(update: Pending, call?: Hers) => Letter[]} */
  #again({ anew, turn }, call) {
    return anew && !ending(call?.id, this.#outbox.pending.filter((m) => m.turn > turn)) ? [continuing(anew, call)] : [];
  }

  /** @param {Board} board gains a mark on each call that was made for someone else, or that another has ended as its caller */
  mark(board) {
    for (const call of [...board.my_calls, ...board.shown, ...board.calls]) call.for_other ||= call.mine && this.#separate.has(call.id);
    for (const call of board.shown.filter(({ mine, state }) => mine && (state === "cancelled" || state === "resolved"))) {
      call.ended_elsewhere = call.device === device && !this.#ended.has(call.id) && !ending(call.id, this.#outbox.pending);
    }
    // The node may have saved one whose answer was lost. Only the next try tells which call that is.
    const unsure = !this.#called.get() && this.#outbox.pending.some(({ type, unanswered }) => type === "separate" && unanswered > 0);
    for (const call of unsure ? board.my_calls : []) call.for_other ||= isHers(call) && !this.#open.get().some(({ id }) => id === call.id);
    return board;
  }

  /**
   * @param {Pending} message
   * @param {Saved} saved
   */
  saved(message, { id, call, as }) {
    this.#saves.set(this.saves + 1);
    const end = message.type === "call" && this.#outbox.pending.find((m) => m.hers && m.exercise === message.exercise && m.turn > message.turn);
    if (end) this.#outbox.add(end, call.slice(0, 8), { ...end, call, code: undefined, hers: false, intent: { act: end.intent.act, side: "caller", as } });
    if (message.type === "separate") this.#separate.add(call);
    if (ends(message)) this.#ended.add(call);
    if (!asksForHelp(message) && !ends(message)) return;
    const known = this.#open.get().find((other) => other.id === call);
    const told = { ...known?.told, ...Object.fromEntries((message.parts ?? []).map(({ name, value }) => [name, { value, id }])) };
    const hers = { id: call, exercise: message.exercise, words: latestWords(known?.words ?? "", message.text), told: message.parts && told };
    this.#open.set([...(ends(message) ? [] : [hers]), ...this.#open.get().filter((other) => other.id !== call)]);
    if (known && ends(message) && !this.calling() && !this.calling(known.exercise) && !this.#form.freshDanger) this.#form.forgetDanger();
    const cutShort = this.#cutShort.get();
    const replaced = asksForHelp(message) && !message.exercise && this.#leftOut.has(cutShort?.id ?? "");
    if (cutShort && (replaced || [call, message.intent.continues].includes(cutShort.id))) this.#cutShort.set(null);
  }

  /** @param {Pending} message that its sender has taken out of the outbox */
  stopped({ type, call, parts = [], unanswered, exercise, lowers = true }) {
    const saidAgain = this.#outbox.pending.some((m) => m.type === "news" && m.parts?.some(isAllClear));
    if (type === "news" && lowers && parts.some(isAllClear) && !saidAgain && this.calling(exercise)) this.#form.danger.put("life");
    if (unanswered > 0) this.#open.edit((all) => {
      const told = all.find(({ id }) => id === call)?.told ?? {};
      for (const { name } of parts) told[name] = inDoubt; // only the node knows what went
    });
  }

  /**
   * @param {Board} board
   * @param {Call[]} wanted her open calls, less those that she tried to stop
   * @param {string[]} gone the calls that it was asked for, and that the node does not have
   * @param {string[]} asked
   */
  update(board, wanted, gone, asked) {
    for (const call of board.shown) this.#rescue(call);
    // An earlier release's call for someone else passes for hers until the node has answered its send.
    if (this.#outbox.pending.some(({ type, raw, text }) => type === "separate" && raw && wanted.some((call) => isHers(call) && call.text === text))) return;
    if (this.#open.get().some(({ id }) => this.#separate.has(id))) this.#open.set(this.#open.get().filter(({ id }) => !this.#separate.has(id)));
    const before = this.#open.get();
    const open = wanted.filter((call) => isHers(call) && (call.asked_again || !this.#ended.has(call.id)))
      .map((call) => this.#read(call, before.find(({ id }) => id === call.id)));
    const others = before.filter(({ id }) => !open.some((call) => call.id === id));
    const over = others.filter(({ id }) => gone.includes(id) || board.shown.some((call) => call.id === id) || (!board.reading && !asked.includes(id)));
    const now = [...open, ...others.filter((call) => !over.includes(call)).map((call) => (board.reading ? call : { told: {}, ...call }))];
    if (JSON.stringify(now) !== JSON.stringify(before)) this.#open.set(now);
    const cutShort = over.find(({ id, exercise }) => !exercise && !this.#ended.has(id));
    if (cutShort) this.#cutShort.set({ ...cutShort, cutMs: Date.now() });
    if (!board.reading && this.#called.get()) this.#called.set(false);
  }

  /**
   * Calls again if her last news turns out to have come after a program had ended its call for good.
   * @param {Call} call
   */
  #rescue(call) {
    const [last] = call.updates;
    if (!call.unheard || last?.device !== device || !last.mine || this.#ended.has(call.id) || ending(call.id, this.#outbox.pending)) return;
    this.#ended.add(call.id);
    /** @type {Pick<Letter, "type" | "from">} */
    const kind = isHers(call) ? { type: "call", from: [this.#form.fields.text.name, last.text] } : { type: "separate", from: ["another", last.text] };
    this.#outbox.add({ key: last.id, turn: 0 }, "new", { ...kind, text: "", intent: { continues: call.id, side: "caller" }, exercise: call.exercise });
    this.#alerts.tell(say.resent, false);
  }

  /**
   * @param {Call} call
   * @param {Hers} [known]
   * @returns {Hers}
   */
  #read(call, known) {
    const [shown, form] = [partsOf(call), this.#form.parts(true)];
    /** @type {NonNullable<Hers["told"]>} */
    const told = { ...known?.told ?? Object.fromEntries([...shown, ...form.filter((part) => sameAs(part, call, wordsOf(call)))].map(({ name, value }) => [name, { value }])) };
    for (const [name, { id }] of Object.entries(told)) if (id && hasLost(call, id)) told[name] = inDoubt;
    for (const { name, value } of (call.rivals ?? []).flatMap(partsOf)) if (value) told[name] = inDoubt;
    return { id: call.id, exercise: call.exercise, words: call.first_missing && known ? known.words : wordsOf(call), told };
  }
}

/**
 * A note changes nothing, so a close would stand over it, and her position would pass for current. Hers goes as an update.
 * @type {(call: Call, note: Letter) => Letter}
 */
export function noteAsNews(call, note) {
  const { text, from } = note;
  /** @type {Letter} */
  const anew = { type: isHers(call) ? "call" : "separate", text, from, intent: { for_other: call.for_other }, exercise: call.exercise };
  return { ...note, exercise: call.exercise, intent: { ...note.intent, act: "update" }, anew: continuing(anew, { id: call.id, words: wordsOf(call) }) };
}

/**
 * The node fills in the details that a new call leaves out, so it must be told of those that she has taken back.
 * @param {Letter} letter is a new call
 * @param {Hers} [call] whose words the node is to repeat in it
 * @returns {Letter}
 */
export function continuing(letter, call) {
  if (!call) return letter;
  const changed = untold(letter.parts ?? [], call);
  const { moved, uncounted, danger } = asNews("", changed).intent;
  const left = changed.some(({ name, value }) => name === "position" && !value);
  const doubt = moved && (left ? { moved } : { unsure: true });
  // The words that are repeated may name the place.
  const text = lines(letter.text, left && say.leftPosition);
  return { ...letter, text, intent: { continues: call.id, side: "caller", earlier: call.words, ...doubt, uncounted, ...letter.intent, danger: letter.intent.danger ?? danger } };
}
