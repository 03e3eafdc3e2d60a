// Tells which answer to a page's repeated request counts.

import { patienceMs } from "./node.js";

export class Polls {
  #latest = 0;
  /** @type {number | undefined} */
  #waitingSince;

  /**
   * Only the latest request is for what the screen now asks. But a user who keeps asking must still learn that no answer comes.
   * @returns {(answered: boolean) => "latest" | "overtaken" | "late"} to call when the request has ended
   */
  begin() {
    const poll = ++this.#latest;
    this.#waitingSince ??= performance.now();
    return (answered) => {
      if (answered && this.#waitingSince !== undefined) this.#waitingSince = performance.now();
      if (poll !== this.#latest) return performance.now() - (this.#waitingSince ?? Infinity) >= patienceMs ? "late" : "overtaken";
      this.#waitingSince = undefined;
      return "latest";
    };
  }
}
