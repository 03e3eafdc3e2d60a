// Talks to the node. The shapes are those of board.go and of the HTTP API.

import { randomName, Stored } from "./storage.js";

/**
 * @typedef {"update" | "cancel" | "on_my_way" | "resolved" | "close" | "reopen" | "withdraw" | "note"} Act
 * @typedef {"triage" | "assign" | "unassign" | "join" | "split"} DeskAct
 * @typedef {"life" | "normal" | "low"} Danger
 * @typedef {"waiting" | "accepted" | "done" | "declined" | "overdue" | "recalled" | "ended"} JobState
 * @typedef {{id: string, crew: string, name: string, by: string, text?: string, state: JobState}} Assignment
 * @typedef {{lat: number, lon: number}} Place
 * @typedef {{metres: number, degrees: number}} Way
 *
 * @typedef {"desk" | "crew" | "station" | "volunteer" | "sheet" | "neighbour" | "revoked"} Role
 * @typedef {{role?: Role, enrolled_as?: string, vouched_by?: string}} Standing it has no role where no county is known
 * @typedef {Standing & {code?: string, may_enrol?: Role[]}} Enrolment the reader's own
 * @typedef {Standing & {code: string, taken?: number, keyed?: number}} Member
 *
 * @typedef {object} Post
 * @property {Role} [role]
 * @property {string} [enrolled_as]
 * @property {string} [vouched_by]
 * @property {boolean} [unheeded] it is a claim that keeps the call from nobody
 * @property {string} id
 * @property {string} fingerprint
 * @property {string} [verified]
 * @property {number} sent_s
 * @property {string} text
 * @property {boolean} [binary]
 * @property {string} [name]
 * @property {number} [people]
 * @property {Place} [at]
 * @property {number} [at_s]
 * @property {number} [within_m]
 * @property {string} [place] the position in words
 * @property {Danger} [danger]
 * @property {string} [via] the shelter that it was sent from
 * @property {boolean} [for_other]
 * @property {boolean} [reopen]
 * @property {string} [device]
 * @property {string} [as] the identity under which the reader sent it
 * @property {Act | "notice"} [act]
 * @property {boolean} [mine]
 * @property {boolean} [passed]
 * @property {boolean} [by_caller]
 * @property {boolean} [outdated]
 * @property {boolean} [lapsed]
 * @property {Act} [replaces]
 * @property {boolean} [unconfirmed]
 * @property {boolean} [recalled] a desk has since taken the job from its sender
 * @property {boolean} [placed]
 * @property {boolean} [left]
 * @property {boolean} [counted]
 * @property {boolean} [graded]
 * @property {boolean} [partial]
 *
 * @typedef {Post & {topic: string, why: "part" | "elsewhere" | "unclear" | "unordered" | "untied", cancels?: boolean, reason?: string, older?: boolean}} Word
 * @typedef {{topic: string, id: string, words: Word[]}} Question
 * @typedef {{stray?: boolean, beside?: Word[], question?: Question}} Doubts
 * @typedef {Post & Doubts & {topic: string, edition: string, same?: boolean, updated?: boolean, until_s?: number, behind_s?: number, end_unsure?: boolean, missing?: number, withdrawn?: boolean, reason?: string, declares?: boolean, outlines?: Place[][]}} Notice
 *
 * @typedef {object} Life
 * @property {string} code
 * @property {string} [grid]
 * @property {string} [danger_by] the office that set the danger
 * @property {boolean} [said_danger] the caller says that a life is in danger
 * @property {string} [reached] the office that has said that it has the call
 * @property {boolean} [reached_latest]
 * @property {Assignment[]} [assignments]
 * @property {Assignment} [job] the reader's own
 * @property {Call[]} [duplicates] all that are one emergency with it
 * @property {boolean} [former_main] it is among the duplicates of a call that was joined into it, and that it has ended without
 * @property {{id: string, code: string}} [under] the call that it is a duplicate of
 * @property {Way} [way]
 * @property {Place} [was_at]
 * @property {"age" | "news"} [stale]
 * @property {"open" | "cancelled" | "resolved" | "closed"} state
 * @property {string} [closed_by]
 * @property {boolean} [reopened]
 * @property {boolean} [checking]
 * @property {boolean} [old]
 * @property {boolean} [first_missing]
 * @property {boolean} [all_updates]
 * @property {boolean} [withdrawn_since_close]
 * @property {boolean} [repeated]
 * @property {boolean} [moved]
 * @property {boolean} [maybe_moved] she has not said so
 * @property {string} [first_place]
 * @property {(Details & {moved?: boolean})[]} [rivals] other values that she gave, which may be the later ones
 * @property {boolean} [asked_again]
 * @property {boolean} [unseen]
 * @property {boolean} [unheard]
 * @property {number} [missing]
 * @property {string} [exercise]
 * @property {string} version
 * @property {number} unconfirmed_claims
 * @property {number} coming
 * @property {number} [neighbours]
 * @property {boolean} [place_hidden]
 * @property {boolean} [seals_answers]
 * @property {"read" | "closed" | "missing"} [sealed]
 * @property {number} lapsed_claims
 * @property {number} said_resolved
 * @property {number} heard
 * @property {Post[]} updates
 * @property {Post[]} replies
 * @property {{id: string, code: string}} [takes_over] an open call in another row
 * @property {number} [more_updates]
 * @property {number} more_replies
 * @property {Post} [my_word]
 * @property {Post} [note] the caller's latest
 * @property {boolean} [abridged] as a row of the list, it lacks some updates, replies or duplicates
 * @property {boolean} [job_done] the reader has called its job resolved, however long ago
 * @property {string[]} [waiting] set by the page: what the outbox holds for it
 * @property {boolean} [ended_elsewhere] set by the page: it sent the call, and not its end
 * @property {boolean} [can_end] the reader can show that it is hers, though the node has lost its key
 * @property {boolean} [disowned] set by the page: it sent the call, under a key that the node no longer has
 *
 * @typedef {Post & Life} Call
 * @typedef {{as_of: string, as_of_s?: number, size: number, total: number, newer: number}} Paging
 *
 * @typedef {{call: string, code: string, life?: boolean, practice?: boolean, post: Post, sent?: string}} Heard
 *
 * @typedef {object} Board
 * @property {string} fingerprint
 * @property {"owner" | "desk" | "crew" | "resident"} role
 * @property {string} [office]
 * @property {string} [pass]
 * @property {Enrolment} [enrolment]
 * @property {import("./thread.js").Thread} [thread] the reader's with the desk
 * @property {string[]} [sealed_for]
 * @property {string} [seal_to]
 * @property {number} [keyless_desks]
 * @property {boolean} [map] the node has one
 * @property {{id: string, by: string, left_s: number}} [exercise]
 * @property {number} links
 * @property {boolean} [by_radio] the node's gateway hears another
 * @property {boolean} [desk_silent] the node knows of trusted desks, and hears none
 * @property {boolean} catching_up
 * @property {number} missing
 * @property {number} [kept_since_s]
 * @property {boolean} mesh_full
 * @property {boolean} disk_full
 * @property {boolean} [other_release]
 * @property {boolean} [rationed]
 * @property {number} [beyond_thin_lines]
 * @property {boolean} reading
 * @property {boolean} cut
 * @property {string} end
 * @property {Notice[]} [notices]
 * @property {string} notices_digest
 * @property {string} [news] what to wait for before asking again, in a crowd
 * @property {number} open
 * @property {Call[]} calls
 * @property {Paging} call_page
 * @property {{fingerprint: string, open: number, set_back: number}[]} crowds
 * @property {number} hidden
 * @property {Call[]} my_calls
 * @property {Call[]} shown
 * @property {Call[]} reopened
 * @property {Post[]} statuses
 * @property {Paging} status_page
 * @property {Post} [my_status]
 * @property {string[]} [check_ins_passed] of those that were asked about
 * @property {{id: string, name: string}[]} [own_check_ins] the reader's that stand, under the names that were asked about
 * @property {Place} [station_at]
 * @property {{words: Heard[], ended?: string[], next: string, more?: boolean}} [heard]
 *
 * @typedef {object} Preview of the end of an exercise, as in the API
 * @property {number} open
 * @property {{id: string, text: string, sent: string, updates?: {text: string}[]}[]} latest
 * @property {string} seen
 * @property {number} undoable
 * @property {{id: string, by: string}} [exercise]
 *
 * @typedef {Pick<Post, "name" | "people" | "at" | "at_s" | "within_m" | "place" | "danger"> & {hide_place?: boolean}} Details
 * @typedef {{phone?: string, private?: string, words?: "open" | "sealed"}} Privacy
 *
 * @typedef {object} Deed
 * @property {Act | DeskAct} [act]
 * @property {string} [crew]
 * @property {string} [into]
 * @property {boolean} [moved]
 * @property {boolean} [uncounted]
 * @property {boolean} [off]
 * @property {boolean} [for_other]
 * @property {string} [continues]
 * @property {string} [earlier]
 * @property {boolean} [unsure]
 * @property {string} [as]
 * @property {"caller" | "helper"} [side]
 * @property {string} [version] of the call, as it was on the screen
 *
 * @typedef {Details & Deed} Intent what the user did
 * @typedef {{id: string, call: string, as?: string}} Saved
 */

