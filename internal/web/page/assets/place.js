// A field for a position, which knows when the position was taken and how exact it is.

import { part } from "./details.js";
import { button, find, patch, setText } from "./dom.js";
import { gridIn, learnGrid, readGrid } from "./grid.js";
import { LazyMap } from "./map/lazy.js";
import { bytes } from "./node.js";
import { besidePlace, coarseMetres, readPosition, samePlace, writePosition } from "./position.js";
import { checked, trustPlace } from "./region.js";
import { draft, saveDraft, saveDrafts, Stored } from "./storage.js";
import * as words from "./words.js";

/**
 * @import { Details, Place } from "./node.js"
 * @import { Drafts, Field } from "./storage.js"
 */

const { say } = words;
const oldPositionS = 3600;
const mostPlaceBytes = 200;
/** Half of the way round the Earth, and the widest margin that a node takes. */
const mostMetres = 20e6;
export const locateMs = 300000;

/** When her position was taken, in a browser whose drafts do not say. */
const placed = new Stored("placed", 0);
const lastFix = new Stored("fix", "");
/** Words that went as her position while it was being sought. They are of the same place, so the fix joins them. */
const awaitingFix = new Stored("awaiting-fix", "");
const nowS = () => Math.floor(Date.now() / 1000);

/** @param {string} text */
const read = (text, spanish = words.spanish) => readGrid(text.trim()) ?? readPosition(text, spanish);

const language = () => (words.spanish ? "es" : "en");

/** @param {string} text */
const placeIn = (text) => JSON.stringify(read(text).at) ?? "";

/** @param {string} text gives its words, without the signs that joined them to a position */
const trimmed = (text) => text.replace(/^[\s·,;]+|[\s·,;]+$/g, "");

/** @type {(a: string, b: string) => boolean} whether two texts differ by more than words added to one of them */
function rewritten(a, b) {
  const wordsOf = (/** @type {string} */ text) => text.toLowerCase().split(/[^\p{L}\p{N}]+/u).filter(Boolean);
  const lacks = (/** @type {string} */ one, /** @type {string} */ other) => wordsOf(other).some((word) => !wordsOf(one).includes(word));
  return lacks(a, b) && lacks(b, a);
}

/**
 * A field's drafts are named by these. The draft "words" has those that stood beside its pin when that was put there, or last sent.
 * "amended" says that she has typed beside a pin since it was put in doubt.
 */
const suffixes = ["", " taken", " within", " of", " doubt", " language", " sent", " words", " amended"];

export class PlaceField {
  /** @type {string | undefined} the last fix when Locate me was pressed, until that has answered */
  #sought;
  /** Why Locate me found nothing. */
  #failure = "";
  /** @type {{at: Place, metres: number} | undefined} a fix that was not allowed to replace what the field holds */
  #offered;
  /** The position is for a call that is open. */
  #calling = false;
  #field;
  #note;
  #choices;
  #map;

