// Puts facts into words, in the reader's language, that claim no more than the node knows.

import { isolated } from "./dom.js";
import { en } from "./en.js";
import { es } from "./es.js";
import { degreeMetres } from "./maplinks.js";
import { shutOut } from "./node.js";
import { coarseMetres, writePosition } from "./position.js";
import { Stored } from "./storage.js";

/** @import { Board, Call, Place, Post, Standing, Way } from "./node.js" */

const chosen = new Stored("language", "");
/** @param {string} language is "en", "es", or "" for the browser's own. Its region is the browser's. */
const localeOf = (language) => navigator.languages.find((tag) => new RegExp(`^${language || "e[ns]"}\\b`, "i").test(tag)) ?? (language || "en");

let locale = localeOf(document.documentElement.dataset.only ?? chosen.get());
export let spanish = /^es/i.test(locale);
export const say = { ...(spanish ? es : en) };

/** @type {{at?: Place, oldS?: number}} when the reader's position was taken, if that was long ago, and where it is while the node cannot measure from it */
let reader = {};

/** @type {(here: typeof reader, away: boolean) => void} */
export function measureFrom({ at, oldS }, away) {
  reader = { at: away ? at : undefined, oldS };
}

/** Changes the words that take the reader's phone for the one that runs Floodlight. */
export function speakToGuest() {
  Object.assign(say, say.guest, { troubles: { ...say.troubles, disk: say.guest.diskNotice } });
}

/** It does so in place: with the node away, a reload would lose the page and whatever it has yet to send. */
export function switchLanguage() {
  chosen.set((spanish = !spanish) ? "es" : "en");
  locale = localeOf(chosen.get());
  Object.assign(say, spanish ? es : en);
  [timeOnly, dateAndTime, dateOnly] = formats();
  translatePage();
}

/** Whether another tab has chosen the other language. */
export const switchedElsewhere = () => chosen.get() === (spanish ? "en" : "es");

/** Changes whenever the same facts would be put in other words. Times gain a date at midnight. */
export const phrasing = () => `${locale} ${new Date().toDateString()} ${JSON.stringify(reader)}`;

/** Fills in the fixed words of the page. */
export function translatePage() {
  document.documentElement.lang = spanish ? "es" : "en";
  document.querySelector("#language")?.setAttribute("lang", spanish ? "en" : "es");
  for (const [name, text] of Object.entries(say.page)) {
    for (const element of document.querySelectorAll(`[data-say=${name}]`)) element.textContent = text;
    for (const element of document.querySelectorAll(`[data-label=${name}]`)) element.setAttribute("aria-label", text);
    for (const element of document.querySelectorAll(`[data-hint=${name}]`)) element.setAttribute("placeholder", text);
  }
}

/** @param {string} text of an exercise. Its fixed lines are put into the reader's language, and the desk's own stay. */
export function exerciseWords(text) {
  const fixed = /** @type {const} */ (["notice", "note"]).flatMap((name) => [en, es].map(({ exercise }) => [exercise[name], say.exercise[name]]));
  return text.split("\n").map((line) => fixed.find(([from]) => from === line)?.[1] ?? line).join("\n");
}

/** @param {Place} at */
export const place = (at) => writePosition(at, spanish);

/** @param {number} metres */
export const distance = (metres) => (metres < 995 ? `${Math.round(metres / 10) * 10} m` : `${say.number(Number((metres / 1000).toFixed(metres < 99950 ? 1 : 0)))} km`);

/** @param {number} [metres] by which a position may be off */
export const margin = (metres = 0) => (metres > coarseMetres ? ` ±${distance(metres)}` : "");

/** @type {(from: Place, to: Place) => Way} as on a flat map, which is exact enough within a county */
export function toward(from, to) {
  const radian = Math.PI / 180;
  const [north, east] = [to.lat - from.lat, ((to.lon - from.lon + 540) % 360 - 180) * Math.cos(radian * (from.lat + to.lat) / 2)];
  return { metres: Math.hypot(north, east) * degreeMetres, degrees: (Math.atan2(east, north) / radian + 360) % 360 };
}

