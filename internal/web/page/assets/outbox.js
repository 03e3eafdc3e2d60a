// Holds each message until the node has saved it. Every try carries the same idempotency key, so a lost
// answer, or a second tab, never makes two messages. The browser's storage outlives the tab.

import { inWords } from "./details.js";
import { announce, button, find, growLightly, keyed, make, patch, steadily } from "./dom.js";
import { request, requestSave } from "./node.js";
import { officeKeys } from "./privacy.js";
import { addToDraft, fillDrafts, randomName, Shelf } from "./storage.js";
import { upgradeStorage } from "./upgrade.js";
import { say } from "./words.js";

/**
 * @import { Part } from "./details.js"
 * @import { Intent, Saved } from "./node.js"
 * @import { Drafts } from "./storage.js"
 */

/**
 * @typedef {object} Letter
 * @property {"call" | "news" | "separate" | "reply" | "status" | "safe" | "off"} type news is an update to this browser's call,
 *   whichever that turns out to be; a separate call is for someone else; off is a crew's signing off
 * @property {string} text
 * @property {string} [label] names it while it waits, in place of its type
 * @property {string} [shown] the button that was pressed for it
 * @property {string} [code] of its call
 * @property {Intent} intent
 * @property {string} [call] that it is about
 * @property {string} [exercise] that it is practice for
 * @property {[draft: string, typed: string]} from where the text goes back to, if it is not sent
 * @property {import("./node.js").Privacy} [privacy]
 * @property {Drafts} [also] goes back with it
 * @property {Part[]} [parts] the details that it gives her own call
 * @property {Letter} [anew] the call to make instead, if this is news that no call takes
 * @property {boolean} [hers] it ends her own call, and so any that waits before it too
 * @property {boolean} [lowers] she unticked the danger for it, so to stop it ticks that again
 * @property {boolean} [owed] the position that was being sought is to follow it
 * @property {string} [raw] the body that an earlier release wrote for it
 * @property {boolean} [plain] the node refused its details, which are now among its words
 * @property {boolean} [resumed] this call has the key of one that was stopped
 *
 * @typedef {object} Progress
 * @property {string} key
 * @property {number} turn its place in the outbox
 * @property {number} unanswered tries that the node may have saved
 * @property {string} [sealTo] the county's keys, as they were when it was written
 * @property {boolean} [found] the node has its call, so a 404 is about the crew or the other call that it names
 * @property {string} [trouble] why the last try failed
 *
 * @typedef {Letter & Progress} Pending
 *
 * @typedef {object} Hooks
 * @property {(news: Pending) => Letter[] | undefined} [address] gives what to send for news that has no call yet, or undefined to wait
 * @property {(message: Pending, code: string, cause?: string) => Letter[]} refused gives what to send instead of one that no try can save
 * @property {(letter: Letter) => Pending | undefined} [resume] finds a stopped message that a letter repeats
 * @property {(message: Pending, saved: Saved) => void} saved
 * @property {(message: Pending) => void} stopped
 * @property {(message: Pending) => boolean} [holds] says that it must wait a moment
 * @property {() => void} [changed] follows every change to what it holds
 */

const retryMs = 2000;
const queueMs = 100;
/** The answers that mean that nothing was saved. */
const refusals = [400, 401, 403, 404, 429, 507];
/** The refusals that are about the message or its call, so that trying again cannot help. */
const verdicts = [400, 404, 409, 413];

export class Outbox {
  /** @type {Shelf<Pending>} */
  #stored;
  #hooks;
  /** @type {Map<string, AbortController>} what this tab is delivering */
  #attempts = new Map();
  #lastStatus = Promise.resolve(0);

  /**
   * @param {string} name is shared by the tabs that have the same hooks
   * @param {Hooks} hooks
   */
  constructor(name, hooks) {
    this.#stored = new Shelf(name);
    this.#hooks = hooks;
    upgradeStorage();
    addEventListener("storage", () => this.resume());
    addEventListener("beforeunload", (event) => {
      if (this.pending.length > 0) event.preventDefault();
    });
  }

  get pending() {
    return this.#stored.all.filter(({ intent }) => intent).sort((a, b) => a.turn - b.turn);
  }

