// The sheet as the desk uses it: a dialog takes the keyboard, and may take taps on the map or the list.

import { find } from "../dom.js";
import { Sheet } from "../sheet.js";

/**
 * @import { Tap } from "../map/chart.js"
 * @import { Place } from "../node.js"
 * @import { PlaceField } from "../place.js"
 * @import { Page } from "../sheet.js"
 *
 * @typedef {{place?: (tap: Tap) => void, picked?: () => Place | undefined, call?: (id: string) => void}} Takes
 */

export const placeHint = "Tap the map, or write an address, degrees or a grid reference.";

/** @type {(field: PlaceField) => Takes} */
export const picking = (field) => ({ place: (tap) => field.pick(tap), picked: () => field.at });

export class Dialogs {
  /** @type {Takes} */
  takes = {};
  sheet = new Sheet(() => this.#take({}));

  constructor() {
    const element = find("#sheet", HTMLElement);
    addEventListener("popstate", () => this.sheet.close());
    element.addEventListener("change", () => this.sheet.redraw());
    addEventListener("keydown", (event) => {
      if (!this.sheet.isOpen || event.key !== "Enter" || event.repeat || !(event.ctrlKey || (event.target instanceof Element && event.target.matches("#sheet input, #options")))) return;
      event.preventDefault();
      /** @type {HTMLElement | null} */ (element.querySelector("#choices .primary"))?.click();
    });
  }

  /** @param {Takes} takes */
  #take(takes) {
    document.body.classList.toggle("picking", Boolean((this.takes = takes).place));
  }

  /**
   * @param {string} first the selector of the field that gets the keyboard
   * @param {() => Page} build
   * @param {Takes} [takes]
   */
  open(first, build, takes = {}) {
    this.sheet.open(build);
    this.#take(takes);
    find(first, HTMLElement).focus();
    find(first, HTMLElement).scrollIntoView({ block: "nearest" });
  }
}
