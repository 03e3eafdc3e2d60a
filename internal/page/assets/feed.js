// A live list that holds still while someone is reading or touching it. Its cards still change in
// place; new ones wait behind a button.

import { find, patch, setText } from "./dom.js";
import { number } from "./words.js";

const restMs = 3000;

/** @template {{id: string}} T */
export class Feed {
  /** How many items come before this page. */
  skip = 0;
  /** @type {T[]} */
  shown = [];

  #section;
  #draw;
  #refresh;
  #pageSize = 0;
  #stillUntil = 0;
  #asked = true;
  #drawn = "";

  /**
   * @param {HTMLElement} section
   * @param {(item: T) => HTMLElement} draw
   * @param {() => void} refresh asks the node for a new board
   */
  constructor(section, draw, refresh) {
    this.#section = section;
    this.#draw = draw;
    this.#refresh = refresh;
    for (const type of ["pointerdown", "pointermove", "keydown"]) {
      this.#part(".feed").addEventListener(type, () => (this.#stillUntil = performance.now() + restMs));
    }
    this.#part(".more").addEventListener("click", () => this.turnTo(0));
    this.#part(".previous").addEventListener("click", () => this.turnTo(Math.max(0, this.skip - this.#pageSize)));
    this.#part(".next").addEventListener("click", () => this.turnTo(this.skip + this.#pageSize));
  }

  /** @param {string} selector */
  #part(selector) {
    return find(selector, HTMLElement, this.#section);
  }

  /** @param {number} skip */
  turnTo(skip) {
    this.skip = skip;
    this.#asked = true;
    this.#refresh();
  }

  #mayMove() {
    return this.skip === 0 && this.#section.scrollTop < 8 && performance.now() > this.#stillUntil &&
      !this.#part(".feed").querySelector(":focus-visible") && !document.querySelector("dialog[open]");
  }

  /**
   * @param {object} news
   * @param {T[]} news.items the page as it is now
   * @param {T[]} news.others fresh copies of items that may be on the screen, and have left the page
   * @param {T[]} news.pinned items that are drawn elsewhere
   * @param {number} news.total
   * @param {number} news.pageSize
   */
  show({ items, others, pinned, total, pageSize }) {
    this.#pageSize = pageSize;
    /** @param {T} item */
    const loose = (item) => !pinned.some(({ id }) => id === item.id);
    const page = items.filter(loose);
    this.shown = this.shown.filter(loose);
    const moved = page.map(({ id }) => id).join() !== this.shown.map(({ id }) => id).join();
    if (this.#asked || this.shown.length === 0 || (moved && this.#mayMove())) {
      if (this.#asked) this.#section.scrollTop = 0;
      // A busy mesh would otherwise replace the screen faster than anyone can read it.
      else if (moved) this.#stillUntil = performance.now() + restMs;
      this.shown = page;
      this.#asked = false;
    }
    const fresh = [...items, ...others];
    this.shown = this.shown.map((old) => fresh.find(({ id }) => id === old.id) ?? old);
    const drawing = JSON.stringify([this.shown, new Date().toDateString()]); // times gain a date at midnight
    if (drawing !== this.#drawn) patch(this.#part(".feed"), this.shown.map(this.#draw));
    this.#drawn = drawing;

    this.#part(".more").hidden = page.every((item) => this.shown.some(({ id }) => id === item.id));
    this.#part(".empty").hidden = total > 0;
    this.#part(".pager").hidden = total <= pageSize && this.skip === 0;
    this.#part(".previous").toggleAttribute("disabled", this.skip === 0);
    this.#part(".next").toggleAttribute("disabled", this.skip + pageSize >= total);
    setText(this.#part(".pager span"), `${number(this.skip + 1)}–${number(this.skip + items.length)} of ${number(total)}`);
  }
}
