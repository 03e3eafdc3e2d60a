// The exercise that a desk has declared, and the desk's steps to declare and end one.

import { quote } from "./cards.js";
import { button, find, keyed, make, setText, settle } from "./dom.js";
import { requestExercise, requestPreview, room } from "./node.js";
import { Stored } from "./storage.js";
import * as words from "./words.js";

/**
 * @import { Alerts } from "./alerts.js"
 * @import { Answer, Board, Preview } from "./node.js"
 * @import { Choice, Page, Sheet } from "./sheet.js"
 */

const { say } = words;
const callsAtOnce = 50;

/** @param {Board} board */
export function translateExercise(board) {
  for (const notice of board.notices?.filter(({ declares }) => declares) ?? []) {
    Object.assign(notice, { text: words.exerciseWords(notice.text), reason: words.exerciseWords(notice.reason ?? "") });
  }
  for (const { exercise, replies } of [...board.my_calls, ...board.shown]) {
    for (const reply of replies) if (exercise && reply.act === "close") reply.text = words.exerciseWords(reply.text);
  }
}

export class Exercise {
  /** Its end is by this phone's clock, so a page that has lost its node stops practising in time too. */
  #declared = new Stored("exercise", /** @type {{id: string, by: string, endMs: number} | null} */ (null));
  /** @type {string[]} the calls of the preview that the desk keeps open */
  #kept = [];
  #listed = 0;
  #office = "";
  #sheet;
  #alerts;

  /**
   * @param {Sheet} sheet
   * @param {Alerts} alerts
   */
  constructor(sheet, alerts) {
    this.#sheet = sheet;
    this.#alerts = alerts;
    find("#exercise", HTMLElement).addEventListener("click", () => void this.#open());
  }

  get declared() {
    const declared = this.#declared.get();
    return declared && Date.now() < declared.endMs ? declared : undefined;
  }

  /** @param {Board} board */
  update({ exercise, office = "" }) {
    this.#office = office;
    const now = exercise ? { id: exercise.id, by: exercise.by, endMs: Date.now() + 1000 * exercise.left_s } : null;
    if (now?.id !== this.declared?.id) this.#declared.set(now);
    const opener = find("#exercise", HTMLElement);
    opener.hidden = !office;
    setText(opener, `${this.declared ? say.exercise.endTitle : say.exercise.startTitle}…`);
  }

  async #open() {
    /** @type {Answer<Preview> | undefined} */
    let answer;
    [this.#kept, this.#listed] = [[], callsAtOnce];
    const waiting = () => ({ title: say.practice, subject: [make("li", "empty", answer ? say.troubles.away : say.page.connecting)] });
    this.#sheet.open(() => (answer?.value ? this.#page(answer.value) : waiting()));
    answer = await requestPreview();
    this.#sheet.redraw();
    for (const part of ["#sheet-subject", "#choices"]) settle(find(part, HTMLElement));
  }

  /**
   * Keeping a call open asks for no new preview, which might hold a plea that the desk has not read.
   * @param {Preview} preview
   * @returns {Page}
   */
  #page({ exercise: declared, open, latest, seen, undoable }) {
    const running = declared?.by === this.#office; // another office's is not this one's to end
    const { exercise } = say;
    const closing = latest.filter(({ id }) => !this.#kept.includes(id));
    const count = open - this.#kept.length;
    const ending = { seen, except: this.#kept, unmarked: false, note: exercise.note };
    /** @type {(Choice | false)[]} */
    const offers = [
      undoable > 0 && { name: "undo", label: exercise.undo(undoable), pick: () => this.#order("undo", {}, exercise.undone) },
      (running || count > 0) && { name: "end", label: exercise.end(count), primary: running, pick: () => this.#order("end", ending, exercise.ended) },
      !running && { name: "start", label: exercise.start, primary: true, pick: (text) => this.#order("start", { text: text || undefined }, () => exercise.started) },
    ];
    return {
      title: running ? exercise.endTitle : exercise.startTitle,
      subject: [
        (running || open > 0) && make("li", "condition warn", exercise.closes(count), this.#kept.length > 0 && ` ${exercise.kept(this.#kept.length)}`),
        ...closing.slice(0, this.#listed).map((call) => this.#row(call)),
        closing.length > this.#listed && make("li", "", this.#button(exercise.more(closing.length - this.#listed), "wide", () => (this.#listed += callsAtOnce))),
      ],
      note: running ? undefined : { label: exercise.about, draft: "exercise", room },
      effect: running ? exercise.endEffect : exercise.startEffect,
      choices: offers.filter((offer) => offer !== false),
    };
  }

  /** @param {Preview["latest"][number]} call */
  #row({ id, text, sent, updates }) {
    const news = updates?.find((update) => update.text)?.text ?? "";
    return keyed(id, make("li", "card bar",
      make("div", "", make("time", "", words.time(Date.parse(sent) / 1000)), quote("lines", text), quote("lines news", news)),
      this.#button(say.exercise.keep, "keep", () => this.#kept.push(id))));
  }

  /** @type {typeof button} */
  #button(label, className, change) {
    return button(label, className, () => {
      change();
      this.#sheet.redraw();
      settle(find("#sheet-subject", HTMLElement));
    });
  }

  /**
   * @param {"start" | "end" | "undo"} step
   * @param {object} order
   * @param {(calls: number) => string} done
   */
  async #order(step, order, done) {
    this.#alerts.tell(say.exercise.working, true);
    const { value } = await requestExercise(step, order);
    this.#alerts.tell(value ? done(value.calls ?? 0) : say.exercise.failed, Boolean(value));
  }
}