/**
 * @template T
 * @typedef {{value?: T, status?: number, code?: string, error?: string, retryAfterS?: number}} Answer with no status, none came
 */

const mostBytes = 1500;
export const patienceMs = 8000;
// A status may wait for room in the mesh.
const statusPatienceMs = 30000;
// The end of an exercise waits for all of history to be read, and saves a message for each call.
const exercisePatienceMs = 300000;

const clockSlackMs = 60000;
/** How far this phone's clock is ahead of the node's, to within the slack. */
let aheadMs = 0;
/** @type {Map<string, number>} the latest date of each desk's notices */
const latestNoticeMs = new Map();

const storedDevice = new Stored("device", randomName());
/** What tells this browser's messages from those of the node's other phones. */
export const device = storedDevice.get();
storedDevice.set(device);
/** Proves, once this browser is a guest, that the calls which it made as the desk are its own. */
const pass = new Stored("pass", "");

/**
 * Takes the token from the link that opened the page. It is kept in the page's storage, which belongs
 * to this port alone: a cookie would go to every server on the node's machine.
 */
function takeToken() {
  const stored = new Stored("token", "");
  const given = new URLSearchParams(location.search).get("token");
  if (given !== null) stored.set(given);
  if (given !== null && stored.lasting) history.replaceState(null, "", location.pathname);
  return () => stored.get();
}
export const token = takeToken();

