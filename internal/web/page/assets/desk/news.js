// What others have said on calls, until the desk acknowledges it. News has an alert for each call.
// New calls wait in the list anyway, so they share one that counts them, and those with a life in danger another.

import { isolated, reactionMs } from "../dom.js";
import { Stored } from "../storage.js";
import * as words from "../words.js";

/**
 * @import { Alert } from "../alerts.js"
 * @import { Board, Heard } from "../node.js"
 */

const { say } = words;
const mostKept = 1000;
const mostRemembered = 5000;
const mostNamed = 3;
/** Only so many of these alerts come before the desk's alarms. */
const mostAhead = 2;

/** @param {Heard} word */
const heading = ({ practice, life, code }) => [practice && say.practice, life && say.lifeTag, code].filter(Boolean).join(" ");

/** @param {Heard} word */
const groupOf = ({ post, call, life, practice }) => (post.id !== call ? call : life && !practice ? "life" : "new");

/** @param {Heard} word */
const deed = ({ post, sent }) => (sent ? `Sent ${isolated(sent)}` : post.danger === "life" ? "Said that a life is in danger" : words.replied(post));

/** @param {Heard} word */
const line = (word) => (word.post.act === "update" ? { text: words.news(word.post) } : { by: word.post, text: [deed(word), word.post.text].filter(Boolean).join(". ") });

/** Where the alerts of an earlier release left off. It kept the place just after the latest plea. */
function earlierPlace() {
  const { newest, unseen } = new Stored("desk-plea", { newest: "", unseen: "" }).get();
  return unseen && newest !== "0" ? `${BigInt(newest) - 1n}` : newest;
}

export class News {
  #stored = new Stored("desk-news", { since: earlierPlace(), unseen: /** @type {Heard[]} */ ([]), more: false });
  /** The ids of the words that have been acknowledged, since a restored node tells of them again. */
  #acknowledged = new Stored("desk-news-seen", /** @type {string[]} */ ([]));
  /** @type {Map<string, number>} when this tab first showed each word */
  #shownMs = new Map();

  /** @param {URLSearchParams} query */
  addTo(query) {
    query.set("heard_since", this.#stored.get().since);
  }

  /** @type {(board: Board, query: URLSearchParams) => void} */
  update({ heard }, query) {
    const { since, unseen, more } = this.#stored.get();
    if (!heard || heard.next === since || query.get("heard_since") !== since) return; // another tab has taken it in
    // Whoever ended a call had read its pleas.
    const left = unseen.filter(({ call, post }) => !heard.ended?.includes(call) || (post.id !== call && post.act !== "update"));
    const known = new Set([...unseen.map(({ post }) => post.id), ...(heard.words.length > 0 ? this.#acknowledged.get() : [])]);
    const all = [...left, ...heard.words.filter(({ post }) => !known.has(post.id))];
    const kept = new Set([...all].sort((a, b) => Number(groupOf(a) === "new") - Number(groupOf(b) === "new")).slice(0, mostKept));
    this.#stored.set({ since: heard.next, unseen: all.filter((word) => kept.has(word)), more: more || heard.more === true || all.length > mostKept });
  }

  /** @param {(word: Heard) => boolean} seen */
  #forget(seen) {
    const ids = this.#stored.get().unseen.filter(seen).map(({ post }) => post.id);
    this.#stored.edit((all) => (all.unseen = all.unseen.filter(({ post }) => !ids.includes(post.id))));
    this.#acknowledged.set([...this.#acknowledged.get(), ...ids].slice(-mostRemembered));
  }

  /**
   * @param {(id: string) => void} choose
   * @returns {Alert[]} new calls with a life in danger, and then the oldest first
   */
  alerts(choose) {
    const { unseen, more } = this.#stored.get();
    this.#shownMs = new Map(unseen.map(({ post: { id } }) => [id, this.#shownMs.get(id) ?? performance.now()]));
    /** @type {Map<string, [Heard, ...Heard[]]>} */
    const groups = new Map();
    for (const word of unseen) if (!groups.get(groupOf(word))?.push(word)) groups.set(groupOf(word), [word]);
    const alerts = [...groups].sort(([a], [b]) => Number(b === "life") - Number(a === "life"))
      .map(([group, all], i) => ({ ...(group === all[0].call ? this.#ofCall(all, choose) : this.#ofNewCalls(all, choose)), last: i >= mostAhead }));
    const acknowledge = () => this.#stored.edit((all) => (all.more = false));
    return more ? [...alerts, { key: "more news", title: "More has come than these alerts can name. Look through the open calls.", acknowledge }] : alerts;
  }

  /** @type {(all: [Heard, ...Heard[]], choose: (id: string) => void) => Alert} */
  #ofCall(all, choose) {
    const [[first], ids] = [all, all.map(({ post }) => post.id)];
    return {
      key: ids.join(), title: `News of ${heading(all[all.length - 1] ?? first)}`, lines: all.map(line),
      see: () => choose(first.call), acknowledge: () => this.#forget(({ post }) => ids.includes(post.id)),
    };
  }

  /** @type {(all: [Heard, ...Heard[]], choose: (id: string) => void) => Alert} */
  #ofNewCalls(all, choose) {
    const [first] = all;
    const seeFirst = () => {
      this.#forget(({ post }) => post.id === first.call);
      choose(first.call);
    };
    // A call that came as the button was being pressed has not been read.
    const read = (/** @type {Heard} */ { post: { id } }) => id === first.call || performance.now() - (this.#shownMs.get(id) ?? Infinity) >= reactionMs;
    return {
      key: first.call, latest: all[all.length - 1]?.call, title: all.length > 1 ? `New SOS: ${say.number(all.length)} calls` : "New SOS",
      about: all.slice(0, mostNamed).map((word) => `${heading(word)}: ${isolated(word.post.text)}`).join(" · "),
      seeFirst, acknowledge: () => this.#forget((word) => groupOf(word) === groupOf(first) && read(word)),
    };
  }
}
