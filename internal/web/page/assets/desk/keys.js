// The keyboard. A key presses the button that names it, and none of those sends anything by itself.

import { find } from "../dom.js";

/**
 * @import { Chosen } from "./call.js"
 * @import { List } from "./list.js"
 */

/** @type {Record<string, string>} the buttons that are not this screen's own */
const others = { K: "#alerts .ok", S: "#alerts li:first-child .see", ESCAPE: "#back" };

/** @type {(list: List, chosen: Chosen, missed: () => void) => void} */
export function listenToKeys(list, chosen, missed) {
  addEventListener("keydown", (event) => {
    const { key, target, ctrlKey, metaKey, altKey } = event;
    const inDialog = document.body.matches(".sheet-open");
    if (ctrlKey || metaKey || altKey || (target instanceof Element && target.matches("input, textarea, select"))) return;
    const selector = others[key.toUpperCase()] ?? (inDialog ? "" : `[aria-keyshortcuts="${CSS.escape(key)}" i]`);
    const pressed = selector ? document.querySelector(selector) : null;
    const forTheCall = pressed ? pressed.matches("#acts *") : !inDialog && /^[a-z]$/i.test(key);
    if (forTheCall && chosen.reading) chosen.pressOnceRead(selector);
    else if (pressed?.matches("#alerts [data-settling]")) { // it was meant for the alert that was there before
      if (pressed.matches(".see") && !event.repeat) missed();
    } else if (pressed instanceof HTMLElement) pressed.click();
    else if (inDialog) return;
    else if (key === "/") find("#find", HTMLInputElement).select();
    else if (key === "ArrowUp" || key === "ArrowDown") list.step(key === "ArrowUp" ? -1 : 1);
    else return;
    event.preventDefault();
  });
}
