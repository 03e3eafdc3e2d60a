// The SOS button, and what it asks before it sends.

import { offScreen } from "./app.js";
import { isHelped, isHers } from "./caller.js";
import { content, quote } from "./cards.js";
import { asCall, asNews } from "./details.js";
import { find, make, setText } from "./dom.js";
import { onHold } from "./hold.js";
import { ends } from "./outbox.js";
import { locateMs } from "./place.js";
import { randomName, Stored } from "./storage.js";
import { showView } from "./views.js";
import { say } from "./words.js";

/**
 * @import { Alerts } from "./alerts.js"
 * @import { Caller } from "./caller.js"
 * @import { Part } from "./details.js"
 * @import { Exercise } from "./exercise.js"
 * @import { OwnForm } from "./form.js"
 * @import { Board, Call, Saved } from "./node.js"
 * @import { Outbox, Pending } from "./outbox.js"
 * @import { Sheet } from "./sheet.js"
 *
 * @typedef {"taken" | "offered" | "failed"} Outcome of a search for the position
 */

/** For how long she is taken to be filling in her form, since she last touched it. */
const fillingMs = 3600e3;

export class SOS {
  /** She has been told that the position will follow. */
  #owed = new Stored("owed", false);
  /** The calls of others at this phone that it is to follow too. */
  #owedOthers = new Stored("owed-others", /** @type {string[]} */ ([]));
  /**
   * The key of the call that is being pressed for. Tabs see each other's storage late, but have time to agree on this
   * during a press. Each press writes it anew, so no later call can pass for a retry.
   */
  #nextKey = new Stored("next-key", /** @type {string | null} */ (null));
  /** What the position's field held when she pressed Locate me, for any tab that takes up the search. */
  #soughtOver = new Stored("sought-over", "");
  /** The app's second tab has found nothing to send, and leaves the position to her own page. */
  #gaveUp = false;
  /** A position was found long after she asked for it, and waits for the node to say how her call stands. */
  #lateFix = false;
  /** @type {Call[]} this phone's that someone has called resolved, where its caller has not said otherwise */
  #helped = [];
  /** Her form has words that she began while the button was real. */
  #inEarnest = new Stored("in-earnest", false);
  /** When she last touched any of its details while the button was real, unless she has sent it since. */
  #filledMs = new Stored("filled", 0);
  /** It has words that she began as practice. */
  #inPlay = new Stored("in-play", false);
  /** @type {string | undefined} the exercise that the button showed when she began to press it */
  #pressedIn;
  #page;