  /** @param {Field} field has elements for its note, its choices and perhaps a map, whose ids begin with its own */
  constructor(field) {
    this.#field = field;
    this.#note = find(`#${field.element.id}-note`, HTMLElement);
    this.#choices = find(`#${field.element.id}-choices`, HTMLElement);
    field.element.addEventListener("input", () => this.#edit(field.element.value));
    const picker = document.getElementById(`${field.element.id}-picker`);
    this.#map = picker && new LazyMap(find(".map", HTMLElement, picker), (tap) => this.pick(tap));
    picker?.addEventListener("toggle", () => this.#showOnMap().then(() => picker.scrollIntoView({ block: "nearest" })));
  }

  /** @param {{at: Place, metres: number}} tap on a map */
  pick({ at, metres }) {
    trustPlace(at);
    this.put(this.#withWords(at, metres), metres);
  }

  async #showOnMap() {
    (await this.#map?.chart())?.show(this.at ? [{ kind: "chosen", places: [this.at] }] : []);
  }

  async #learnGrid() {
    const { typed } = this;
    if ((await learnGrid(typed)) && typed === this.typed) this.#edit(this.#field.element.value);
  }

  /**
   * The time and the margin stay for as long as her typing gives no other place. So does a doubt of a pin that she has sent.
   * @param {string} text
   */
  #edit(text) {
    const [place, { name }] = [placeIn(text), this.#field];
    const doubted = place !== "" && place === draft(`${name} sent`) && this.#doubted(this.#calling);
    [this.#failure, this.#offered] = ["", undefined];
    if (text.trim() === "" || (place && place !== draft(`${name} of`))) this.put(text);
    else this.#field.put(text, { [`${name} doubt`]: doubted ? draft(`${name} doubt`) : "", [`${name} amended`]: doubted ? "1" : "", [`${name} language`]: language() });
  }

  /**
   * @param {string} text
   * @param {number} [metres] how far off it may be
   */
  put(text, metres, takenS = nowS()) {
    const { name } = this.#field;
    [this.#failure, this.#offered] = ["", undefined];
    this.#field.put(text, {
      [`${name} taken`]: text && `${takenS}`, [`${name} within`]: `${metres ?? ""}`, [`${name} of`]: placeIn(text), [`${name} doubt`]: "", [`${name} language`]: text && language(),
      [`${name} words`]: "", [`${name} amended`]: "",
    });
    saveDraft(`${name} words`, this.#words);
  }

  /** @param {PlaceField} other gives its position with its age, its margin and any doubt */
  copy(other) {
    const { name } = this.#field;
    [this.#failure, this.#offered] = ["", undefined];
    this.#field.put(other.typed, { ...Object.fromEntries(suffixes.map((suffix) => [name + suffix, draft(other.#field.name + suffix)])), [`${name} taken`]: `${other.takenS ?? ""}` });
  }

  get typed() {
    return this.#field.typed;
  }

  /** A text keeps the language in which it was written. */
  get #spanish() {
    return (draft(`${this.#field.name} language`) || language()) === "es";
  }

  /** Words that she adds to a position which she has sent do not put it in question. */
  get #reading() {
    const [reading, sent] = [read(this.typed, this.#spanish), draft(`${this.#field.name} sent`)];
    const at = sent ? reading.choices.find((choice) => samePlace(choice, JSON.parse(sent))) : undefined;
    const alone = reading.choices.every(({ lat, lon }) => Math.abs(lat) === Math.abs(at?.lat ?? NaN) && Math.abs(lon) === Math.abs(at?.lon ?? NaN));
    return checked(at && alone ? { at, metres: reading.metres, choices: [] } : reading);
  }

  /** @param {string} place is written out among the field's words, if it has any */
  #beside(place) {
    const { typed } = this;
    const grid = readGrid(typed) && gridIn(typed);
    return !grid ? besidePlace(typed, place, this.#spanish) : grid === typed ? "" : typed.replace(grid, place);
  }

  /** Those that stand beside its pin, if it has one. */
  get #words() {
    return this.#reading.at ? trimmed(this.#beside("")) : "";
  }

  get #pinSent() {
    const { at } = this.#reading;
    return at !== undefined && draft(`${this.#field.name} sent`) === JSON.stringify(at);
  }

  /** She has written another place beside a pin that she has sent, so the pin may be of the one that she has left. */
  get #pinLeft() {
    return this.#amended || (this.#pinSent && rewritten(draft(`${this.#field.name} words`), this.#words));
  }

  /** She has written new words beside a pin that is in doubt. They are current, and it need not be. */
  get #amended() {
    const { name } = this.#field;
    return draft(`${name} amended`) !== "" && this.#pinSent && ![draft(`${name} words`), ""].includes(this.#words);
  }