  /** Delivers whatever an earlier page, or another tab, has left. */
  resume() {
    upgradeStorage();
    for (const { key } of this.pending) if (!this.#attempts.has(key)) void this.#deliver(key);
    this.#show();
  }

  /**
   * @param {Letter} letter
   * @param {string} [agreed] a key that another tab may give the same letter
   */
  send(letter, agreed) {
    const earlier = this.#hooks.resume?.(letter);
    const { key = agreed ?? randomName(), unanswered = 0 } = earlier ?? {};
    this.#stored.put(key, { ...letter, key, sealTo: officeKeys.get(), unanswered, resumed: Boolean(earlier), turn: (this.pending.pop()?.turn ?? 0) + 1 });
    this.resume();
  }

  /**
   * Adds a letter that follows from another, in its place in the queue. Every tab adds the same.
   * @param {Pick<Pending, "key" | "turn" | "sealTo">} cause
   * @param {string} name tells it from the others that do
   * @param {Letter} letter
   */
  add(cause, name, letter) {
    const key = `${cause.key}-${name}`;
    if (!this.#find(key)) this.#stored.put(key, { ...letter, key, sealTo: cause.sealTo || officeKeys.get(), turn: cause.turn, unanswered: 0 });
    queueMicrotask(() => this.resume());
  }

  /**
   * @param {Pending} message
   * @param {Letter[]} letters
   */
  #replace(message, letters) {
    for (const letter of letters) this.add(message, letter.call?.slice(0, 8) ?? "new", letter);
    this.drop(message.key);
  }

  /** @param {string} key of a message that is no longer to be sent */
  drop(key) {
    this.#attempts.get(key)?.abort();
    this.#stored.put(key, null);
    this.#show();
  }

  /**
   * Finds a message, unless it has been saved or stopped.
   * @param {string} key
   */
  #find(key) {
    return this.pending.find((message) => message.key === key);
  }

  /**
   * @param {string} key
   * @param {(message: Pending) => void} change
   */
  #edit(key, change) {
    const message = this.#find(key);
    if (!message) return;
    change(message);
    this.#stored.put(key, message);
  }

  /**
   * The first message that another must wait for.
   * @param {string} key
   */
  #ahead(key) {
    const { pending } = this;
    const message = pending.find((m) => m.key === key);
    return message && pending.find((earlier) => earlier.turn < message.turn && follows(message, earlier));
  }

  /**
   * Whether she ended a call before she made this plea on it. If the plea went first, the end would close it.
   * @param {Pending} message
   */
  #overtakesEnd(message) {
    return isUpdate(message) && this.pending.some((m) => ends(m) && m.call === message.call && m.turn < message.turn);
  }

  /**
   * Why a message has not been sent, or the one that it waits for.
   * @param {Pending} message
   */
  #trouble(message) {
    return this.#ahead(message.key)?.trouble ?? message.trouble;
  }

  /** @param {string} key */
  async #deliver(key) {
    for (let message; (message = this.#find(key));) {
      const attempt = new AbortController();
      this.#attempts.set(key, attempt);
      if (this.#ahead(key) || this.#hooks.holds?.(message)) {
        await pause(queueMs);
      } else if (message.type === "news" && !message.call) {
        const letters = this.#hooks.address?.(message);
        if (letters) this.#replace(message, letters);
        else await pause(queueMs);
      } else if (this.#overtakesEnd(message)) {
        this.#replace(message, this.#hooks.refused(message, "call_ended"));
      } else if (mayWait(message)) {
        // They go one at a time. Each may wait at the node, and a browser has few connections for an SOS to use.
        await (this.#lastStatus = this.#lastStatus.then(() => this.#try(key, attempt))).then(pause);
      } else {
        await pause(await this.#try(key, attempt));
      }
    }
    this.#attempts.delete(key);
  }

  /**
   * @param {string} key
   * @param {AbortController} attempt
   * @returns {Promise<number>} the ms until the next try
   */
  async #try(key, attempt) {
    this.#edit(key, (m) => m.unanswered++);
    const message = this.#find(key);
    if (!message) return 0;
    const { value, status, code = "", error, retryAfterS } = await requestSave(message, attempt);
    if (!this.#find(key)) return 0;
    if (value) {
      this.#hooks.saved(message, value); // first, as another tab goes on to the next message once this one is gone
      this.drop(key);
      announce(say.saved(labelOf(message)));
    } else if (status === 400 && error && isPlea(message) && !message.plain && !message.raw) {
      const { privacy, intent: { name, hide_place } } = message; // which would now be among her words
      this.#replace(message, [{ ...message, ...inWords(message), privacy: privacy && (name || hide_place) ? { ...privacy, words: "sealed" } : privacy, plain: true }]);
    } else if (error && this.#isFinal(message, status ?? 0)) {
      this.#replace(message, this.#hooks.refused(message, code, error));
    } else if (status === 404 && error && (message.intent.crew || message.intent.into) && (await request(`/v1/calls/${message.call}`)).value) {
      this.#edit(key, (m) => Object.assign(m, { found: true, unanswered: m.unanswered - 1 }));
    } else {
      this.#edit(key, (m) => Object.assign(m, { trouble: explain(status, m), unanswered: m.unanswered - Number(refusals.includes(status ?? 0)) }));
      this.#show();
      return (retryAfterS ?? 0) * 1000 || retryMs;
    }
    return 0;
  }

  /**
   * A restored node may yet get a call back, so an answer to it waits, unless its crew has signed off since.
   * @type {(message: Pending, status: number) => boolean}
   */
  #isFinal(message, status) {
    if (status === 404 && message.intent.side === "helper" && !message.found) return this.pending.some(({ type, turn }) => type === "off" && turn > message.turn);
    return Boolean(message.call) && (isPlea(message) ? status === 404 || status === 409 : verdicts.includes(status));
  }

  /** @param {string} key */
  #stop(key) {
    const message = this.#find(key);
    this.drop(key);
    if (message) this.#hooks.stopped(message);
  }

  /**
   * That the node is away is also said above the page, so a small screen may leave it out here.
   * @param {Pending} message
   */
  #why(message) {
    const [trouble, { lasting }] = [this.#trouble(message), this.#stored];
    return make("span", lasting && trouble === say.troubles.away ? "why" : "", ` ${trouble} ${lasting ? say.retrying : say.keepOpen}`);
  }

  #show() {
    this.#hooks.changed?.();
    const list = find("#outbox", HTMLElement);
    steadily(() => growLightly(list, () => patch(list, this.pending.map((message) => keyed(message.key, this.#trouble(message)
      ? make("li", "condition bad",
          make("p", "", make("strong", "", say.notSaved(labelOf(message))), this.#why(message),
            make("bdi", "line", [message.code, gistOf(message)].filter(Boolean).join(" · "))),
          button(say.stop, "stop", () => this.#stop(message.key)))
      : make("li", "condition", make("p", "", say.saving(labelOf(message)))))))));
  }
}