  /** @param {{form: OwnForm, caller: Caller, exercise: Exercise, outbox: Outbox, sheet: Sheet, alerts: Alerts, redraw: () => void}} page */
  constructor(page) {
    this.#page = page;
    /** @type {(selector: string, action: () => void) => void} */
    const onClick = (selector, action) => find(selector, HTMLElement).addEventListener("click", () => {
      action();
      page.redraw();
    });
    find("#sos", HTMLElement).addEventListener("pointerdown", () => {
      this.#pressedIn = this.#practice;
      this.#nextKey.set(randomName());
    });
    this.#nextKey.set(null);
    for (const type of ["input", "click"]) find("#details", HTMLElement).addEventListener(type, ({ target }) => {
      if (!this.#practice && target instanceof Element && target.closest("input, #life, #locate, .place-choices, .picker")) this.#filledMs.set(Date.now());
    }, true);
    onHold(find("#sos", HTMLButtonElement), () => this.send(this.#pressedIn, true), () => this.#confirm(this.#practice));
    onClick("#real-sos", () => this.#confirm(undefined));
    onClick("#send-update", () => this.send(this.#practice));
    onClick("#afresh", () => page.caller.startAfresh(this.#practice));
    onClick("#locate", () => this.#locate(page.form.place.typed));
    if (this.#owed.get()) this.#locate(this.#soughtOver.get(), true);
  }

  /** The exercise that the big button calls in. It is never practice for one who has begun to ask for real help. */
  get #practice() {
    return this.#page.caller.inNeed || this.#inEarnest.get() || this.#filling ? undefined : this.#page.exercise.declared?.id;
  }

  get #filling() {
    const { form } = this.#page;
    return Date.now() - this.#filledMs.get() < fillingMs && (form.place.locating || form.parts(false).some(({ value }) => value));
  }

  get practising() {
    return Boolean(this.#practice);
  }

  get calling() {
    return this.#page.caller.calling(this.#practice);
  }

  get owesPosition() {
    return this.#owed.get() && !this.#gaveUp;
  }

  /**
   * @param {string} before
   * @param {boolean} resumed an earlier page began the search
   */
  #locate(before, resumed = false) {
    const [{ form, redraw }, beganMs] = [this.#page, Date.now()];
    this.#owed.set(this.calling);
    this.#soughtOver.set(before);
    form.place.locate(before, (outcome) => {
      this.#gaveUp = offScreen && outcome !== "taken";
      if (this.#gaveUp) return redraw();
      form.claimFix();
      this.#lateFix = outcome === "taken" && (resumed || Date.now() - beganMs > locateMs);
      if (this.#lateFix) this.#soughtOver.set(form.place.typed);
      else this.#endSearch(outcome);
      redraw();
    });
  }

  /**
   * Any update asks for help anew, so after a rescue only she may send one.
   * @param {Outcome} outcome
   */
  #endSearch(outcome) {
    const { caller, alerts } = this.#page;
    const waits = this.calling && !this.#helped.some((call) => isHers(call) && call.exercise === this.#practice);
    const mayHaveLeft = this.#lateFix; // with the phone, and without the others
    this.#lateFix = false;
    if (this.#owed.get() && this.calling) {
      if (outcome === "taken" && waits) caller.sendFix(this.#practice);
      else this.#tellUnplaced(outcome);
    }
    for (const id of this.#owedOthers.get()) {
      if (mayHaveLeft) alerts.tell(say.fixNotTheirs, false);
      else this.#placeOther(id, outcome);
    }
    this.#owedOthers.set([]);
    this.#owed.set(false);
    this.#soughtOver.set("");
  }

  /** @param {Outcome} outcome */
  #tellUnplaced(outcome) {
    this.#page.alerts.tell({ taken: say.fixAfterHelp, offered: say.fixUnsent, failed: say.fixFailed }[outcome], false);
  }

  /** @type {(call: string, outcome: Outcome) => void} */
  #placeOther(call, outcome) {
    const { form, outbox } = this.#page;
    if (outcome !== "taken" || this.#helped.some(({ id }) => id === call)) return this.#tellUnplaced(outcome);
    const ended = outbox.pending.some((m) => ends(m) && m.call === call);
    if (!ended) outbox.send({ type: "reply", call, ...asNews("", form.placeParts(true)), from: [call, ""] });
  }

  /** @type {(message: Pending, saved: Saved) => void} */
  saved({ owed }, { call }) {
    const { place } = this.#page.form;
    if (owed && this.#owed.get()) this.#owedOthers.set([...new Set([...this.#owedOthers.get(), call])]);
    else if (owed) queueMicrotask(() => this.#placeOther(call, place.isFix ? "taken" : "failed"));
  }

  /** @param {Board} board */
  update({ my_calls, shown, reading }) {
    if (reading) return;
    const ended = (/** @type {string} */ owed) => shown.some(({ id, state }) => id === owed && state !== "open");
    if (this.#owedOthers.get().some(ended)) this.#owedOthers.set(this.#owedOthers.get().filter((id) => !ended(id)));
    this.#helped = my_calls.filter(isHelped);
    if (this.#lateFix) this.#endSearch("taken");
  }

  /**
   * A practice call can outlast its exercise. What she then asks for on it may be real.
   * @param {string | undefined} exercise of the call
   */
  stillNeeded(exercise) {
    if (!exercise || exercise === this.#practice) this.send(exercise);
    else this.#confirm(undefined, say.askReal);
  }

  /**
   * It is sent at once, and never left in her form for other news to carry. What she has typed goes along if that needs no question.
   * @param {string | undefined} exercise of the call
   */
  dangerPassed(exercise) {
    const { form, caller, redraw } = this.#page;
    const current = !exercise || exercise === this.#practice;
    if (current && form.fits && !form.formerName) {
      form.danger.put("");
      return this.#send(exercise);
    }
    caller.sendAllClear(exercise);
    if (current) form.forgetDanger();
    redraw();
  }

  /**
   * @param {string | undefined} exercise
   * @param {boolean} held it is by the big button alone, so nothing has said whose it is
   */
  send(exercise, held = false) {
    const { form, caller } = this.#page;
    if (!form.fits) this.#askToShorten();
    else if (caller.calling(exercise) ? form.formerName || (held && form.newlyNamed) : this.#continuesAnother(exercise)) this.#askWho(exercise);
    else this.#send(exercise);
  }

  /** @param {string | undefined} exercise of a new call, which would repeat one that was made under another name */
  #continuesAnother(exercise) {
    return Boolean(this.#page.form.formerName && this.#page.caller.continued(exercise));
  }

  /** @param {string | undefined} exercise */
  #send(exercise) {
    const { form, caller, alerts, redraw } = this.#page;
    alerts.untell(say.shorten);
    const key = this.#nextKey.get();
    caller.send(exercise, key ? key + (exercise ? "-practice" : "") : undefined);
    this.#nextKey.set(null);
    this.#filledMs.set(0);
    this.#owed.set(form.place.locating);
    showView("help");
    redraw();
  }

  #askToShorten() {
    showView("help");
    this.#page.alerts.tell(say.shorten, false);
    this.#page.form.fields.text.element.focus();
    find("#sos-room", HTMLElement).scrollIntoView({ block: "nearest" });
  }

  /**
   * The details that a sheet shows. Beside an open call, those are her position and what is new.
   * @param {string | undefined} exercise
   */
  #shownParts(exercise) {
    const { form, caller } = this.#page;
    if (!caller.calling(exercise)) return form.parts(false);
    const names = [...caller.unsent(exercise), ...form.othersParts].map(({ name }) => name);
    return form.parts(true).filter(({ name }) => names.includes(name));
  }

  /** @param {Part[]} parts */
  #preview(parts) {
    const { form } = this.#page;
    const { text, intent } = asCall(form.fields.text.typed, parts);
    const fingerprint = find("#fingerprint", HTMLElement).textContent ?? "";
    return make("li", "card", ...content({ ...intent, act: undefined, id: "", sent_s: 0, fingerprint, mine: true, text, stale: form.place.oldTime ? "age" : undefined }),
      quote("text", form.privacy.typed), form.privacy.summary && make("p", "hint who-reads", form.privacy.summary));
  }

  /** @param {string | undefined} exercise */
  #confirm(exercise, askNew = this.#page.exercise.declared ? say.askReal : say.askSOS) {
    const { form, caller, sheet } = this.#page;
    if (!form.fits) return this.#askToShorten();
    if (!exercise) form.endPractice();
    const calling = caller.calling(exercise);
    const asked = exercise ? say.askPractice : calling ? say.askAgain : askNew;
    const real = { name: "real", label: say.page.realSOS, pick: () => this.#confirm(undefined) };
    sheet.open(() => ({
      ...asked, subject: [this.#preview(this.#shownParts(exercise))],
      choices: [
        ...(exercise ? [real] : []), ...(calling || this.#continuesAnother(exercise) ? [this.#someoneElse(exercise)] : []),
        { name: "sos", label: asked.send, primary: true, pick: () => this.send(exercise) },
      ],
    }));
  }

  /**
   * On a shared phone, a new name may be that of a second person who needs help.
   * @param {string | undefined} exercise
   */
  #askWho(exercise) {
    const { form: { formerName }, caller, sheet } = this.#page;
    const effect = !formerName ? say.who.unnamed : caller.calling(exercise) ? say.who.effect(formerName) : say.who.closed(formerName);
    sheet.open(() => ({
      title: say.who.title, effect, subject: [this.#preview(this.#shownParts(exercise))],
      choices: [{ name: "same", label: say.who.same, pick: () => this.#send(exercise) }, { ...this.#someoneElse(exercise), primary: true }],
    }));
  }

  /** @param {string | undefined} exercise */
  #someoneElse(exercise) {
    const { form, outbox, sheet, redraw } = this.#page;
    const send = () => {
      const { typed } = form.fields.text;
      outbox.send({ type: "separate", ...asCall(typed, form.othersParts), privacy: form.privacyOf(), exercise, from: ["another", typed], owed: form.place.locating });
      if (form.place.locating) this.#owed.set(true);
      form.disclaim(true);
      this.#filledMs.set(0);
      showView("help");
      redraw();
    };
    const asked = exercise ? say.askPractice : say.askSOS;
    const confirm = () => sheet.open(() => ({ ...asked, subject: [this.#preview(form.othersParts)], choices: [{ name: "sos", label: asked.send, primary: true, pick: send }] }));
    const pick = () => (JSON.stringify(asCall("", form.othersParts)) === JSON.stringify(asCall("", this.#shownParts(exercise))) ? send() : confirm());
    return { name: "other", label: say.who.other, pick };
  }

  /** The words stay, since they may be real after all. */
  #warnOfPractice() {
    const { form, exercise, alerts } = this.#page;
    const [before, written] = [this.#inPlay.get(), form.fields.text.typed !== ""];
    if (before === (written && this.practising)) return;
    this.#inPlay.set(!before);
    if (before && written && !exercise.declared) queueMicrotask(() => alerts.tell(say.exercise.leftOver, false));
  }

  show() {
    const { form, caller } = this.#page;
    const inEarnest = form.fields.text.typed !== "" && !this.#practice;
    if (inEarnest !== this.#inEarnest.get()) this.#inEarnest.set(inEarnest);
    this.#warnOfPractice();
    const [practice, { calling }] = [this.#practice, this];
    const earlier = !calling && caller.continued(practice)?.words;
    if (!practice) form.endPractice();
    form.showFor(calling, caller.unsent(practice));
    find("#sos", HTMLElement).classList.toggle("practice", Boolean(practice));
    setText(find("#sos-does", HTMLElement), practice ? say.holdPractice : calling ? say.holdAgain : say.hold);
    find("#real-sos", HTMLElement).hidden = !practice;
    find("#calling", HTMLElement).hidden = !calling;
    setText(find("#details-title", HTMLElement), calling ? say.newsTitle : say.detailsTitle);
    setText(find("[for=sos-text]", HTMLElement), calling ? say.newsLabel : say.textLabel);
    find("#again", HTMLElement).hidden = !earlier;
    setText(find("#again .text", HTMLElement), earlier || "");
  }
}
