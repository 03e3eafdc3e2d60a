// Official notices, above every view. One that is new, changed or withdrawn is also an alert.

import { difference } from "./difference.js";
import { button, find, make, patch, setText } from "./dom.js";
import { endS, requestAnswer } from "./node.js";
import { advice, expired, expiredHere, noticeCard, noticeRow, wordCard, wording } from "./noticecards.js";
import { Stored } from "./storage.js";
import * as words from "./words.js";

/**
 * @import { Alert } from "./alerts.js"
 * @import { Board, Notice, Word } from "./node.js"
 * @import { Choice, Sheet } from "./sheet.js"
 */

const { say } = words;
const mostInFull = 2;
const mostRemembered = 2000; // twice what a board can hold
/** The words of so many notices are kept, if they have fewer letters, to say what their next editions change. */
const [mostTexts, mostLetters] = [50, 4000];

/** @param {Notice} notice */
const ended = (notice) => notice.withdrawn === true || expired(notice);

/** @param {Notice} notice */
const edition = (notice) => `${notice.edition}${notice.withdrawn ? " withdrawn" : ""}`;

/** @param {Notice} notice gives its edition with a checksum of the words of its withdrawal, which a desk can correct */
const wordedEdition = (notice) => `${edition(notice)} ${[...notice.reason ?? ""].reduce((sum, letter) => (31 * sum + (letter.codePointAt(0) ?? 0)) % 2 ** 32, 0)}`;

/**
 * An edition that was acknowledged while it lacked a part. The rest is news when it comes, unless the notice has ended.
 * @param {Notice} notice
 */
const inPart = (notice) => `${edition(notice)} in part`;

/** @param {Notice} notice */
const asFarAsItCame = (notice) => (notice.missing ? `${inPart(notice)} ${notice.missing}` : edition(notice));

/**
 * The words beside a notice that are not listed by themselves, and so need an alert here.
 * @param {Notice} notice
 */
const cancellations = (notice) => (notice.beside ?? []).filter((word) => word.cancels);

/** @param {Word} word */
const wordKey = (word) => `beside ${word.verified} ${word.topic}`;

/**
 * @param {Stored<string[]>} list
 * @param {string[]} editions
 */
function remember(list, editions) {
  list.set([...new Set([...editions, ...list.get()])].slice(0, mostRemembered));
}

/**
 * What an edition says that an earlier one did not, and what it no longer says. Editions often begin alike.
 * @param {Notice} notice
 * @param {string} before
 */
function news(notice, before) {
  const { text, until_s } = notice;
  const { added, dropped } = difference(before, text);
  const changes = `${added}\n${dropped && say.noLongerSays(dropped)}`.trim();
  return changes || (until_s ? `${say.until(words.time(endS(notice)))} · ${text}` : text);
}

export class Notices {
  /** @type {Notice[]} */
  #all = [];
  #seen = new Stored("notices", /** @type {string[]} */ ([]));
  #dismissed = new Stored("dismissed", /** @type {string[]} */ ([]));
  #texts = new Stored("notice-texts", /** @type {[topic: string, text: string][]} */ ([]));
  /** The edition of each topic that was acknowledged last. An earlier one comes back when a key loses its trust. */
  #latest = new Stored("notice-editions", /** @type {[topic: string, edition: string][]} */ ([]));
  /** What a browser finds on its first visit is plain to see, and no news. */
  #visited = new Stored("visited", false);
  #digest = "";
  #drawn = "";
  #sheet;
  #redraw;

  /**
   * @param {Sheet} sheet
   * @param {() => void} redraw
   */
  constructor(sheet, redraw) {
    this.#sheet = sheet;
    this.#redraw = redraw;
  }

