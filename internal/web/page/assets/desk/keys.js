// The keyboard. A key presses the button that names it, and none of those sends anything by itself.

import { find } from "../dom.js";

/**
 * @import { Chosen } from "./call.js"
 * @import { List } from "./list.js"
 */

/** @type {Record<string, string>} the buttons that are not this screen's own */
const others = { K: "#alerts .ok", S: "#alerts li:first-child .see", ESCAPE: "#back" };

/** The keys of the chosen call's buttons. */
const acts = /^[adnjcr]$/i;

/** After such a pause, a list takes the next letter as the first of another option. */
const wordPauseMs = 1000;

/**
 * Words that are typed into no field would be so many shortcuts. So from the first key that means nothing,
 * none counts until she shows that she has looked up.
 * @returns {() => void} says that such a key has come
 */
function guardAgainstTyping() {
  const warning = find("#typing", HTMLElement);
  const options = find("#options", HTMLSelectElement);
  let [sought, soughtMs] = ["", 0];
  const stray = () => void (warning.hidden = false);
  addEventListener("pointerdown", () => (warning.hidden = true), true);
  options.addEventListener("focus", () => (sought = ""));
  addEventListener("keydown", (event) => {
    const { key, target, ctrlKey, metaKey, altKey } = event;
    if (ctrlKey || metaKey || altKey || (target instanceof Element && target.matches("input, textarea"))) return;
    if (/^(Escape|Tab|Arrow.*|\/)$/.test(key)) [warning.hidden, sought] = [true, ""];
    if (target === options && key.length === 1) { // a list goes to the option that begins with what is typed
      [sought, soughtMs] = [event.timeStamp - soughtMs > wordPauseMs ? "" : sought, event.timeStamp];
      const begins = (/** @type {string} */ start) => [...options.options].some(({ text }) => text.toLowerCase().startsWith(start.toLowerCase()));
      if (!begins((sought += key)) && !(sought === key.repeat(sought.length) && begins(key))) stray();
    }
    if (warning.hidden || (key.length > 1 && key !== "Enter")) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  }, true);
  return stray;
}

/**
 * "Can you hear me?", typed into no field, is C, a reason and Enter. So where the key and the words could be one
 * sentence, Enter sends nothing. A small letter and then a capital could not.
 * @returns {(key: string) => void} says that a key has opened a dialog
 */
function guardAgainstSentences() {
  const [note, warning] = [find("#note", HTMLInputElement), find("#run-on", HTMLElement)];
  let opener = "";
  const forget = () => ([opener, warning.hidden] = ["", true]);
  addEventListener("pointerdown", () => (opener = ""), true);
  note.addEventListener("focus", () => (warning.hidden = true));
  addEventListener("keydown", (event) => {
    if (/^(Escape|Tab)$/.test(event.key)) forget();
    const runsOn = opener !== "" && note.value !== "" && (/\p{Lu}/u.test(opener) || /^[\p{Ll}\s']/u.test(note.value));
    if (event.key !== "Enter" || event.ctrlKey || event.target !== note || !runsOn) return;
    warning.hidden = false;
    event.preventDefault();
    event.stopImmediatePropagation();
  }, true);
  return (key) => void (opener = key);
}

/** @type {(list: List, chosen: Chosen, missed: () => void) => void} */
export function listenToKeys(list, chosen, missed) {
  const [stray, opened] = [guardAgainstTyping(), guardAgainstSentences()];
  addEventListener("keydown", (event) => {
    const { key, target, ctrlKey, metaKey, altKey } = event;
    const inDialog = document.body.matches(".sheet-open");
    if (ctrlKey || metaKey || altKey || (target instanceof Element && target.matches("input, textarea, select"))) return;
    const selector = others[key.toUpperCase()] ?? (inDialog ? "" : `[aria-keyshortcuts="${CSS.escape(key)}" i]`);
    const pressed = selector ? document.querySelector(selector) : null;
    const forTheCall = pressed ? pressed.matches("#acts *") : !inDialog && acts.test(key);
    if (chosen.awaited && /^\p{L}$/u.test(key)) return; // it is meant for the dialog that is to open
    if (forTheCall) opened(key);
    if (forTheCall && chosen.reading) chosen.pressOnceRead(selector);
    else if (pressed?.matches("#alerts [data-settling]")) { // it was meant for the alert that was there before
      if (pressed.matches(".see") && !event.repeat) missed();
    } else if (pressed instanceof HTMLElement) pressed.click();
    else if (inDialog) return;
    else if (key === "/") find("#find", HTMLInputElement).select();
    else if (key === "ArrowUp" || key === "ArrowDown") list.step(key === "ArrowUp" ? -1 : 1);
    else if (/^\S$/u.test(key) && !others[key.toUpperCase()]) stray();
    else return;
    event.preventDefault();
  });
}