/** @param {Partial<Pick<Call, "code" | "at" | "way" | "within_m">>} call gives how far it is from the reader, and which way */
export function way({ code, at, way: measured, within_m: withinMetres }) {
  const { metres, degrees = 0 } = (code && at && reader.at ? toward(reader.at, at) : measured) ?? {};
  if (metres === undefined) return undefined;
  const from = reader.oldS ? `${say.fromWhereYouWere(time(reader.oldS, dateOnly))} ` : "";
  if (metres < 10) return from + say.near + margin(withinMetres);
  return `${from}${distance(metres)}${margin(withinMetres)} ${say.compass[Math.round(degrees / 45) % 8]} (${Math.round(degrees) % 360}°)`;
}

/**
 * Where a call is, for its row. The doubt comes first, as a narrow row loses its end.
 * @param {Pick<Call, "rivals" | "moved" | "maybe_moved" | "at" | "place" | "way" | "stale" | "at_s" | "within_m">} call
 */
export function whereabouts(call) {
  if (call.rivals?.some(givesPosition)) return say.twoPositions;
  if (call.moved && !call.at && !call.place) return call.maybe_moved ? say.mayHaveMoved : say.movedAway;
  const away = way(call);
  return away && `${call.stale && call.at_s ? `${say.asOf(time(call.at_s, dateOnly))} ` : ""}${away}`;
}

/** @param {NonNullable<Call["rivals"]>[number]} rival */
const givesPosition = ({ at, place, moved }) => Boolean(at || place || moved);

/** @param {NonNullable<Call["rivals"]>[number]} rival */
export const rival = ({ at, within_m, place: inWords, moved, people, name }) =>
  [at && place(at) + margin(within_m), inWords, people && say.people(people), name].filter(Boolean).join(", ") || (moved ? say.leftPosition : say.newCount);

/** @param {Call} call gives its number of people, or each that may be the latest */
export const headcount = ({ people, rivals = [] }) =>
  [people, ...rivals.map((other) => other.people)].flatMap((count) => (count ? say.people(count) : [])).join(` ${say.or} `);

/** @param {Intl.DateTimeFormatOptions} options */
const format = (options) => new Intl.DateTimeFormat(locale, options);
const formats = () => /** @type {const} */ ([format({ timeStyle: "short" }), format({ dateStyle: "short", timeStyle: "short" }), format({ dateStyle: "short" })]);
let [timeOnly, dateAndTime, dateOnly] = formats();

/** @param {number} unixSeconds */
export function time(unixSeconds, otherDays = dateAndTime) {
  const date = new Date(unixSeconds * 1000);
  return (date.toDateString() === new Date().toDateString() ? timeOnly : otherDays).format(date);
}

/** @param {Post} post one of this phone's own */
export const progress = (post) => (post.passed ? say.stepPassed : say.stepSaved);

/**
 * The words for a call that the reader sent.
 * @param {Pick<Call, "for_other" | "exercise">} call
 */
export function own({ for_other, exercise }) {
  const all = for_other ? say.theirs : say.hers;
  return exercise ? { ...all, title: `${say.practice} · ${all.title}` } : all;
}

/** @param {Call} call */
export function callState(call) {
  const state = call.old && call.state === "open" ? [say.mayHaveEnded] : [call.partial && say.incomplete, knownState(call)];
  return state.filter(Boolean).join(" · ");
}

/** @param {Call} call */
export const heading = (call) => (call.exercise ? `${say.practice} · ${callState(call)}` : callState(call));

/** @param {Call} call */
function knownState(call) {
  if (call.ended_elsewhere) return say.endedInYourName;
  if (call.state !== "open") return call.state === "closed" ? say.closedBy(call.closed_by ?? "") : say[call.state];
  if (call.said_resolved > 0) return `${call.coming > 0 ? say.coming(call.coming) : say.stillOpen} · ${say.saidResolved(call.said_resolved)}`;
  if (call.coming > 0) return say.coming(call.coming);
  if (call.checking && !call.mine) return say.checking;
  const why = call.asked_again ? say.askedAgain : call.reopened ? say.openAgain : call.lapsed_claims > 0 && say.wordLapsed;
  return [why, call.neighbours ? say.enrol.onlyNeighbours(call.neighbours) : say.noAnswer, call.unconfirmed_claims > 0 && say.unconfirmedClaims(call.unconfirmed_claims)].filter(Boolean).join(" · ");
}

