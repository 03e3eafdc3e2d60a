// A list in pages, which the node gives as it was at one moment. So it holds still under its reader, and its
// pages neither repeat nor skip. Its rows still change in place; new ones wait behind a button, or for a lull.

import { find, make, patch, setText, settle } from "./dom.js";
import { phrasing, say } from "./words.js";

/** @import { Paging } from "./node.js" */

const restMs = 4000;
/** After this many polls with nothing new, a rush is over. */
const lullPolls = 3;

/** @type {Pick<Paging, "as_of" | "as_of_s">} the list as it is */
const now = { as_of: "0" };

/** @template {{id: string}} T */
export class Feed {
  #section;
  #list;
  #name;
  #draw;
  #refresh;

  #asOf = now;
  #skip = 0;
  /** @type {Paging} */
  #paging = { as_of: "0", size: 0, total: 0, newer: 0 };
  #asked = true;
  #calmPolls = 0;
  #stillUntil = 0;
  #ids = "";
  #drawn = "";
  /** @type {T[]} */
  #items = [];

  /**
   * @param {HTMLElement} section
   * @param {"calls" | "status"} name
   * @param {(item: T) => HTMLElement} draw
   * @param {() => void} refresh asks the node for a new board
   */
  constructor(section, name, draw, refresh) {
    this.#section = section;
    this.#name = name;
    this.#draw = draw;
    this.#refresh = refresh;
    this.#list = this.#part(".feed");
    for (const type of ["pointerdown", "pointermove", "keydown"]) this.#list.addEventListener(type, () => this.#rest());
    this.#part(".more").addEventListener("click", () => this.restart());
    this.#part(".previous").addEventListener("click", () => this.#turnTo(Math.max(0, this.#skip - this.#paging.size)));
    this.#part(".next").addEventListener("click", () => this.#turnTo(this.#skip + this.#paging.size));
  }

  /** @param {string} selector */
  #part(selector) {
    return find(selector, HTMLElement, this.#section);
  }

  #rest() {
    this.#stillUntil = performance.now() + restMs;
  }

  /** Goes to the first page of the list as it is now. */
  restart() {
    this.#turnTo(0, now);
  }

  /**
   * @param {number} skip
   * @param {typeof now} asOf
   */
  #turnTo(skip, asOf = this.#paging) {
    [this.#skip, this.#asOf] = [skip, asOf];
    this.#asked = true;
    settle(this.#list);
    this.#refresh();
  }

  /** @param {URLSearchParams} query */
  addTo(query) {
    query.set(`${this.#name}_as_of`, this.#asOf.as_of);
    if (this.#asOf.as_of_s) query.set(`${this.#name}_as_of_s`, `${this.#asOf.as_of_s}`);
    query.set(`skip_${this.#name}`, `${this.#skip}`);
  }

  /** Whether the head of the list has left the screen. */
  get #scrolled() {
    const frame = Math.max(...[this.#section, find("main", HTMLElement)].map((element) => element.getBoundingClientRect().top));
    return this.#list.offsetParent !== null && this.#part(".top").getBoundingClientRect().top < frame - 8;
  }

  #mayMove() {
    return this.#skip === 0 && !this.#scrolled && performance.now() > this.#stillUntil && !document.body.matches(".sheet-open") &&
      (this.#paging.newer <= 1 || this.#calmPolls >= lullPolls);
  }

  /**
   * @param {T[]} items
   * @param {Paging} paging
   * @param {string} end of the node's history
   */
  show(items, paging, end) {
    if (this.#skip > 0 && this.#skip >= paging.total) return this.restart(); // the node has lost what that page held
    this.#calmPolls = paging.newer > this.#paging.newer ? 0 : this.#calmPolls + 1;
    this.#paging = paging;
    this.#asOf = paging;
    const ids = items.map(({ id }) => id).join();
    if (this.#asked && this.#scrolled) this.#part(".top").scrollIntoView();
    if (ids !== this.#ids && this.#ids !== "") {
      settle(this.#list);
      this.#rest();
    }
    this.#asked = false;
    this.#ids = ids;

    this.#items = items;
    this.#drawItems();
    this.#showControls(items.length);
    if ((paging.as_of !== end || paging.newer > 0) && (paging.total === 0 || this.#mayMove())) {
      [this.#asOf, this.#skip] = [now, 0];
      if (paging.newer > 0) this.#refresh();
    }
  }

  #drawItems() {
    const drawing = JSON.stringify([this.#items, phrasing(), this.#asked]);
    if (drawing !== this.#drawn) patch(this.#list, [this.#asked && make("li", "condition warn unasked", say.unasked), ...this.#items.map((item) => this.#draw(item))]);
    this.#drawn = drawing;
  }

  /** The node is away. Rows that were for another search, order or page must not pass for those that were asked for. */
  unanswered() {
    if (this.#drawn !== "") this.#drawItems();
  }

  /** @param {number} shown */
  #showControls(shown) {
    const { size, total, newer } = this.#paging;
    this.#part(".more").hidden = newer === 0;
    setText(this.#part(".more"), say.newer(newer));
    this.#part(".empty").hidden = total > 0;
    this.#part(".pager").hidden = total <= size && this.#skip === 0;
    this.#part(".previous").toggleAttribute("disabled", this.#skip === 0);
    this.#part(".next").toggleAttribute("disabled", this.#skip + size >= total);
    setText(this.#part(".pager span"), say.range(this.#skip + 1, this.#skip + shown, total));
  }
}
