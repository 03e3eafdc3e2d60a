// Tells which answer to a page's repeated request counts, and when to ask again.

import { patienceMs, requestNews } from "./node.js";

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

const pollMs = 1000;

/**
 * Asks again a second after a board, or in a crowd once the node has news for this page.
 * @param {import("./node.js").Board | undefined} board
 * @param {() => void} refresh
 * @param {() => void} draw is called each second meanwhile, for what changes by the phone's clock
 * @returns {() => void} calls that off
 */
export function pollAfter(board, refresh, draw) {
  const [attempt, news] = [new AbortController(), board?.news ?? ""];
  let [timer, off] = [0, false];
  const wait = async () => {
    const { retryAfterS = 0 } = await requestNews(news, attempt);
    if (!off) timer = setTimeout(refresh, 1000 * retryAfterS);
  };
  timer = news ? setTimeout(wait, pollMs) : setTimeout(refresh, board?.reading ? 0 : pollMs);
  const ticks = news ? setInterval(draw, pollMs) : 0;
  return () => {
    off = true;
    clearTimeout(timer);
    clearInterval(ticks);
    attempt.abort();
  };
}