/** @param {Standing} standing is one that the county believes */
export function vouched({ role = "neighbour", enrolled_as = "", vouched_by = "" }) {
  if (role === "desk") return isolated(enrolled_as);
  return role === "sheet" ? say.enrol.crewOf(isolated(vouched_by)) : say.enrol.member(isolated(enrolled_as), say.enrol.roles[role], isolated(vouched_by));
}

/** @param {Post} reply */
export function replied({ act, by_caller, verified, replaces, reopen, role, unheeded }) {
  if (unheeded && role === "neighbour") return act === "on_my_way" ? say.enrol.neighbourGoes : say.enrol.neighbourResolves;
  if (act === "withdraw" && verified && (reopen || replaces === "close")) return say.reopenedIt;
  if (act === "withdraw" && replaces) return replaces === "on_my_way" ? say.turnedBack : say.unresolved;
  return by_caller && act === "resolved" ? say.resolved : verified && act === "close" ? say.closedIt : act && act !== "notice" && act !== "reopen" ? say.acts[act] : "";
}

/** @param {Post} reply is followed by this, if it no longer counts */
export const standing = ({ outdated, lapsed, unconfirmed, recalled }) => (outdated ? ` (${recalled ? say.calledBack : lapsed ? say.lapsed : unconfirmed ? say.unconfirmed : say.outdated})` : "");

/** @param {Post} update gives the details that it changes, and its words */
function told({ placed, left, place: inWords, counted, people, graded, danger, text }) {
  return [graded && (danger === "life" ? say.page.life : say.lifeNoLonger), inWords ? say.nowAt(inWords) : left ? say.leftPosition : placed && say.moved, counted && (people ? say.nowPeople(people) : say.newCount), text].filter(Boolean).join(". ");
}

/** @param {Post} update */
export const news = (update) => told(update) || say.acts.update;

/**
 * Her answer to one crew's question may tell every crew where she is, so her latest note counts too.
 * @param {Call} call
 */
export const latestNews = ({ updates, note }) =>
  [updates.find(told) ?? [], note ?? []].flat().sort((a, b) => b.sent_s - a.sent_s).map(told).join(" · ") || say.acts.update;

/**
 * @param {Board} board
 * @returns {[tone: string, text: string][]}
 */
export function conditions(board) {
  const alone = board.links === 0 && !board.by_radio;
  /** @type {[boolean, string, string][]} */
  const all = [
    [shutOut(board), "warn", say.wrongLink],
    [board.disk_full, "bad", say.diskNotice],
    [alone, "warn", say.aloneNotice],
    [!alone && board.desk_silent === true, "warn", say.deskSilent],
    [board.mesh_full, "warn", say.busyNotice],
    [board.enrolment?.role === "revoked", "bad", (board.enrolment?.code ? say.enrol.own : say.enrol.guest).revoked],
  ];
  return all.filter(([applies]) => applies).map(([, tone, text]) => [tone, text]);
}

/**
 * How much of the past the lists hold, and what their distances are from.
 * @param {Board} board
 * @param {{at?: Place, metres: number, oldS?: number}} here the reader's own position, how far off it may be, and when it was taken, if that was long ago
 */
export function reach(board, { at, metres, oldS }) {
  const since = board.cut ? say.cut : board.kept_since_s && say.keptSince(time(board.kept_since_s));
  return [since, !at && board.calls.some((call) => call.at) && say.noDistances, board.missing > 0 && board.catching_up && say.toCome(board.missing), oldS && say.distancesFrom(time(oldS)), margin(metres) && say.distancesRough(margin(metres).trim())]
    .filter(Boolean).join(" ");
}

/**
 * What comes and goes from one second to the next is said here, where it moves nothing on the screen.
 * @param {Board} board
 * @returns {[tone: string, text: string]}
 */
export function links(board) {
  const linked = board.links === 0 ? say.alone : say.links(board.links);
  if (board.reading) return ["warn", `${linked} · ${say.loading}`];
  if (board.links === 0) return ["warn", linked];
  return board.catching_up ? ["warn", `${linked} · ${say.catchingUp}`] : [board.desk_silent ? "warn" : "good", linked];
}

/** @param {Call} call that its caller can no longer add to */
export const disowned = (call) => (call.can_end ? say.onlyEnd : own(call).disowned);
