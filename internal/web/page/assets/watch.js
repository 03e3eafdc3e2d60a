// The calls that this browser sent or answered. It stores what their reader has seen of each, so any
// change is an alert until it is acknowledged, across reloads and however many calls there are.

import { change, comingMark, seenOf } from "./changes.js";
import { awaitsAnswer } from "./crew.js";
import { device, shutOut } from "./node.js";
import { Stored } from "./storage.js";
import { own, say } from "./words.js";

/**
 * @import { Alert } from "./alerts.js"
 * @import { Seen } from "./changes.js"
 * @import { Board, Call } from "./node.js"
 *
 * @typedef {Pick<Call, "id" | "text" | "fingerprint" | "for_other" | "as" | "exercise"> & {version?: string}} Lost
 * @typedef {Seen & {dismissed?: boolean, open?: Lost, toldGone?: boolean | string, ended?: boolean}} Watched open is what it takes to cancel an own call, if the node loses it;
 *   toldGone is the node's fingerprint when she was told that it had
 */

const mostWatched = 200; // request.go has room for these
const mostLetters = 200;

/**
 * @param {Lost} call
 * @returns {Lost}
 */
const brief = ({ id, text, fingerprint, for_other, as, version, exercise }) =>
  ({ id, text: [...text].slice(0, mostLetters).join(""), fingerprint, for_other, as, version, exercise });

/** @param {Call} call */
const canCancel = (call) => call.mine === true && call.state === "open" && !call.disowned && call.device === device;

export class Watch {
  #stored = new Stored("watch", /** @type {Record<string, Watched>} */ ({}));
  /** @type {Map<string, Call>} */
  #calls = new Map();
  /** @type {string[]} the watched calls that the node does not have */
  gone = [];
  #fingerprint = "";

