// Opens one call in the sheet, keeps it up to date, and sends what its reader says about it.

import { callCard } from "./cards.js";
import { find, make, settle } from "./dom.js";
import { room } from "./node.js";
import { offers } from "./replies.js";
import { draft, saveDraft } from "./storage.js";
import { own, say } from "./words.js";

/**
 * @import { Crew } from "./crew.js"
 * @import { OwnForm } from "./form.js"
 * @import { Act, Board, Call, Intent, Privacy } from "./node.js"
 * @import { Letter } from "./outbox.js"
 * @import { Choice, Page, Sheet } from "./sheet.js"
 */

/** @param {Call} call */
const ownVersion = (call) => `${call.id} ${call.state} ${call.updates[0]?.id}`;

/** @type {(before: Call, now: Call) => boolean} a row of the list has no duplicates to compare */
function changed(before, now) {
  const version = (/** @type {Call} */ call) => [call, ...(before.abridged || now.abridged ? [] : call.duplicates ?? [])].map(ownVersion).join();
  return version(before) !== version(now);
}

export class Reader {
  /** The call that is open, or none. It is open again after a reload. */
  id = "";
  /** @type {Board | undefined} */
  #board;
  /** @type {Call | undefined} as it was last on show */
  #shown;
  #changed = false;
  /** The call that the board was asked for. */
  #asked = "";
  #sheet;
  #details;
  #crew;
  #send;

  /**
   * @param {Sheet} sheet
   * @param {OwnForm} details
   * @param {Crew} crew
   * @param {(call: Call, reply: Letter) => void} send
   */
  constructor(sheet, details, crew, send) {
    this.#sheet = sheet;
    this.#details = details;
    this.#crew = crew;
    this.#send = send;
  }

  get #name() {
    return this.#crew.name ?? this.#details.name;
  }

  resume() {
    if (draft("call")) this.open(draft("call"));
  }

  /** @param {string} id */
  open(id) {
    this.#sheet.close();
    [this.#shown, this.#changed] = [undefined, false];
    saveDraft("call", (this.id = id));
    this.#sheet.open(() => this.#page(id));
  }

  closed() {
    saveDraft("call", (this.id = ""));
  }

  /** @param {Board} board */
  update(board) {
    [this.#board, this.#asked] = [board, this.id];
  }

  /**
   * @param {string} id
   * @returns {Page}
   */
  #page(id) {
    const board = this.#board;
    const known = (board ? [...board.my_calls, ...board.shown, ...board.calls] : this.#crew.calls).find((c) => c.id === id);
    if (!known) return { title: !board || board.reading || this.#asked !== id ? say.page.connecting : say.gone, subject: [] };
    const call = this.#crew.expected(known.can_end ? { ...known, mine: true, disowned: true } : known);
    const differs = this.#shown !== undefined && changed(this.#shown, call);
    if (differs || (this.#shown?.abridged && call.duplicates)) settle(find("#choices", HTMLElement));
    [this.#shown, this.#changed] = [call, this.#changed || differs];
    const choices = offers(call, call.abridged ? undefined : board?.office).map(([act, label], i, all) => ({
      name: act, label, primary: i === all.length - 1, needsNote: act === "note", pick: /** @type {Choice["pick"]} */ ((note, privacy) => this.reply(call, act, note, act === "note" ? say.acts.note : label, privacy)),
    }));
    const asks = choices.length > 0;
    const onward = (call.state === "open" || call.mine ? [] : call.duplicates ?? []).filter(({ state }) => state === "open").slice(0, 1)
      .map((other) => ({ name: "joined", label: say.openJoined(other.code), primary: true, pick: () => this.open(other.id) }));
    return {
      title: call.mine ? own(call).title : say.callTitle,
      subject: [this.#changed && make("li", "condition warn", say.changedWhileOpen), !asks && draft(id) !== "" && make("li", "condition warn", say.notSent(draft(id))), callCard(call)],
      effect: asks ? (call.mine ? own(call).endEffect : call.sealed ? say.noteEffect : say.replyEffect) : "",
      note: asks ? { label: call.mine ? say.note : say.noteOrQuestion, draft: id, room: (note) => room(note, { name: this.#name }), answers: call.mine ? undefined : call } : undefined,
      choices: [...choices, ...onward],
    };
  }

  /**
   * @param {Call} call
   * @param {Act} act
   * @param {string} note
   * @param {string} shown
   * @param {Privacy} [privacy]
   */
  reply(call, act, note, shown, privacy) {
    /** @type {Intent} */
    const speaker = call.mine && !["reopen", "on_my_way", "withdraw"].includes(act) ? { side: "caller", as: call.as } : { side: "helper", name: this.#name };
    // A row's version goes on to its duplicates, whose words it does not show. Only a turning back should reach those.
    const version = call.abridged && act === "resolved" ? call.version.split(", ")[0] : call.version;
    this.#send(call, { type: "reply", call: call.id, code: call.code, shown, text: note, intent: { act, version, ...speaker }, privacy, from: [call.id, note] });
  }
}
