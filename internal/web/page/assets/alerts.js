// The bar of alerts above everything else on the page, and their sound and vibration.

import { quote, speaker } from "./cards.js";
import { button, find, keyed, make, patch, setText } from "./dom.js";
import { Stored } from "./storage.js";
import { say } from "./words.js";

/**
 * @import { Post } from "./node.js"
 *
 * @typedef {{by?: Post, text: string}} Line
 *
 * @typedef {object} Alert
 * @property {string} key changes whenever there is something new to say
 * @property {string} title
 * @property {string} [text] what has changed
 * @property {Line[]} [lines] the same, where it is several things, oldest first
 * @property {string} [about] the words of the call that it has changed in
 * @property {boolean} [official]
 * @property {boolean} [quiet]
 * @property {boolean} [last] it waits behind all others
 * @property {() => void} [see]
 * @property {() => void} [seeFirst] in place of see, for one that stands for several things: it acknowledges only the first
 * @property {string} [latest] changes when it should sound anew, though its buttons stay
 * @property {() => void} acknowledge
 */

const repeatMs = 10000;
/** The rest are counted, and move up as these are acknowledged. */
const mostDrawn = 20;

/** @param {Line} line is never cut, since half of a sentence can say the opposite of the whole */
const paragraph = ({ by, text }) => make("p", "said", by && speaker(by), by && ": ", make("bdi", "", text.replace(/\s*\n\s*/g, "\n")));

export class Alerts {
  /** @type {AudioContext | undefined} */
  #audio;
  /** @type {Set<string>} */
  #sounded = new Set();
  /** @type {string[]} */
  #ahead = [];
  #repeatAt = 0;
  #told = new Stored("told", /** @type {Omit<Alert, "acknowledge">[]} */ ([]));
  #redraw;

  /** @param {() => void} redraw */
  constructor(redraw) {
    this.#redraw = redraw;
    // A browser lets a page make sound only from the first tap on, and may take that back when the screen goes off.
    for (const type of ["click", "touchend", "keydown"]) addEventListener(type, () => this.#unlock(), true);
  }

  #unlock() {
    if (!("AudioContext" in globalThis)) return;
    this.#audio ??= Object.assign(new AudioContext(), { onstatechange: () => this.#showAbility() });
    void this.#audio.resume();
  }

  #showAbility() {
    const sound = !("AudioContext" in globalThis) ? say.noSound : this.#audio?.state === "running" ? say.soundOn : say.soundLocked;
    for (const element of document.querySelectorAll(".ability")) {
      setText(element, "vibrate" in navigator ? sound : `${sound} ${say.noVibration}`);
      element.classList.toggle("warn", sound !== say.soundOn);
    }
  }

  #sound() {
    const audio = this.#audio;
    if (audio) navigator.vibrate?.([300, 150, 300, 150, 300]);
    if (audio?.state !== "running") return;
    for (const [i, frequency] of [880, 1175, 880, 1175].entries()) {
      const tone = new OscillatorNode(audio, { frequency });
      tone.connect(audio.destination);
      tone.start(audio.currentTime + i / 4);
      tone.stop(audio.currentTime + i / 4 + 0.2);
    }
  }

  /**
   * Raises an alert that belongs to no call, in place of any quiet one.
   * @param {string} title
   * @param {boolean} quiet
   * @param {string} [text]
   */
  tell(title, quiet, text) {
    this.untell(title, text);
    this.#told.set([{ key: `${Date.now()} ${title} ${text}`, title, quiet, text }, ...this.#told.get().filter((alert) => !alert.quiet)]);
    this.#redraw();
  }

  /**
   * @param {string} title of an alert from tell that no longer holds
   * @param {string} [text]
   */
  untell(title, text) {
    this.#told.set(this.#told.get().filter((alert) => alert.title !== title || alert.text !== text));
  }

  /** @param {Alert[]} others each stays, and sounds again, until it is acknowledged */
  show(others) {
    const alerts = [...this.#told.get().map((alert) => ({ ...alert, acknowledge: () => this.untell(alert.title, alert.text) })), ...others]
      .sort((a, b) => Number(a.last ?? false) - Number(b.last ?? false));
    patch(find("#alerts", HTMLElement), alerts.slice(0, mostDrawn).map((alert) => this.#row(alert)));
    find("#alert-count", HTMLElement).hidden = alerts.length <= 1;
    setText(find("#alert-count", HTMLElement), say.alertCount(alerts.length));
    this.#showAbility();
    const loud = alerts.filter(({ quiet }) => !quiet).map(({ key, latest = "" }) => key + latest);
    const fresh = loud.some((key) => !this.#sounded.has(key));
    // The bar returns to its top only for a new alert there, and never from under a mouse.
    const [bars, ahead] = [find("#bars", HTMLElement), alerts.filter(({ quiet, last }) => !quiet && !last).map(({ key }) => key)];
    if (ahead.some((key) => !this.#ahead.includes(key)) && !(bars.matches(":hover") && matchMedia("(hover: hover)").matches)) bars.scrollTop = 0;
    this.#ahead = ahead;
    if (fresh || (loud.length > 0 && performance.now() > this.#repeatAt)) {
      this.#repeatAt = performance.now() + repeatMs;
      this.#sound();
    }
    this.#sounded = new Set(loud);
  }

  /** @param {Alert} alert */
  #row({ key, title, text, lines = text ? [{ text }] : [], about, official, quiet, see, seeFirst, acknowledge }) {
    /** @param {() => void} [then] */
    const done = (then) => () => {
      acknowledge();
      then?.();
      this.#redraw();
    };
    return keyed(key, make("li", quiet ? "quiet" : official ? "official" : "",
      make("div", "", make("strong", "", title), ...lines.map(paragraph), quote("line about", about ?? "")),
      make("p", "buttons", (see || seeFirst) && button(say.see, "see", seeFirst ?? done(see)), button(say.ok, "ok", done()))));
  }
}
