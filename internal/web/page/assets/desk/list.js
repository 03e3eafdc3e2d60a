// The table of calls. Its order is live, so it only chooses a call: nothing is sent from a row.

import { find, isolated, keyed, make, patch, setText, settle } from "../dom.js";
import * as words from "../words.js";
import { Floods, floodTag } from "./floods.js";
import { brief, jobStates, tally } from "./phrases.js";
import { Tabs } from "./tabs.js";

/** @import { Desk, Row, Stage } from "./shapes.js" */

const { say } = words;
const pageSize = 25;
/** For how long after the pointer has moved over the rows they keep their places. */
const aimMs = 2000;

/** @param {string} code */
const plainCode = (code) => code.toUpperCase().replace(/\W/g, "").replace(/O/g, "0").replace(/[IL]/g, "1");

/** @param {Row} row gives the calls that it stands for */
const members = (row) => [row, ...(row.duplicates ?? []).filter(({ state }) => state === row.state)];

/** @param {Row} row gives any doubt first, as a narrow column loses its end */
const placeOf = ({ place, grid, within_m, position_stale }) => (position_stale ? "Earlier: " : "") + (place || `${words.margin(grid ? within_m : 0)} ${grid ?? ""}`.trim());

/** @param {Row} row */
const where = (row) => members(row).map((call) => words.whereabouts({ ...call, maybe_moved: !call.updates?.some(({ moved }) => moved) }) || placeOf(call)).find(Boolean)
  ?? (row.via ? `via ${row.via}` : "");

/** @param {Row} row */
function headcount(row) {
  if (row.flood) return say.number(row.flood.people);
  const most = Math.max(...members(row).map(({ people = 0 }) => people));
  return most > 0 ? `${say.number(most)}${members(row).some(({ rivals }) => rivals?.some(({ people }) => people)) ? "?" : ""}` : "";
}

/** @param {Row} call has a text that ends with her first place */
const firstWords = ({ text = "", first_place: left }) => (left && `\n${text}`.endsWith(`\n${left}`) ? text.slice(0, -left.length) + say.wasAt(left) : text);

/** @param {Row} row gives its callers' latest words first */
function what(row) {
  const { exercise, partial, checking, reopened, duplicates } = row;
  const text = members(row).flatMap((call) => firstWords(call) || []).join(" · ");
  const news = members(row).flatMap(({ updates = [], replies = [] }) => [updates.find(({ text, act }) => text && act !== "note"), replies.find(({ act, by_caller }) => by_caller && act === "note")])
    .flatMap((said) => said?.text ?? []);
  const tags = [row.flood && floodTag(row.flood), exercise && say.practice, checking && say.checking, partial && say.incomplete, reopened && say.openAgain, duplicates && `${duplicates.length + 1} calls`];
  return [...tags.map((tag) => tag && make("span", "tag", tag)), ...news.flatMap((latest) => [make("bdi", "news", latest), " · "]), make("bdi", "", text)];
}

/**
 * @param {Row} row
 * @returns {[tone: string, text: string]}
 */
function standing(row) {
  const { stage, state, on_the_way, said_resolved, neighbours, replies = [], duplicates = [] } = row;
  if (stage === "ended") return ["", state];
  const tone = stage === "taken" ? "good" : stage === "assigned" ? "warn" : "bad";
  const jobs = [row, ...duplicates].flatMap(({ assignments = [] }) => assignments).sort((a, b) => Number(jobStates[b.state][0] === tone) - Number(jobStates[a.state][0] === tone));
  if (stage === "overdue" && jobs.every((job) => job.state === "ended")) return [tone, "lost its crew: the call that it was joined to has ended"];
  const goer = replies.find(({ act, outdated, unheeded }) => act === "on_my_way" && !outdated && !unheeded);
  const going = goer?.role === "crew" || goer?.role === "volunteer" ? goer.enrolled_as : goer?.name_unverified ?? goer?.enrolled_as;
  const unasked = stage === "waiting" && neighbours ? "waiting, with a neighbour going" : stage !== "taken" ? stage : said_resolved > 0 ? say.saidResolved(said_resolved) : on_the_way === 1 && going ? `on the way: ${isolated(going)}` : "on the way";
  const told = jobs.some((job) => jobStates[job.state][0] === tone);
  return [tone, [...(told ? [] : [unasked]), ...jobs.map((job) => `${jobStates[job.state][1]}: ${isolated(job.name)}`)].join(", ")];
}

