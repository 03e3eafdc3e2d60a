// Tells which answer to a page's repeated request counts.

import { patienceMs } from "./node.js";

export class Polls {
  #latest = 0;
  /** @type {number | undefined} */
  #waitingSince;

  /**
   * Only the latest request is for what the screen now asks. But a user who keeps asking must still learn that no answer comes.
   * @returns {() => "latest" | "overtaken" | "late"} to call when the request has ended
   */
  begin() {
    const poll = ++this.#latest;
    this.#waitingSince ??= performance.now();
    return () => {
      if (poll !== this.#latest) return performance.now() - (this.#waitingSince ?? Infinity) >= patienceMs ? "late" : "overtaken";
      this.#waitingSince = undefined;
      return "latest";
    };
  }
}
