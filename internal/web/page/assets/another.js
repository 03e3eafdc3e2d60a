// The form for a call that is not about its sender: one for a neighbour, or news of such a call or of a program's.
// It shares nothing with her own form but her name, so neither call is given the other's place.

import { continuing, hasLost, wordsOf } from "./caller.js";
import { callCard, quote } from "./cards.js";
import { asCall, asNews, dangerPart } from "./details.js";
import { find, make } from "./dom.js";
import { Form } from "./form.js";
import { fillDrafts, Stored } from "./storage.js";
import { say } from "./words.js";

/**
 * @import { Part } from "./details.js"
 * @import { Exercise } from "./exercise.js"
 * @import { OwnForm } from "./form.js"
 * @import { Call, Saved } from "./node.js"
 * @import { Letter } from "./outbox.js"
 * @import { Sheet } from "./sheet.js"
 * @import { Drafts } from "./storage.js"
 */

const mostAdded = 100;

/** @type {(call: Call | undefined, parts: Part[], rest: Pick<Letter, "exercise" | "from" | "also" | "privacy">) => Letter} news of a call, or else a new one */
function letterOf(call, parts, rest) {
  const [, typed] = rest.from;
  const { text, intent } = asCall(typed, parts);
  /** @type {Letter} */
  const anew = { type: "separate", text, intent: { ...intent, for_other: true }, ...rest };
  return call ? { ...anew, type: "reply", call: call.id, ...asNews(typed, parts), anew: continuing(anew, { id: call.id, words: wordsOf(call) }) } : anew;
}

export class Another {
  #element = find("#other", HTMLElement);
  #form = new Form(["another", "another-people", "another-position", "another-life"]);
  /** The details that she has added to each call. They go back into the form if a restored node has lost them. */
  #added = new Stored("added-details", /** @type {(Saved & {drafts: Drafts})[]} */ ([]));
  #sheet;
  #own;
  #exercise;
  #send;

  /**
   * @param {Sheet} sheet
   * @param {OwnForm} own
   * @param {Exercise} exercise
   * @param {(letter: Letter) => void} send
   */
  constructor(sheet, own, exercise, send) {
    this.#sheet = sheet;
    this.#own = own;
    this.#exercise = exercise;
    this.#send = send;
    this.#element.addEventListener("change", () => sheet.redraw());
    find("#with-me", HTMLElement).addEventListener("click", () => this.#form.place.copy(own.place));
    find("#separate", HTMLElement).addEventListener("click", () => (own.fresh.length > 0 ? this.#askWhose() : this.open()));
  }

  /** @type {(letter: Letter, saved: Saved) => void} */
  saved({ call, also }, saved) {
    if (call && also) this.#added.set([{ ...saved, drafts: also }, ...this.#added.get()].slice(0, mostAdded));
  }

  /** @type {(call: Call, life: boolean) => void} */
  sayDanger(call, life) {
    if (life && call.exercise && call.exercise !== this.#exercise.declared?.id) { // it has outlasted its exercise, so this may be real
      this.open(call);
      return this.#form.danger.put("life");
    }
    this.#send(letterOf(call, [dangerPart(life)], { exercise: call.exercise, from: [call.id, ""] }));
  }

  /** She may have begun in her own form. Left there, a neighbour's address would move her own call. */
  #askWhose() {
    const own = this.#own;
    const keep = () => {
      own.claim();
      this.open();
    };
    const move = () => {
      const [{ fresh, fields }, theirs] = [own, this.#form];
      this.open();
      if (fresh.includes(fields.text)) theirs.fields.text.add(fields.text.typed);
      if (fresh.includes(fields.people)) theirs.fields.people.put(fields.people.typed);
      if (fresh.includes(fields.position)) theirs.place.copy(own.place);
      own.privacy.boxes.forEach((box, i) => fresh.includes(box) && theirs.privacy.boxes[i]?.add(box.typed));
      if (own.freshDanger) theirs.danger.put("life");
      own.disclaim();
    };
    this.#sheet.open(() => ({
      title: say.whose.title, effect: say.whose.effect,
      subject: [make("li", "card", ...own.fresh.map(({ typed }) => quote("text", typed)), own.freshDanger && make("p", "facts", make("span", "fact life", say.page.life)))],
      choices: [{ name: "mine", label: say.whose.mine, pick: keep }, { name: "theirs", label: say.whose.theirs, pick: move }],
    }));
  }

  /**
   * @param {Call} [call] that there is news of, or none for a new call
   * @param {string} [note] that she has already written about it
   */
  open(call, note) {
    const form = this.#form;
    for (const field of [...Object.values(form.fields), form.danger, ...form.privacy.fields]) field.subject = call?.id;
    for (const { drafts } of this.#added.get().filter((added) => added.call === call?.id && hasLost(call, added.id))) fillDrafts(drafts);
    if (call?.place_hidden) form.privacy.hidePlace();
    if (note) form.fields.text.add(note);
    this.#sheet.open(() => {
      form.show(call ? say.onlyIfChanged : say.theirPositionUse, false, call);
      find("#with-me", HTMLElement).hidden = this.#own.place.typed === "";
      form.danger.element.hidden = call?.said_danger === true && !call.exercise && !form.danger.typed; // its card can lower that
      const { blank } = form;
      const disabled = !form.fits || (!call && blank);
      const realCall = call?.exercise ? undefined : call; // real need is never news of a practice call
      const exercise = call ? call.exercise : this.#exercise.declared?.id;
      const label = exercise ? say.askReal.send : call ? say.page.sendUpdate : say.askSOS.send;
      return {
        title: call ? say.newsTitle : say.askSeparate, effect: call ? say.otherNewsEffect : say.separateEffect,
        form: this.#element, subject: [call && callCard(call)],
        choices: [
          ...(exercise ? [{ name: "practice", label: say.askPractice.send, disabled, pick: () => this.#pick(call, exercise) }] : []),
          { name: "sos", label, primary: true, disabled: disabled || (!realCall && blank), pick: () => this.#pick(realCall) },
        ],
      };
    });
  }

  /** @type {(call?: Call, exercise?: string) => void} */
  #pick(call, exercise) {
    const { fields: { text: { name, typed } }, drafts: also } = this.#form;
    // In news, an empty field leaves its detail as it was.
    const parts = this.#form.parts(false).filter((part) => part.value && !(call && part.name === "name"));
    this.#send(letterOf(call, parts, { exercise, from: [name, typed], also, privacy: this.#form.privacyOf(!call) }));
    this.#added.set(this.#added.get().filter((added) => added.call !== call?.id || !hasLost(call, added.id)));
    this.#form.clear();
  }
}