  get ids() {
    return Object.keys(this.#stored.get());
  }

  /** The watched calls, latest first. One that has closed stays until it is dismissed. */
  get calls() {
    return Object.entries(this.#stored.get()).reverse().flatMap(([id, { dismissed }]) => (!dismissed && this.#calls.get(id)) || []);
  }

  /** This browser's open calls that the node has lost, and can still end because it has kept its key. */
  get lost() {
    const watched = this.#stored.get();
    return this.gone.flatMap((id) => watched[id]?.open ?? []).filter(({ fingerprint }) => fingerprint === this.#fingerprint);
  }

  /** @param {Omit<Lost, "fingerprint">} call that this browser has just made */
  addOwn(call) {
    if (!this.ids.includes(call.id)) this.#put(call.id, { state: "open", news: "", answers: "", own: true, open: brief({ ...call, fingerprint: this.#fingerprint }) });
  }

  /** @param {string} id of a call for which the node has saved this browser's end */
  ended(id) {
    const seen = this.#stored.get()[id];
    if (seen?.open) this.#put(id, { ...seen, ended: true });
  }

  /** @param {Call[]} calls were kept in the browser. They stand in until the node answers, so that their alerts outlast a reload. */
  resume(calls) {
    this.#calls = new Map(calls.map((call) => [call.id, call]));
  }

  /** @param {Call} call as its reader has seen it */
  add(call) {
    if (!this.#calls.has(call.id)) this.#calls.set(call.id, call);
    this.#put(call.id, { ...seenOf(call), open: canCancel(call) ? brief(call) : undefined });
  }

  /**
   * @param {string} added
   * @param {Watched} seen
   */
  #put(added, seen) {
    this.#stored.edit((all) => {
      const ids = Object.keys(all);
      all[added] = seen;
      const spare = ids.find((id) => !pinned(this.#calls.get(id))) ?? ids[0];
      if (Object.keys(all).length > mostWatched && spare) delete all[spare];
    });
  }

  /**
   * Puts away a call that has ended. One that the desk closed may open again, so a helper goes on watching it.
   * @param {string} id
   */
  dismiss(id) {
    const call = this.#calls.get(id);
    if (call?.state === "closed" && !call.mine) this.#put(id, { ...seenOf(call), dismissed: true });
    else this.remove(id);
  }

  /** @param {string} id */
  remove(id) {
    this.#stored.edit((all) => delete all[id]);
  }

  /**
   * @param {Board} board
   * @param {string[]} asked the ids that it was asked to show
   */
  update(board, asked) {
    const before = this.#calls;
    this.#fingerprint = board.fingerprint;
    this.#calls = new Map([...board.my_calls, ...board.shown, ...board.reopened].map((call) => [call.id, call]));
    // While the node reads its history again, a call that it has not come to yet stays as it was.
    for (const [id, call] of board.reading ? before : []) if (!this.#calls.has(id)) this.#calls.set(id, call);
    const watched = this.#stored.get();
    for (const [id, seen] of Object.entries(watched)) {
      const call = this.#calls.get(id);
      const open = call && canCancel(call) ? brief(call) : undefined;
      const coming = (call && comingMark(call)) ?? seen.coming; // she may read of it, and not acknowledge it
      if (call?.mine && (!seen.own || seen.toldGone || coming !== seen.coming || JSON.stringify(open) !== JSON.stringify(seen.open))) {
        this.#put(id, { ...seen, own: true, open, coming, toldGone: undefined });
      }
      // A node with a new key cannot speak for her call. She must still hear who is coming.
      if (call && !call.mine && seen.own) this.#calls.set(id, { ...call, mine: true, disowned: true });
    }
    // A program's own calls may be thousands, and only the latest few are shown.
    const unwatched = [...board.my_calls, ...board.reopened.filter((call) => !call.withdrawn_since_close)].filter(({ id }) => !watched[id]);
    for (const call of unwatched.reverse().filter(({ device, mine }) => device || !mine)) {
      const unheard = call.reopened && (!call.my_word || call.my_word.outdated || call.my_word.act === "withdraw");
      this.#put(call.id, { ...seenOf(call), again: undefined, ...(unheard && { state: "closed", news: "" }) });
    }
    const settled = !board.reading && !(board.catching_up && board.links > 0);
    this.gone = settled ? asked.filter((id) => !this.#calls.has(id) && (watched[id]?.own || !shutOut(board))) : [];
    for (const { id } of this.lost) if (watched[id]?.ended) this.remove(id);
    for (const [id, { state, dismissed }] of Object.entries(watched)) {
      const call = this.#calls.get(id);
      const closedHere = state === "open" && call?.state === "closed" && call.my_word?.act === "close" && !call.my_word.outdated;
      if (closedHere || (dismissed && (call ? call.state !== "open" && call.state !== state : this.gone.includes(id)))) this.dismiss(id);
    }
  }

  /**
   * @param {(id: string) => void} see
   * @returns {Alert[]}
   */
  alerts(see) {
    return Object.entries(this.#stored.get()).flatMap(/** @returns {Alert[]} */ ([id, seen]) => {
      // Her open call may come back from the mesh, with its answers.
      const forget = () => (seen.open && !seen.ended ? this.#put(id, { ...seen, toldGone: this.#fingerprint }) : this.remove(id));
      const reset = seen.open && seen.open.fingerprint !== this.#fingerprint ? own(seen.open).wiped : undefined;
      if (this.gone.includes(id)) return seen.toldGone === this.#fingerprint || (seen.toldGone === true && !reset) ? [] : [{ key: id, title: say.alertGone, text: reset, acknowledge: forget }];
      const call = this.#calls.get(id);
      const [title, lines] = (call && !call.abridged ? change(call, seen) : undefined) ?? [];
      if (!call || !title) return [];
      const finished = call.state !== "open" && (seen.dismissed || !pinned(call));
      const acknowledge = () => (finished ? this.dismiss(id) : this.add(call));
      return [{ key: `${id} ${JSON.stringify(seenOf(call))}`, title, lines, about: call.mine && !call.for_other ? undefined : `${call.exercise ? `${say.practice} · ` : ""}${call.text} · ${call.code}`, see: () => see(id), acknowledge }];
    });
  }
}

/**
 * A call that its helper has marked resolved is no longer above the list, but is still watched, in case the caller disagrees.
 * So is one that has opened again, until its helper says again that they are going, unless it is still their job.
 * @param {Call | undefined} call
 */
export function pinned(call) {
  const word = call?.my_word;
  return call?.mine === true || call?.job?.state === "overdue" || (call !== undefined && awaitsAnswer(call)) || (word?.act === "on_my_way" && (call?.state !== "open" || !word.outdated || word.lapsed === true || word.recalled === true));
}
