// The forms of a call. Her own name and position also serve answers, status messages and distances.

import { asCall, dangerPart, part } from "./details.js";
import { find, lines, setText } from "./dom.js";
import { room } from "./node.js";
import { PlaceField } from "./place.js";
import { isSealing, Privacy } from "./privacy.js";
import { draft, Field, saveDraft, saveDrafts, Stored } from "./storage.js";
import { say } from "./words.js";

/**
 * @import { Part } from "./details.js"
 * @import { Call } from "./node.js"
 * @import { Drafts } from "./storage.js"
 */

const warnBytes = 200;
export const mostNameLetters = 40;

/**
 * Says how much room is left once there is little, and reports whether the text fits.
 * @param {HTMLElement} counter
 * @param {number} left bytes
 */
export function showRoom(counter, left) {
  setText(counter, left < 0 ? say.tooLong(-left) : left < warnBytes ? say.roomLeft(left) : "");
  counter.classList.toggle("over", left < 0);
  return left >= 0;
}

/** What is happening, to how many people, and where. */
export class Form {
  #name = () => draft("name").trim();

  /** @param {[text: string, people: string, position: string, danger: string]} ids of its fields */
  constructor([text, people, position, danger]) {
    this.fields = { text: new Field(text), people: new Field(people), position: new Field(position) };
    this.place = new PlaceField(this.fields.position);
    this.danger = new Field(danger);
    this.danger.element.addEventListener("click", () => this.danger.put(this.danger.typed ? "" : "life"));
    this.privacy = new Privacy(this.fields.text.element, document.getElementById(`${position}-picker`) ?? find(`#${position}-choices`, HTMLElement));
  }

