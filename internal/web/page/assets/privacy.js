// The part of a call's form that says who will read what, and has the boxes that only the county reads.

import { button, find, isolated, lines, make, setText } from "./dom.js";
import { Field, saveDrafts, Stored } from "./storage.js";
import { say } from "./words.js";

/**
 * @import { Board, Call, Privacy as Sent } from "./node.js"
 * @import { Drafts } from "./storage.js"
 */

/** The offices to which the node last said that it would seal a call. */
const offices = new Stored("sealed-for", /** @type {string[]} */ ([]));
/** Their keys. A message takes them along, since the node may have been wiped by the time that it is delivered. */
export const officeKeys = new Stored("seal-to", "");
const sealedLine = /^\[sealed\]$/gm;

export const isSealing = () => offices.get().length > 0;

/** @param {Board} board */
export function noteSealing({ sealed_for = [], seal_to = "" }) {
  if (seal_to !== officeKeys.get()) officeKeys.set(seal_to);
  if (JSON.stringify(sealed_for) !== JSON.stringify(offices.get())) offices.set(sealed_for);
}

/** @param {Board} board gets the reader's words for what cannot be read */
export function translateSealed({ calls, my_calls, shown }) {
  for (const call of [...calls, ...my_calls, ...shown].flatMap((main) => [main, ...(main.duplicates ?? [])])) {
    for (const answer of [...call.replies.filter(({ by_caller }) => !by_caller), call.job, call.my_word]) if (answer?.text) answer.text = answer.text.replace(sealedLine, say.seal.answer);
    for (const post of [call, ...call.updates, ...call.replies, ...(call.note ? [call.note] : [])]) post.text = post.text.replace(sealedLine, say.seal.words);
  }
}

/**
 * @template {HTMLElement} E
 * @param {string} id
 * @param {E} element
 */
const named = (id, element) => Object.assign(element, { id });

/** Says who will read a helper's words on a call that has sealed details. One tap makes them public. */
export class AnswerPrivacy {
  #whoReads = make("span", "");
  #toggle;
  #line;
  #open = false;
  #seals = false;