  /** @param {URLSearchParams} query spares the network the notices that the page has */
  addTo(query) {
    query.set("notices", this.#digest);
  }

  /** @param {Board} board */
  update(board) {
    const had = new Map(this.#all.map((notice) => [notice.topic, notice]));
    const all = board.notices?.map((notice) => (notice.same ? had.get(notice.topic) : notice)) ?? this.#all;
    this.#digest = all.every(Boolean) ? board.notices_digest : "";
    this.#all = all.filter((notice) => notice !== undefined).sort((a, b) => Number(ended(a)) - Number(ended(b)));
    if (!board.reading) this.#forgetReturned(board.catching_up);
    if (!this.#visited.get()) {
      this.#acknowledge(this.#all);
      remember(this.#seen, this.#all.flatMap(cancellations).map(wordKey));
      this.#visited.set(!board.reading);
    }
  }

  /**
   * An edition that is back after another was acknowledged, or is withdrawn in other words, is news again.
   * @param {boolean} behind the node may lack later editions, so only words that she has not read count
   */
  #forgetReturned(behind) {
    const [latest, seen] = [new Map(this.#latest.get()), behind ? this.#seen.get() : []];
    const counts = (/** @type {Notice} */ notice) => (notice.withdrawn ? !seen.includes(wordedEdition(notice)) : !behind && !expired(notice));
    const differs = (/** @type {Notice} */ notice) => latest.has(notice.topic) && latest.get(notice.topic) !== wordedEdition(notice);
    const returned = new Set(this.#all.filter((notice) => counts(notice) && differs(notice)).map(edition));
    for (const list of returned.size > 0 ? [this.#seen, this.#dismissed] : []) {
      if (list.get().some((known) => returned.has(known))) list.set(list.get().filter((known) => !returned.has(known)));
    }
  }

  /** @param {Notice[]} notices */
  #noteLatest(notices) {
    remember(this.#seen, notices.filter(({ withdrawn }) => withdrawn).map(wordedEdition));
    const others = this.#latest.get().filter(([topic]) => !notices.some((notice) => notice.topic === topic));
    this.#latest.set([...notices.map((notice) => /** @type {[string, string]} */ ([notice.topic, wordedEdition(notice)])), ...others].slice(0, mostRemembered));
  }

  get inForce() {
    return this.#all.filter((notice) => !ended(notice));
  }

  /** @param {Notice} notice gives the button that opens its question, if it has one */
  asking(notice) {
    return notice.question && button(say.hasItEnded, "asking", () => this.#ask(notice));
  }

  /** @param {Notice[]} notices */
  #acknowledge(notices) {
    this.#noteLatest(notices);
    remember(this.#seen, notices.flatMap((notice) => (notice.missing ? [inPart(notice), asFarAsItCame(notice)] : edition(notice))));
    const others = this.#texts.get().filter(([topic]) => !notices.some((notice) => notice.topic === topic));
    /** @type {[string, string][]} */
    const texts = notices.filter((notice) => !ended(notice) && notice.text.length < mostLetters).map(({ topic, text }) => [topic, text]);
    this.#texts.set([...texts, ...others].slice(0, mostTexts));
  }

  /** Only a notice that has ended is ever folded away. Where there are many in force, each gets a short row. */
  show() {
    const dismissed = this.#dismissed.get();
    const shown = this.#all.filter((notice) => !dismissed.includes(edition(notice)));
    const inForce = shown.filter((notice) => !ended(notice)).length;
    const drawing = JSON.stringify([this.#digest, shown.length, inForce, shown.filter(expiredHere).length, words.phrasing()]);
    if (drawing === this.#drawn) return;
    this.#drawn = drawing;
    const many = inForce > mostInFull;
    const cards = shown.map((notice) => {
      const read = () => this.read(notice);
      const asking = this.asking(notice);
      return many && !ended(notice) ? noticeRow(notice, read, asking) : noticeCard(notice, read, () => this.#dismiss(notice), asking);
    });
    const folded = cards.splice(Math.max(inForce, mostInFull));
    find("#notices", HTMLElement).hidden = cards.length === 0;
    find("#notices h2", HTMLElement).hidden = !many;
    setText(find("#notices h2", HTMLElement), say.noticesInForce(inForce));
    patch(find("#notices > ol", HTMLElement), cards);
    find("#notices details", HTMLElement).hidden = folded.length === 0;
    setText(find("#notices summary", HTMLElement), say.endedNotices(folded.length));
    patch(find("#notices details ol", HTMLElement), folded);
  }

  /** @param {Notice} notice */
  #dismiss(notice) {
    this.#noteLatest([this.#current(notice)]);
    for (const list of [this.#seen, this.#dismissed]) remember(list, [edition(this.#current(notice))]);
    this.#redraw();
  }

  /** @param {Notice} notice as it was when its button was made */
  #current(notice) {
    return this.#all.find(({ topic }) => topic === notice.topic) ?? notice;
  }

  /** @param {Notice} notice */
  read(notice) {
    this.#sheet.open(() => {
      const current = this.#all.find(({ topic }) => topic === notice.topic);
      return current ? { title: say.alertNotice, subject: [noticeCard(current)] } : { title: say.noticeGone, subject: [] };
    });
  }

  /**
   * The sheet keeps the question as it was opened, so that no answer is to words that came meanwhile.
   * @param {Notice} asked
   * @param {boolean} [failed]
   */
  #ask(asked, failed = false) {
    const notice = this.#current(asked);
    const { question } = notice;
    if (!question) return this.read(notice);
    remember(this.#seen, question.words.map(wordKey));
    /** @type {(name: "end" | "keep", label: string) => Choice} */
    const choice = (name, label) => ({ name, label, pick: () => requestAnswer(question, name).then(({ value }) => value ?? this.#ask(notice, true)) });
    this.#sheet.open(() => ({
      title: say.hasItEnded,
      subject: [failed && make("p", "warn", say.answerUnsaved), noticeCard({ ...notice, beside: [] }), ...question.words.map((word) => wordCard(word))],
      effect: say.endOrKeep,
      choices: [choice("keep", say.keepNotice), choice("end", say.endNotice)],
    }));
  }

  /** @returns {Alert[]} */
  alerts() {
    const seen = new Set(this.#seen.get());
    return [...this.#editions(seen), ...this.doubts(seen)];
  }

  /**
   * @param {Set<string>} seen
   * @returns {Alert[]} one for each cancellation, however many notices it stands beside. The desk gets its questions instead.
   */
  doubts(seen = new Set(this.#seen.get())) {
    /** @type {Map<string, Alert>} */
    const alerts = new Map();
    for (const notice of this.#all.filter((other) => !ended(other))) {
      const { question } = notice;
      for (const word of question?.words.slice(0, 1) ?? cancellations(notice)) {
        const key = question ? `question ${notice.topic} ${question.id}` : wordKey(word);
        if (seen.has(key)) continue;
        alerts.set(key, {
          key, title: question ? say.hasItEnded : `${say.alertBeside}: ${notice.verified}`, official: true,
          text: `${advice(word)}\n${word.older ? `${say.saidBefore}:\n` : ""}${wording(word)}`, about: notice.text,
          see: () => this.#ask(notice),
          acknowledge: () => remember(this.#seen, [key, ...(question?.words ?? []).map(wordKey)]),
        });
      }
    }
    return [...alerts.values()];
  }

  /**
   * @param {Set<string>} seen
   * @returns {Alert[]}
   */
  #editions(seen) {
    const texts = new Map(this.#texts.get().filter(([, text]) => text.length < mostLetters)); // earlier releases cut the others short
    const fresh = this.#all.filter((notice) => !seen.has(edition(notice)) && !seen.has(ended(notice) ? inPart(notice) : asFarAsItCame(notice)));
    // However many had expired before they came, they are one alert, which waits behind all others.
    const stale = fresh.filter((notice) => !notice.withdrawn && expired(notice)).sort((a, b) => Number(!a.end_unsure) - Number(!b.end_unsure));
    return [...fresh.filter((notice) => !stale.includes(notice)), ...stale.slice(0, 1)].map((notice) => {
      const [before, last] = [texts.get(notice.topic), stale.includes(notice)];
      const unsure = last && notice.end_unsure;
      const kind = notice.withdrawn ? say.alertWithdrawn : last && !unsure ? say.alertExpired(stale.length) : notice.updated ? say.alertUpdated : say.alertNotice;
      return {
        key: asFarAsItCame(notice), title: `${kind}: ${notice.verified}`, official: true, quiet: last, last,
        text: unsure ? `${say.mayStand}\n${notice.text}` : notice.reason || (before && !ended(notice) ? news(notice, before) : notice.text),
        about: notice.reason || (before && !ended(notice)) ? notice.text : undefined,
        see: () => this.read(notice),
        acknowledge: () => this.#acknowledge(last ? this.#all.filter((other) => !other.withdrawn && expired(other)) : [this.#current(notice)]),
      };
    });
  }
}