  /** Whatever of her name is too long for its field. It is sealed as that is. */
  get #longName() {
    return this.name !== undefined && this.name !== this.#name() && say.nameInWords(this.#name());
  }

  /** @param {boolean} [named] the letter has her name */
  privacyOf(named = true) {
    return this.privacy.toSend(named && isSealing() && this.#longName);
  }

  get people() {
    return /^\d{1,4}$/.test(this.fields.people.typed) ? Number(this.fields.people.typed) || undefined : undefined;
  }

  /** The sender's, in either form. */
  get name() {
    const letters = [...this.#name()];
    return (letters.length > mostNameLetters ? [...letters.slice(0, mostNameLetters - 1), "…"] : letters).join("") || undefined;
  }

  /**
   * A field that cannot be read as a number, or is too long, never stops an SOS: it goes along as words.
   * @param {boolean} calling the parts are for news, and not for a new call
   * @returns {Part[]}
   */
  parts(calling) {
    const { people, name, fields: { people: { typed } } } = this;
    return [
      part("people", { people }, !people && typed && say.peopleInWords(typed)),
      ...this.placeParts(calling),
      ...(name ? [part("name", { name }, !isSealing() && this.#longName)] : []),
      dangerPart(this.danger.typed !== ""),
    ];
  }

  /** @param {boolean} calling */
  placeParts(calling) {
    const hide_place = this.privacy.hidesPlace;
    return this.place.parts(calling).map((p) => (p.value ? { ...p, value: p.value + (hide_place ? " hidden" : ""), details: { ...p.details, hide_place } } : p));
  }

  get #room() {
    const { text, intent } = asCall(this.fields.text.typed, this.parts(false));
    return room(lines(text, this.privacy.typed), { ...intent, ...asCall("", this.parts(true)).intent });
  }

  get fits() {
    return this.#room >= 0;
  }

  /** @returns {Drafts} all that is kept of the people, the danger and the position */
  get drafts() {
    return { [this.fields.people.name]: this.fields.people.typed, [this.danger.name]: this.danger.typed, ...this.place.drafts, ...this.privacy.drafts };
  }

  get blank() {
    return this.fields.text.typed === "" && this.place.typed === "" && this.privacy.typed === "";
  }

  clear() {
    saveDrafts(Object.fromEntries([this.fields.text.name, ...Object.keys(this.drafts)].map((name) => [name, ""])));
  }

  /**
   * @param {string} positionHint
   * @param {Call} [call] that the form adds to, and does not hold the details of
   */
  show(positionHint, calling = false, call = undefined) {
    const placed = this.place.parts(calling).some(({ details }) => details.at || details.place) || Boolean(call?.at || call?.place);
    this.privacy.show(this.danger.typed !== "" || call?.said_danger === true || !placed);
    const { text, people } = this.fields;
    for (const field of Object.values(this.fields)) field.show();
    this.place.show(positionHint, calling);
    this.danger.element.setAttribute("aria-pressed", String(this.danger.typed !== ""));
    showRoom(find(`#${text.element.getAttribute("aria-describedby")}`, HTMLElement), this.#room);
    setText(find(`#${people.element.id}-note`, HTMLElement), !this.people && people.typed ? say.notANumber : "");
  }
}

/** Her own form. */
export class OwnForm extends Form {
  #nameField = new Field("name");
  /** What it held when she last sent it, or said that it was about her. */
  #hers = new Stored("hers", this.#held);
  /** The fields that she has set since then, if only to what they held. */
  #setAnew = new Stored("set-anew", /** @type {string[]} */ ([]));

  constructor() {
    super(["sos-text", "people", "position", "life"]);
    this.#hers.set(this.#hers.get());
    for (const [field, type] of /** @type {const} */ ([[this.fields.people, "input"], [this.danger, "click"]])) {
      field.element.addEventListener(type, () => {
        this.#setAnew.set([...new Set([...this.#setAnew.get(), field.name])]);
        saveDraft(`practice ${field.name}`, "");
      }, true);
    }
    find("#moved", HTMLElement).addEventListener("click", () => {
      this.place.put("");
      this.fields.position.element.focus();
    });
  }

  /** @returns {Drafts} */
  get #held() {
    return { ...this.drafts, name: this.#nameField.typed, [this.fields.text.name]: this.fields.text.typed };
  }

  /** @param {Field} field */
  #isNew({ name, typed }) {
    return typed !== this.#hers.get()[name]?.trim() || this.#setAnew.get().includes(name);
  }

  /** The fields that she has filled since then, and which may be about someone else. */
  get fresh() {
    return [...Object.values(this.fields), ...this.privacy.boxes].filter((field) => field.typed !== "" && this.#isNew(field) && !(field === this.fields.position && this.place.isFix));
  }

  /** Whether she has said since then that a life is in danger. */
  get freshDanger() {
    return this.danger.typed !== "" && this.#isNew(this.danger);
  }

  /** Whether she has taken that back since then. */
  get lowered() {
    return this.danger.typed === "" && Boolean(this.#hers.get().life);
  }

  /** Her next call is another matter than the one that she has ended, or said is out of danger. */
  forgetDanger() {
    this.#hers.edit((hers) => (hers.life = ""));
    this.danger.put("", { [`practice ${this.danger.name}`]: "" });
  }

  /** The name that it held then, if the present one is not just a longer or shorter form of that. */
  get formerName() {
    const [former = "", now] = [this.#hers.get().name, this.#nameField.typed];
    /** @type {(a: string, b: string) => boolean} */
    const within = (a, b) => a === "" || a.toLowerCase().split(/\s+/).every((word) => b.toLowerCase().split(/\s+/).includes(word));
    return within(former, now) || within(now, former) ? undefined : former;
  }

  /** Whether it has a name, and had none then. */
  get newlyNamed() {
    return !this.#hers.get().name && this.#nameField.typed !== "";
  }

  /** The parts for the call of a second person, who is at the same place but has only what was typed since. */
  get othersParts() {
    const fields = { name: this.#nameField, people: this.fields.people, danger: this.danger };
    return this.parts(false).filter(({ name }) => name === "position" || this.#isNew(fields[name]));
  }

  claim() {
    this.#hers.set({ ...this.#held, name: this.#hers.get().name ?? "" });
    this.#setAnew.set([]);
  }

  /** A position that the phone has found is hers, whatever she types over it later. */
  claimFix() {
    if (this.place.isFix) this.#hers.edit((hers) => Object.assign(hers, this.place.drafts));
  }

  /** The doubt is also kept with the position that `disclaim` would bring back. */
  mayHaveMoved() {
    this.place.mayBeLeft();
    this.#hers.edit((hers) => Object.assign(hers, this.place.doubted(hers)));
  }

  /** Goes back to what is known to be about her. A position that the phone found is hers too. */
  disclaim(nameToo = false) {
    saveDrafts({ ...this.#hers.get(), ...(this.place.isFix && this.place.drafts), ...(!nameToo && { name: this.#nameField.typed }) });
    this.#setAnew.set([]);
  }

  /**
   * Empties the text. The rest is still true.
   * @param {boolean} calling it went as news
   * @param {boolean} practice
   */
  sent(calling, practice) {
    this.place.sent(calling);
    if (practice && !this.place.isFix) this.place.mayBeLeft();
    for (const { name, typed } of this.#madeUp) saveDraft(`practice ${name}`, practice ? typed : "");
    this.privacy.sent();
    this.fields.text.put("");
    this.#hers.set(this.#held);
    this.#setAnew.set([]);
  }

  get #madeUp() {
    return [this.fields.people, this.danger];
  }

  /** What she made up for an exercise must not go with a real SOS. */
  endPractice() {
    for (const { name, typed } of this.#madeUp) {
      const madeUp = draft(`practice ${name}`);
      if (!madeUp) continue;
      saveDrafts({ [`practice ${name}`]: "", [name]: typed === madeUp ? "" : typed });
      this.#hers.edit((hers) => (hers[name] = ""));
    }
  }

  /**
   * @param {boolean} calling
   * @param {Part[]} unsent what her open call lacks
   */
  showFor(calling, unsent) {
    const moved = calling && unsent.some(({ name }) => name === "position");
    this.show(moved ? say.movedUnsent : say.positionUse, calling);
    this.#nameField.show();
    setText(find("#details > .hint", HTMLElement), isSealing() ? say.seal.optional : say.page.optional);
    const { at, oldTime } = this.place;
    const position = this.place.inDoubt(calling) ? say.earlierPosition : oldTime ? say.oldPosition(oldTime) : at ? say.position : say.placeInWords;
    const names = {
      position: this.place.typed ? position : say.yourMove, people: this.people ? say.people(this.people) : say.peopleCount,
      name: say.name, danger: this.danger.typed ? say.lifeInDanger : say.lessDanger,
    };
    const parts = calling ? unsent : this.parts(false).filter(({ value }) => value);
    const list = [this.fields.text.typed && say.yourText, this.privacy.typed && say.seal.details, ...parts.map(({ name }) => names[name])].filter(Boolean).join(", ");
    const summary = find("#sos-summary", HTMLElement);
    setText(summary, calling ? (list ? say.unsent(list) : say.nothingNew) : list ? say.withDetails(list) : say.noDetails);
    summary.classList.toggle("warn", calling && list !== "");
    find("#life-unsent", HTMLElement).hidden = !parts.some(({ details }) => details.danger);
    find("#moved", HTMLElement).hidden = this.place.typed === "";
  }
}