/** @param {Letter} letter was not sent, so what it said goes back into its form */
export function giveBack({ from, also = {} }) {
  addToDraft(...from);
  fillDrafts(also);
}

/** @param {Letter} letter gives what its sender pressed and wrote */
export const gistOf = ({ shown, text }) => [shown, text].filter(Boolean).join(": ");

/** @param {number} ms */
const pause = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** @param {Letter} letter */
const labelOf = ({ label, type }) => label ?? say.labels[type];

/** @param {Letter} letter is no SOS, so it may have to wait for room in the mesh */
const mayWait = ({ type }) => type === "status" || type === "safe";

/** @param {Letter} letter */
export const asksForHelp = ({ type }) => type === "call" || type === "news";

/** @param {Letter} letter */
export const makesCall = ({ type }) => type === "call" || type === "separate";

/** @param {Letter} letter */
export const ends = ({ intent }) => intent.act === "cancel" || intent.act === "resolved";

/** @param {Letter} letter */
export const isUpdate = ({ type, intent }) => type === "news" || intent.act === "update";

/** @param {Letter} letter */
const isPlea = (letter) => makesCall(letter) || isUpdate(letter);

/** @param {Letter} letter */
const forHerself = (letter) => asksForHelp(letter.anew ?? letter);

/** @param {Letter} letter */
const isCrews = ({ type, intent }) => type === "off" || intent.side === "helper";

/**
 * Words about one call go in order, and signing off is about all that a crew has answered. But a plea never waits for an end: it makes a new call.
 * @param {Letter} letter
 * @param {Letter} earlier
 */
function follows(letter, earlier) {
  if (letter.type === "off" || earlier.type === "off") return isCrews(letter) && isCrews(earlier);
  if (isUpdate(letter) && forHerself(letter) && forHerself(earlier) && earlier.exercise === letter.exercise) return true;
  if (letter.type !== "reply" || (isUpdate(letter) && ends(earlier))) return false;
  return earlier.call === letter.call || (ends(letter) && earlier.type === "news") || (letter.hers === true && earlier.type === "call");
}

/**
 * @param {number | undefined} status of the node's answer, if there was one
 * @param {Letter} letter
 */
function explain(status, letter) {
  switch (status) {
    case undefined:
    case 503:
      return say.troubles.away;
    case 404:
      return letter.call ? say.troubles.noCall : say.error(status);
    case 429:
      return mayWait(letter) ? say.troubles.busy : say.troubles.tooFast;
    case 507:
      return say.troubles.disk;
    case 401:
    case 403:
      return say.troubles.refused;
    default:
      return say.error(status);
  }
}