/** @param {Board} board is a resident's though the page has a token, so it lacks others' calls */
export const shutOut = ({ role }) => role === "resident" && token() !== "";

/** A header is bytes. */
export const credentials = () => ({ Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(token()))}`, "Floodlight-Pass": pass.get() });

/** @param {string} [text] */
export const bytes = (text) => new TextEncoder().encode(text).length;

/**
 * The bytes that a message has left. It is negative for one that is too long.
 * @param {string} text
 * @param {Details} details
 */
export const room = (text, { name, place } = {}) => mostBytes - bytes(text) - bytes(name) - 2 * bytes(place);

/** @param {string} text may hold half of a surrogate pair, which the node would refuse */
const mended = (text) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(new TextEncoder().encode(text));

/**
 * @param {object} body
 * @param {Record<string, string>} [headers]
 */
const post = (body, headers) => ({
  method: "POST", headers: { "Content-Type": "application/json", ...headers },
  body: JSON.stringify(body, (_, value) => (typeof value === "string" ? mended(value) : value)),
});

/**
 * @template T
 * @param {string} path
 * @param {{method?: string, headers?: Record<string, string>, body?: string | Blob}} options
 * @param {number} ms
 * @param {AbortController} attempt
 * @returns {Promise<Answer<T>>}
 */
async function ask(path, options, ms, attempt) {
  const timer = setTimeout(() => attempt.abort(), ms);
  const askedMs = Date.now(); // the phone may sleep before it reads the answer
  try {
    const response = await fetch(path, { ...options, headers: { ...options.headers, ...credentials() }, signal: attempt.signal });
    const ahead = askedMs - Date.parse(response.headers.get("Date") ?? "");
    if (Math.abs(ahead - aheadMs) > clockSlackMs) aheadMs = ahead;
    const value = response.status === 204 ? {} : response.ok ? await response.json() : undefined;
    const problem = response.ok ? undefined : await response.json().catch(() => undefined);
    return { value, status: response.status, code: problem?.code, error: problem?.error, retryAfterS: Number(response.headers.get("Retry-After")) };
  } catch {
    return {};
  } finally {
    clearTimeout(timer);
  }
}

/**
 * @template T
 * @param {string} path
 * @param {object} [body]
 * @param {Record<string, string>} [headers]
 * @returns {Promise<Answer<T>>}
 */
export const request = (path, body, method = body ? "POST" : "GET", headers = undefined) => ask(path, { ...(body && post(body, headers)), method }, patienceMs, new AbortController());

/**
 * The earlier of this phone's time and the node's, in ms, since either clock may be fast.
 * @param {string} desk the fingerprint of one whose notices' dates can show that, by its clock, the node's is slow
 */
export const earliestNow = (desk) => Math.min(Date.now(), Math.max(Date.now() - aheadMs, latestNoticeMs.get(desk) ?? 0));

/** @param {Notice} notice ends later by as much as its desk's clock is behind both the node's and this phone's */
export const endS = ({ until_s = Infinity, behind_s = 0 }) => until_s + Math.max(0, behind_s + Math.min(aheadMs, 0) / 1000);

/**
 * @param {URLSearchParams} query
 * @returns {Promise<Answer<Board>>}
 */
export async function requestBoard(query) {
  query.set("device", device);
  /** @type {Answer<Board>} */
  const answer = await request(`/page/board?${query}`);
  if (answer.value?.notices?.every(({ same }) => !same)) latestNoticeMs.clear();
  for (const { same, fingerprint, sent_s } of answer.value?.notices ?? []) {
    if (!same) latestNoticeMs.set(fingerprint, Math.max(latestNoticeMs.get(fingerprint) ?? 0, 1000 * sent_s));
  }
  if (answer.value?.pass && answer.value.pass !== pass.get()) pass.set(answer.value.pass);
  return answer;
}

/** As longestHold in news.go. */
const longestHoldMs = 20000;

/**
 * Ends once the board is worth asking for again.
 * @param {string} news of the last one
 * @param {AbortController} attempt
 * @returns {Promise<Answer<object>>}
 */
export const requestNews = (news, attempt) => ask(`/page/news?after=${news}`, {}, longestHoldMs + patienceMs, attempt);

/**
 * @param {import("./outbox.js").Pending} letter
 * @param {AbortController} attempt takes back a status that is waiting
 * @returns {Promise<Answer<Saved>>}
 */
export async function requestSave({ type, text, call, intent, privacy, sealTo, exercise, key, raw }, attempt) {
  const headers = { "Idempotency-Key": key };
  if (type === "off") return ask("/v1/crews", post({ ...intent, device }), patienceMs, attempt);
  if (type === "safe") return ask(call ? `/v1/safe/${call}/withdraw` : "/v1/safe", post({ text: text || undefined, ...intent, device }, headers), statusPatienceMs, attempt);
  if (type !== "status" && !raw) {
    const body = { text, ...intent, ...privacy, seal_to: sealTo || undefined, device, exercise: call ? undefined : exercise };
    return ask(call ? `/v1/calls/${call}/acts` : "/v1/calls", post(body, headers), patienceMs, attempt);
  }
  const body = { kind: type === "status" ? "status" : "sos", ...(raw ? { text: raw } : { text, name: intent.name, device }) };
  /** @type {Answer<{id: string}>} */
  const { value, ...answer } = await ask("/v1/messages", post(body, headers), type === "status" ? statusPatienceMs : patienceMs, attempt);
  return { ...answer, value: value && { id: value.id, call: call ?? value.id } };
}

/** @returns {Promise<Answer<Preview>>} of all the open calls that are marked as practice */
export function requestPreview() {
  return ask("/v1/exercise?unmarked=false&all=true", {}, exercisePatienceMs, new AbortController());
}

/**
 * @param {"start" | "end" | "undo"} step
 * @param {object} order
 * @returns {Promise<Answer<{calls?: number}>>}
 */
export function requestExercise(step, order) {
  return ask(`/v1/exercise/${step}`, post(order), exercisePatienceMs, new AbortController());
}

/**
 * @param {Question} question
 * @param {"end" | "keep"} answer
 * @returns {Promise<Answer<object>>}
 */
export const requestAnswer = ({ topic, id }, answer) => request("/v1/notices/answers", { topic, question: id, answer });

/**
 * @param {Blob} frame
 * @returns {Promise<Answer<{code?: string}>>}
 */
export const requestScan = (frame) => ask("/page/scan", { method: "POST", body: frame }, patienceMs, new AbortController());