/** @type {(className: string, ...children: (Node | string | false | undefined)[]) => HTMLElement} one that may be cut, so it has its whole text as a title */
function cell(className, ...children) {
  const element = make("td", className, ...children);
  return Object.assign(element, { title: element.textContent });
}

/** @type {(row: Row, chosen: string, left: boolean) => HTMLElement} */
const drawn = (row, chosen, left) => keyed(row.id, make("tr", `${row.stage} ${row.id === chosen ? "chosen" : ""} ${left ? "left" : ""}`,
  make("td", "", row.danger && row.danger !== "normal" && make("span", row.danger, row.danger === "life" ? say.lifeTag : row.danger)),
  make("td", "code", row.code),
  make("td", "", row.stage !== "ended" && brief(row.wait_s) + (row.wait_unsure ? "?" : "")),
  make("td", "people", headcount(row)),
  cell("", where(row)), cell("", ...what(row)), cell(...standing(row))));

export class List {
  #search = find("#find", HTMLInputElement);
  #element = find("#rows", HTMLElement);
  #skip = 0;
  /** @type {string[]} */
  #ids = [];
  /** Where the chosen call last stood, for the arrows to go on from once it has left. */
  #place = 0;
  #chosen = "";
  /** Enter was pressed in the search, whose answer may be yet to come. */
  #wantsFirst = false;
  /** @type {Row[]} */
  #rows = [];
  #aimingUntil = 0;
  /** The query that the rows are for. */
  #answered = "";
  #stages;
  #floods;
  #choose;