  /**
   * @param {HTMLElement} row has the box for the words
   * @param {() => void} redraw
   */
  constructor(row, redraw) {
    this.#toggle = named("note-words", button("", "link", () => {
      this.#open = !this.#open;
      redraw();
    }));
    row.append((this.#line = make("p", "hint who-reads", this.#whoReads, this.#toggle)));
  }

  reset() {
    this.#open = false;
  }

  /** @returns {Sent | undefined} the readers that it has shown, so that the node does not decide otherwise */
  get toSend() {
    return this.#line.hidden ? undefined : { words: this.#seals ? "sealed" : "open" };
  }

  /** @param {Call} [call] that the words answer */
  show(call) {
    this.#seals = call?.seals_answers === true && !this.#open;
    this.#line.hidden = !call?.seals_answers && ![call, ...(call?.duplicates ?? [])].some((one) => one?.sealed);
    this.#toggle.hidden = !call?.seals_answers;
    setText(this.#whoReads, this.#seals ? say.seal.answerSealed : say.seal.answerOpen);
    setText(this.#toggle, this.#open ? say.seal.sealAnswer : say.seal.openWords);
  }
}

export class Privacy {
  #whoReads = make("span", "");
  #aboutBoxes = make("p", "hint");
  #aboutPlace = make("p", "hint");
  #labels = { phone: make("label", ""), private: make("label", "") };
  #wordsOpen = true;
  #nearText;
  #boxes;
  #fields;

  /**
   * @param {HTMLElement} text the form's box for her words
   * @param {HTMLElement} last the end of its position
   */
  constructor(text, last) {
    const { id } = text;
    const words = named(`${id}-words`, button("", "link", () => this.#fields.words.put(this.#wordsOpen ? "sealed" : "open")));
    const hide = named(`${id}-hide`, button("", "wide tick", () => this.#fields.hide.put(this.#fields.hide.typed ? "" : "yes")));
    // Their lengths leave room for three bytes a letter.
    const phone = Object.assign(named(`${id}-phone`, make("input", "")), { type: "tel", maxLength: 26, autocomplete: "off" });
    const box = Object.assign(named(`${id}-private`, make("textarea", "")), { dir: "auto", rows: 2, maxLength: 300 });
    [this.#labels.phone.htmlFor, this.#labels.private.htmlFor] = [phone.id, box.id];
    this.#nearText = make("p", "hint who-reads", this.#whoReads, words);
    this.#boxes = make("div", "private", hide, this.#aboutPlace, this.#labels.phone, phone, this.#labels.private, box, this.#aboutBoxes);
    this.#nearText.hidden = this.#boxes.hidden = true;
    find(`#${text.getAttribute("aria-describedby")}`, HTMLElement).after(this.#nearText);
    last.after(this.#boxes);
    this.#fields = { words: new Field(words.id), hide: new Field(hide.id), phone: new Field(phone.id), private: new Field(box.id) };
  }

  get fields() {
    return Object.values(this.#fields);
  }

  /** The two boxes, which are emptied once they are sent. */
  get boxes() {
    return [this.#fields.phone, this.#fields.private];
  }

  get typed() {
    return lines(...this.boxes.map(({ typed }) => typed));
  }

  /** @returns {Drafts} */
  get drafts() {
    return Object.fromEntries(this.fields.map(({ name, typed }) => [name, typed]));
  }

  get hidesPlace() {
    return isSealing() ? this.#fields.hide.typed !== "" : undefined;
  }

  /**
   * It names who reads her words as the form has shown it, so the node does not decide otherwise.
   * @param {string | false} [more] for the private box
   * @returns {Sent | undefined}
   */
  toSend(more) {
    if (!isSealing() && !this.typed) return undefined;
    const { phone, private: box } = this.#fields;
    return { phone: phone.typed || undefined, private: lines(box.typed, more) || undefined, words: this.#wordsOpen ? "open" : "sealed" };
  }

  /** Words that were typed as sealed stay so, when one tap both changes the danger and sends them. */
  keepSealed() {
    if (!this.#wordsOpen) this.#fields.words.put("sealed");
  }

  hidePlace() {
    this.#fields.hide.put("yes");
  }

  sent() {
    saveDrafts(Object.fromEntries(this.boxes.map(({ name }) => [name, ""])));
  }

  /** Who will read what, for the question before a call. */
  get summary() {
    if (!isSealing()) return undefined;
    const county = offices.get().map(isolated).join(", ");
    return lines(this.#wordsOpen ? say.seal.wordsOpen : say.seal.wordsSealed(county), this.hidesPlace && say.seal.placeHidden, say.seal.boxes(county));
  }

  /** @param {boolean} needsNeighbours a life is in danger, or only her words say where she is */
  show(needsNeighbours) {
    const [sealing, { seal }, { words, hide }, county] = [isSealing(), say, this.#fields, offices.get().map(isolated).join(", ")];
    this.#wordsOpen = !sealing || (words.typed ? words.typed === "open" : needsNeighbours);
    this.#nearText.hidden = !sealing && words.element.closest("#details") !== null; // which says so at its head
    this.#boxes.hidden = !sealing && !this.typed;
    words.element.hidden = hide.element.hidden = this.#aboutPlace.hidden = !sealing;
    setText(this.#whoReads, !sealing ? seal.allOpen : this.#wordsOpen ? seal.wordsOpen : seal.wordsSealed(county));
    setText(words.element, this.#wordsOpen ? seal.sealWords : seal.openWords);
    setText(hide.element, seal.hidePlace);
    hide.element.setAttribute("aria-pressed", String(this.hidesPlace === true));
    setText(this.#aboutPlace, this.hidesPlace ? seal.placeHidden : seal.placeOpen);
    setText(this.#labels.phone, seal.phone);
    setText(this.#labels.private, seal.private);
    setText(this.#aboutBoxes, sealing ? seal.boxes(county) : seal.allOpen);
    this.#aboutBoxes.classList.toggle("warn", !sealing);
    for (const box of this.boxes) box.show();
  }
}
