// The panel that shows one call or asks one question. Nothing is sent from a list, so a tap on the
// wrong row, or in a pocket, does nothing. It is no <dialog>, which would hide the alerts, and iOS 15 lacks.

import { button, find, patch, setText, settle } from "./dom.js";
import { showRoom } from "./form.js";
import { AnswerPrivacy } from "./privacy.js";
import { draft, saveDraft } from "./storage.js";
import { addStep } from "./views.js";

/**
 * @import { Call, Privacy } from "./node.js"
 *
 * @typedef {object} Choice
 * @property {string} name
 * @property {string} label
 * @property {boolean} [primary]
 * @property {boolean} [disabled]
 * @property {boolean} [needsNote]
 * @property {(note: string, privacy?: Privacy) => void} pick
 *
 * @typedef {object} Page
 * @property {string} title
 * @property {(HTMLElement | false | undefined)[]} subject
 * @property {HTMLElement} [form] one of those that the sheet holds, to show above the subject
 * @property {string} [effect]
 * @property {{label: string, draft: string, room: (note: string) => number, answers?: Call}} [note] offers one
 * @property {Choice[]} [choices]
 */

export class Sheet {
  #element = find("#sheet", HTMLElement);
  #note = find("#note", HTMLInputElement);
  #privacy = new AnswerPrivacy(find("#note-row", HTMLElement), () => this.redraw());
  #back = find("#back", HTMLButtonElement);
  /** @type {(() => Page) | undefined} */
  #build;
  /** @type {Page | undefined} */
  #page;
  /** @type {Element | null} */
  #opener = null;
  #closed;

  /** @param {() => void} closed */
  constructor(closed) {
    this.#closed = closed;
    this.#back.addEventListener("click", () => this.close());
    this.#element.addEventListener("click", ({ target, detail }) => {
      if (target instanceof HTMLButtonElement && detail > 0) this.#guardUnder(target.getBoundingClientRect());
    }, true);
    this.#element.addEventListener("keydown", (event) => event.key === "Escape" && this.close());
    this.#note.addEventListener("input", () => {
      if (this.#page?.note) saveDraft(this.#page.note.draft, this.#note.value);
      this.redraw();
    });
  }

  /** @param {DOMRect} tapped a button that may close the sheet. The second of two quick taps must not land on what lies under it. */
  #guardUnder(tapped) {
    for (const under of document.querySelectorAll("main button, footer button")) {
      const { left, right, top, bottom } = under.getBoundingClientRect();
      if (left < tapped.right && tapped.left < right && top < tapped.bottom && tapped.top < bottom) settle(under);
    }
  }

  get isOpen() {
    return this.#build !== undefined;
  }

  /** @param {() => Page} build is asked again at each redraw */
  open(build) {
    this.close();
    addStep(true);
    this.#build = build;
    this.#privacy.reset();
    this.#opener = document.activeElement;
    this.#element.hidden = false;
    document.body.classList.add("sheet-open");
    this.redraw();
    find("#sheet-body", HTMLElement).scrollTop = 0;
    settle(find("#choices", HTMLElement)); // against a double tap
    this.#back.focus(); // the safe answer
  }

  close() {
    if (!this.#build) return;
    this.#build = this.#page = undefined;
    // A hidden field keeps the keyboard until the next frame, and the body cannot take it.
    if (document.activeElement instanceof HTMLElement && this.#element.contains(document.activeElement)) document.activeElement.blur();
    this.#element.hidden = true;
    document.body.classList.remove("sheet-open");
    if (this.#opener instanceof HTMLElement) this.#opener.focus({ preventScroll: true });
    this.#closed();
  }

  redraw() {
    const page = (this.#page = this.#build?.());
    if (!page) return;
    setText(find("#sheet-title", HTMLElement), page.title);
    setText(find("#sheet-effect", HTMLElement), page.effect ?? "");
    patch(find("#sheet-subject", HTMLElement), page.subject);
    for (const form of this.#element.querySelectorAll(".form")) form.toggleAttribute("hidden", form !== page.form);
    find("#note-row", HTMLElement).hidden = !page.note;
    for (const name of ["placeholder", "aria-label"]) this.#note.setAttribute(name, page.note?.label ?? "");
    const note = page.note ? draft(page.note.draft) : "";
    if (this.#note.value !== note) this.#note.value = note;
    this.#privacy.show(page.note?.answers);
    const fits = !page.note || showRoom(find("#note-room", HTMLElement), page.note.room(note.trim()));
    patch(find("#choices", HTMLElement), (page.choices ?? []).map(({ name, label, primary, disabled, needsNote }) =>
      Object.assign(button(label, primary ? "primary" : "", () => this.#pick(name)), { name, disabled: disabled || !fits || (needsNote === true && note.trim() === "") })));
  }

  /** @param {string} name */
  #pick(name) {
    const page = this.#page;
    const note = this.#note.value.trim();
    this.close();
    if (page?.note) saveDraft(page.note.draft, "");
    page?.choices?.find((choice) => choice.name === name)?.pick(note, this.#privacy.toSend);
  }
}