  /**
   * @param {(id: string) => void} choose
   * @param {() => void} refresh
   * @param {() => void} missed follows a click on a row that has only just moved
   */
  constructor(choose, refresh, missed) {
    this.#choose = choose;
    /** @param {number} skip */
    const turnTo = (skip) => {
      [this.#skip, this.#place] = [Math.max(0, skip), 0];
      refresh();
    };
    this.#floods = new Floods(() => turnTo(0));
    this.#stages = new Tabs(find("#stages", HTMLElement),
      [["open", "Open", "1"], ["waiting", "Waiting", "2"], ["assigned", "Asked", "3"], ["taken", "Taken", "4"], ["overdue", "Overdue", "5"], ["ended", "Ended", "6"]], () => {
        this.#floods.listed = "";
        turnTo(0);
      });
    this.#stages.mark("open");
    this.#search.addEventListener("input", () => {
      this.#floods.listed = "";
      turnTo(0);
    });
    this.#search.addEventListener("keydown", ({ key }) => {
      if (key !== "Enter" && key !== "Escape") return;
      this.#search.blur();
      if (key === "Escape") this.#search.value = "";
      else choose(""); // or the next key would be about the call before
      this.#wantsFirst = key === "Enter";
      turnTo(0);
    });
    find("#previous", HTMLElement).addEventListener("click", () => turnTo(this.#skip - pageSize));
    find("#next", HTMLElement).addEventListener("click", () => turnTo(this.#skip + pageSize));
    // A row that has just moved takes no pointer, which then meets the table.
    const table = find("#rows-table", HTMLElement);
    for (const type of ["pointermove", "pointerdown"]) table.addEventListener(type, () => (this.#aimingUntil = performance.now() + aimMs), { capture: true });
    table.addEventListener("mouseleave", () => (this.#aimingUntil = 0));
    table.addEventListener("click", ({ target }) => {
      const row = target instanceof Element ? target.closest("tr") : null;
      if (!row || row.matches("[data-settling]")) missed();
      else if (row.dataset.key) choose(row.dataset.key);
    });
  }

  /** @param {Stage} stage */
  showAll(stage) {
    this.#search.value = "";
    this.#stages.pick(stage);
  }

  get query() {
    return this.#floods.addTo(new URLSearchParams({ show: this.#stages.current, search: this.#search.value.trim(), skip: `${this.#skip}`, limit: `${pageSize}` }));
  }

  /** @param {Desk} desk is the answer to the present query */
  answered({ calls }) {
    // Other calls may quote a code.
    const typed = this.#search.value.trim();
    const named = calls.find((row) => [row, ...(row.duplicates ?? [])].some(({ code }) => plainCode(code) === plainCode(typed)));
    const first = named ?? (/^\w{3}(-\w{3}){1,2}$/.test(typed) && /[a-z]/i.test(typed) ? calls.find(({ code }) => plainCode(code).startsWith(plainCode(typed))) : calls[0]);
    const wanted = this.#wantsFirst && !this.#chosen && !document.body.matches(".sheet-open");
    this.#wantsFirst = false;
    if (this.#answered !== `${this.query}`) [this.#answered, this.#rows] = [`${this.query}`, []];
    if (wanted && first) this.#choose(first.id);
  }

  /** @param {1 | -1} by */
  step(by) {
    const next = this.#place + (this.#ids.includes(this.#chosen) ? by : Math.min(by, 0));
    const place = Math.max(0, Math.min(next, this.#ids.length - 1));
    const id = this.#ids[place];
    if (!id) return;
    [this.#place, this.#chosen] = [place, id]; // the next key may come before the node's answer
    this.#choose(id);
    this.#element.querySelector(".chosen")?.scrollIntoView({ block: "nearest" });
  }

  /**
   * Under a pointer, rows change in place. One that has left the page stays, dimmed, and new ones come last.
   * @param {Row[]} fresh
   */
  #placed(fresh) {
    const held = performance.now() < this.#aimingUntil ? this.#rows : [];
    return [...new Map([...held, ...fresh].map((row) => [row.id, row])).values()].slice(0, pageSize);
  }

  /** @type {(desk: Desk, chosen: string, away: boolean) => void} */
  show({ calls: fresh, counts, total = 0, reading }, chosen, away) {
    const unknown = away && this.#answered !== `${this.query}`;
    const before = this.#rows;
    const calls = (this.#rows = unknown ? [] : this.#placed(fresh));
    [this.#ids, this.#chosen] = [calls.map(({ id }) => id), chosen];
    if (this.#ids.includes(chosen)) this.#place = this.#ids.indexOf(chosen);
    const none = unknown ? "This list cannot be read until the node answers." : reading || total > 0 ? "Reading…" : this.#search.value.trim() ? `No call under this heading matches.${this.#stages.current === "ended" ? "" : " A closed call is under Ended."}` : "No call here.";
    const searching = this.#search.value.trim() !== "";
    const standsForFlood = (/** @type {Row} */ { flood }) => flood && !this.#floods.listed && !searching && (flood.calls > 1 || !flood.set_aside);
    this.#floods.show(fresh.find((row) => (this.#floods.listed ? row.flood?.id === this.#floods.listed : row.id === chosen && standsForFlood(row)))?.flood);
    patch(this.#element, calls.length > 0 ? calls.map((row) => drawn(standsForFlood(row) ? row : { ...row, flood: undefined }, chosen, !fresh.includes(row))) : [make("tr", "none", make("td", "empty", none))]);
    for (const [i, { id }] of before.entries()) if (calls[i] && calls[i].id !== id) settle(/** @type {Element} */ (this.#element.children[i]));
    this.#stages.show((name) => tally(counts[/** @type {Stage} */ (name)] ?? 0, name === "overdue"));
    setText(find("#range", HTMLElement), calls.length > 0 ? say.range(this.#skip + 1, this.#skip + calls.length, total) : "");
    find("#previous", HTMLButtonElement).disabled = this.#skip === 0;
    find("#next", HTMLButtonElement).disabled = this.#skip + pageSize >= total;
    if (this.#skip >= total) this.#skip = pageSize * Math.max(0, Math.ceil(total / pageSize) - 1);
  }
}