  /**
   * Writes out a new pin with those of the field's words that may be of the same place.
   * @param {Place} at
   * @param {number} metres how far off it may be
   * @param {boolean} found the phone is there now, so it is no correction of the phone's last
   */
  #withWords(at, metres, found = false) {
    const [{ typed }, { name }, reading, place] = [this, this.#field, this.#reading, words.place(at)];
    if (reading.deadLink) return place;
    if (reading.at) {
      const far = words.toward(reading.at, at).metres > metres + (this.#margin ?? 0) + coarseMetres;
      const moved = far && (this.#pinSent || (found && this.isFix)) && this.#words === draft(`${name} words`);
      return (!moved && this.#beside(place)) || place;
    }
    const sent = draft(`${name} doubt`) !== "";
    if (reading.choices.length > 0) return (!sent && this.#beside(place)) || place;
    if (this.inDoubt(this.#calling) || !/\p{L}/u.test(typed)) return place;
    return `${place} · ${sent ? say.givenEarlier(typed) : typed}`; // nothing shows whether she is still at an address that she has sent
  }

  /**
   * Keeps the phone's own fix current while its owner is on the move. Words beside it may be of the place that she has left.
   * @param {{at: Place, metres: number}} fix
   * @param {boolean} shared she has chosen to share it, so it fills a field that is empty and not in use
   */
  renew({ at, metres }, shared) {
    const fills = shared && this.typed === "" && document.activeElement !== this.#field.element;
    if (!fills && (!this.isFix || !this.at)) return;
    if (this.#asWords === "" && metres <= coarseMetres) {
      lastFix.set(words.place(at));
      this.put(lastFix.get(), metres);
    } else if (this.at && words.toward(this.at, at).metres > Math.max(metres, coarseMetres)) this.mayBeLeft();
  }

  /** How far off the phone's own fix may be, if the field holds that. */
  get metres() {
    return this.isFix ? this.#details.within_m : undefined;
  }

  get takenS() {
    return this.#details.at_s;
  }

  get at() {
    return this.#pinLeft ? undefined : this.#reading.at;
  }

  /** What the field says that a position cannot. */
  get #asWords() {
    const { at, typed } = this;
    return at ? this.#beside(writePosition(at, this.#spanish)) : this.#words || typed;
  }

  /** How far off its pin may be. */
  get #margin() {
    return Math.min(this.#reading.metres ?? Number(draft(`${this.#field.name} within`)), mostMetres) || undefined;
  }

  /** @returns {Details} */
  get #details() {
    const [{ at }, taken] = [this, Number(draft(`${this.#field.name} taken`)) || undefined];
    return at ? { at, at_s: taken ?? (Math.floor(placed.get()) || undefined), within_m: this.#margin } : {};
  }

  /**
   * A position in doubt goes with a new call only as words that say so, and not with news at all.
   * @param {boolean} calling
   */
  parts(calling) {
    const [details, text] = [this.#details, this.#asWords.replace(/\s+/g, " ")];
    if (this.inDoubt(calling)) return calling ? [] : [part("position", {}, say.earlierInWords(details.at && !text ? words.place(details.at) : text))];
    const long = bytes(text) > mostPlaceBytes;
    const place = long ? `${[...text].slice(0, mostPlaceBytes / 4 - 1).join("")}…` : text || undefined;
    return [part("position", { ...details, place }, long && say.positionInWords(text))];
  }

  /** She has said something since she gave the position, which may have been that she left it. */
  mayBeLeft() {
    saveDrafts(this.doubted(this.drafts));
  }

  /** @type {(drafts: Drafts) => Drafts} the change that puts their position in doubt */
  doubted(drafts) {
    const name = `${this.#field.name} doubt`;
    return { [name]: drafts[name] === "now" ? "now" : "1", [`${this.#field.name} amended`]: "" };
  }

  /**
   * The draft "doubt" has the time from which a position that was sent is unfit for a new call, or "now" if it is for news too.
   * @param {boolean} calling
   */
  #doubted(calling) {
    const doubt = this.typed && draft(`${this.#field.name} doubt`);
    return doubt === "now" || (!calling && doubt !== "" && Number(doubt) <= nowS());
  }

  /** @param {boolean} calling */
  inDoubt(calling) {
    return this.#doubted(calling) && !this.#amended;
  }

  /** @param {boolean} calling it went with news */
  sent(calling) {
    if (this.#pinLeft) this.put(this.#words);
    saveDraft(`${this.#field.name} words`, this.#words);
    const [{ at }, name] = [this, `${this.#field.name} doubt`];
    saveDraft(`${this.#field.name} sent`, JSON.stringify(at) ?? "");
    if (this.locating && !at && !draft(name)) awaitingFix.set(this.typed);
    if (this.inDoubt(calling)) saveDraft(name, "now");
    else if (at) trustPlace(at);
    else if (!draft(name)) saveDraft(name, `${nowS() + oldPositionS}`); // words carry no time for crews to judge by
  }

  /** @returns {Drafts} */
  get drafts() {
    return Object.fromEntries(suffixes.map((suffix) => this.#field.name + suffix).map((name) => [name, draft(name)]));
  }

  /** When the position was taken, if that was long ago. */
  get oldS() {
    const { at_s } = this.#details;
    return at_s && nowS() - at_s > oldPositionS ? at_s : undefined;
  }

  get oldTime() {
    return this.oldS ? words.time(this.oldS) : undefined;
  }

  /** Whether the field holds what the phone itself found. */
  get isFix() {
    return this.typed !== "" && this.typed === lastFix.get();
  }

  /** @param {string} known the last fix when a search began, which another tab's may since have made needless */
  #foundSince(known) {
    return this.isFix && this.typed !== known;
  }

  get locating() {
    return this.#sought !== undefined && !this.#foundSince(this.#sought);
  }

  /** @param {Place} at is her answer to which place she means */
  #choose(at) {
    const place = words.place(at);
    trustPlace(at);
    this.put(this.#beside(place) || place, this.#reading.metres);
  }

  /** What the page makes of the field's text. */
  get #understood() {
    const [{ at, choices, far, deadLink }, { within_m }, oldTime] = [this.#reading, this.#details, this.oldTime];
    if (choices.length > 0) return far ? say.farPlace : say.whichPlace;
    if (deadLink) return say.deadLink;
    if (this.#pinLeft) return say.pinLeft;
    if (!at) return this.typed && say.positionAsWords;
    const pin = oldTime ? say.positionIsOld(oldTime) : within_m && this.isFix ? say.located(within_m) : say.readAs(words.place(at) + words.margin(within_m));
    return this.#words ? `${pin} ${say.withWords(this.#words)}` : pin; // a narrow field hides them
  }

  /**
   * @param {string} blank what to say while the field is empty
   * @param {boolean} calling
   */
  show(blank, calling) {
    this.#calling = calling;
    void this.#learnGrid();
    void this.#showOnMap();
    const doubt = this.inDoubt(calling);
    const [{ metres, choices, deadLink }, offered, oldTime] = [this.#reading, this.#offered, this.oldTime];
    const note = [this.#failure, doubt ? say.positionInDoubt : this.#understood].filter(Boolean).join(" ") || blank;
    setText(this.#note, this.locating ? (calling ? say.locatingInCall : say.locating) : offered ? say.locatedElsewhere(offered.metres) : note);
    this.#note.classList.toggle("warn", Boolean(doubt || this.#pinLeft || choices.length > 0 || deadLink || offered || oldTime || this.#failure));
    patch(this.#choices, [
      ...choices.map((at) => button(words.place(at) + words.margin(metres), "", () => this.#choose(at))),
      offered && button(words.place(offered.at), "fix", () => this.put(this.#withWords(offered.at, offered.metres, true), this.#offered?.metres)),
      (doubt || this.#pinLeft || oldTime !== undefined) && button(say.stillThere, "still", () => this.put(this.typed, this.#margin)),
    ]);
  }

  /**
   * A fix replaces what the field holds only if it is a fine one, and she has not written there since she asked for it.
   * @param {string} before what it held then
   * @param {(outcome: "taken" | "offered" | "failed") => void} done
   */
  locate(before, done) {
    const known = lastFix.get();
    this.#sought = known;
    // A hidden page gets no position, and with no internet a first fix outlasts a screen's timeout.
    const lit = navigator.wakeLock?.request("screen").catch(() => undefined);
    const end = () => {
      this.#sought = undefined;
      void lit?.then((lock) => lock?.release());
    };
    navigator.geolocation.getCurrentPosition(({ coords }) => {
      const sent = awaitingFix.get();
      awaitingFix.set("");
      end();
      if (this.#foundSince(known)) return done("taken");
      const fix = { at: { lat: coords.latitude, lon: coords.longitude }, metres: Math.ceil(coords.accuracy) };
      trustPlace(fix.at);
      const taken = this.typed === "" || (this.typed === before && fix.metres <= coarseMetres);
      const beside = taken && this.typed === sent && !this.inDoubt(false) && this.#reading.choices.length === 0 && sent;
      lastFix.set(beside ? `${words.place(fix.at)} · ${beside}` : this.#withWords(fix.at, fix.metres, true));
      if (taken) this.put(lastFix.get(), fix.metres);
      else [this.#failure, this.#offered] = ["", fix];
      done(taken ? "taken" : "offered");
    }, (error) => {
      end();
      if (this.#foundSince(known)) return done("taken");
      this.#offered = undefined;
      awaitingFix.set("");
      this.#failure = error.code === error.PERMISSION_DENIED ? say.locateDenied : say.locateFailed;
      done("failed");
    }, { enableHighAccuracy: true, timeout: locateMs });
  }
}
