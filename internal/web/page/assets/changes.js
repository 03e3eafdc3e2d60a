// Says what has changed in a call since its reader last saw it: to a caller the answers, and to a helper
// the caller's news and whatever else decides whether to go on.

import { lines } from "./dom.js";
import * as words from "./words.js";

/**
 * @import { Line } from "./alerts.js"
 * @import { Call, Post } from "./node.js"
 *
 * @typedef {object} Seen
 * @property {string} state
 * @property {string} news the id of the latest update
 * @property {string} [updates] the marks of all of them
 * @property {string} [coming] the mark of a helper who is on the way to the reader
 * @property {number} [heard] how much the caller had said
 * @property {string} [joined] the marks of what the callers of its duplicates have said
 * @property {string[]} [partners]
 * @property {string} answers the marks of some replies
 * @property {string} [lapsed] the same
 * @property {string} [sentHome] the mark of the reader's "on my way", if a close has made it void
 * @property {string} [graded] the danger that a desk has given it
 * @property {boolean} [own] the reader sent the call
 * @property {boolean} [disowned]
 * @property {boolean} [again] it is hers, and open though she had ended it
 *
 * @typedef {[title: string, lines: Line[]]} Change
 */

const { say } = words;

/** @param {Post} post */
const mark = ({ id }) => id.slice(0, 6);

/**
 * To a helper, it is no news that another is still on the way, unless they say more.
 * @type {(call: Call, reply: Post) => string}
 */
const answerMark = (call, reply) => (!call.mine && reply.act === "on_my_way" ? `${reply.fingerprint} ${reply.device};${reply.text && mark(reply)}` : mark(reply));

/** @type {(call: Call, reply: Post) => boolean} A crew that answers its own call does so under a second device. */
const isOwn = (call, reply) => Boolean(call.mine ? reply.by_caller || (reply.fingerprint === call.fingerprint && reply.device === `${call.as}+`) : reply.mine);

/** @param {Call} call gives the reader's last word as a helper, also on a call that it made */
export const ownWord = (call) => call.my_word ?? call.replies.find((reply) => isOwn(call, reply) && !reply.by_caller && !isNote(reply));

/** @param {Call} call gives its caller the mark of a helper who is on the way, to it or to a call that is joined to it */
export const comingMark = ({ mine, state, coming, replies }) =>
  replies.filter(({ act, outdated, unheeded }) => mine && state === "open" && coming > 0 && act === "on_my_way" && !outdated && !unheeded).map(mark)[0];

/** @param {Post} reply */
const callsResolved = ({ act, outdated, unheeded }) => (act === "resolved" || act === "close") && !outdated && !unheeded;

/** @param {Post} reply */
const isNote = ({ act }) => act === "note";

/** @param {Post} reply is another helper's, and changes who is on the way */
const comesOrGoes = ({ act, replaces, outdated, unheeded }) => (act === "on_my_way" ? !outdated && !unheeded : act === "withdraw" && replaces === "on_my_way");

/** @type {(a: Post, b: Post) => boolean} */
const sameWord = (a, b) => a.fingerprint === b.fingerprint && a.device === b.device && a.act === b.act && a.text === b.text;

/**
 * The replies that the reader must be told of.
 * @param {Call} call
 */
function telling(call) {
  const replies = call.state === "open" ? call.replies : [];
  const helping = call.my_word?.act === "on_my_way";
  return {
    answers: call.replies.filter((reply) => !isOwn(call, reply) &&
      (isNote(reply) || (replies.includes(reply) && (call.mine || reply.text !== "" || (helping && (callsResolved(reply) || comesOrGoes(reply))))))),
    lapsed: (call.mine ? replies : call.state === "open" && call.my_word ? [call.my_word] : [])
      .filter(({ act, lapsed, recalled, unconfirmed, role }) => act === "on_my_way" && (lapsed || (call.mine && role === "revoked") || (call.mine && recalled && unconfirmed))),
  };
}

/** @param {Call} call is another's, or one that the reader has reported and is now to go to */
const helps = (call) => !call.mine || call.job !== undefined || ownWord(call)?.act === "on_my_way";

/** @param {Call} call gives a helper the calls that are joined to it */
const joinedTo = (call) => (helps(call) ? call.duplicates ?? [] : []).filter((other) => !(call.mine && other.mine));

/** @param {Call} call gives a helper how each call stands that is joined to it, and what has been said on it, oldest first */
const joinedWords = (call) => joinedTo(call).filter((other) => call.state === "open" || other.state === "open").flatMap((other) => {
  const { state, danger, danger_by, my_word, replies } = call;
  const gist = [other.danger === "life" && say.page.life, other.text].filter(Boolean).join(". ");
  if (state !== "open") return { mark: `${mark(other)} left;`, text: `${say.stillNeedsHelp(other.code)} ${gist}` };
  // What a desk says on the main call goes to each of its duplicates too.
  const answers = other.replies.filter((reply) => other.state === "open" && !reply.mine && !reply.by_caller &&
    (reply.text || (my_word?.act === "on_my_way" && comesOrGoes(reply))) && !replies.some((here) => sameWord(here, reply)));
  const grader = other.danger === "life" && !(danger_by && danger === "life") && other.danger_by;
  return [
    { mark: mark(other), text: `${say.joinedTo(other.code)} ${gist}` },
    ...[...[...other.updates].reverse(), ...(other.note ? [other.note] : [])].map((post) => ({ mark: mark(post), text: `${other.code}: ${words.news(post)}` })),
    ...answers.reverse().map((reply) => ({ mark: answerMark(other, reply), by: reply, text: `${other.code}: ${answer(reply).text}` })),
    ...(grader ? [{ mark: `${mark(other)} life;`, text: `${other.code}: ${say.regraded(grader, true)}` }] : []),
    ...(other.state === "open" ? [] : [{ mark: `${mark(other)} ended;`, text: `${other.code}: ${words.callState(other)}. ${other.replies[0]?.text ?? ""}` }]),
  ];
});

/** @param {Call} call gives a helper the codes of the open calls that are joined to it */
const partners = (call) => joinedTo(call).filter((other) => call.state === "open" && other.state === "open").map(({ code }) => code);

/** @param {Call} call is one that the reader is going to, or was asked to */
const isSent = (call) => call.state === "open" && (call.job !== undefined || ownWord(call)?.act === "on_my_way");

/** @param {Call} call gives such a helper the danger that a desk has set */
const gradeOf = (call) => (isSent(call) && call.danger_by ? call.danger ?? "normal" : undefined);

/** @type {(call: Call, seen: Seen) => string | false} */
function regrading(call, { graded }) {
  const { danger_by, danger = "normal" } = call;
  if (!isSent(call) || danger === graded) return false;
  return danger_by ? say.regraded(danger_by, danger === "life") : graded !== undefined && lines(say.ungraded, danger === "life" && say.page.life);
}

/**
 * @param {Call} call
 * @returns {Seen}
 */
export function seenOf(call) {
  const { answers, lapsed } = telling(call);
  const ownEnd = call.mine && call.state !== "closed" && !call.ended_elsewhere;
  const word = call.state === "open" && call.my_word;
  return {
    sentHome: word && word.act === "on_my_way" && word.outdated && !word.lapsed && !word.recalled ? mark(word) : undefined,
    state: ownEnd ? "open" : call.state, news: call.mine || (call.abridged && !call.all_updates) ? "" : (call.updates[0]?.id ?? ""), heard: call.mine ? undefined : call.heard,
    answers: answers.map((reply) => answerMark(call, reply)).join(""), lapsed: lapsed.map(mark).join(""), own: call.mine, disowned: call.disowned,
    updates: call.mine ? undefined : call.updates.map(mark).join(""), coming: comingMark(call), graded: gradeOf(call), partners: partners(call),
    again: call.mine && call.asked_again, joined: joinedWords(call).map((said) => said.mark).join("") || undefined,
  };
}

/** @param {Post} reply */
const answer = (reply) => ({ by: reply, text: [words.replied(reply) + words.standing(reply), reply.text].filter(Boolean).join(". ") });

/**
 * @param {Call} call
 * @param {Seen} seen
 * @returns {Change | undefined}
 */
export function change(call, seen) {
  const joined = joinedWords(call).filter((said) => !seen.joined?.includes(said.mark));
  const parted = (seen.partners ?? []).filter((code) => call.state === "open" && !call.duplicates?.some((other) => other.code.startsWith(code) || code.startsWith(other.code)));
  const more = sentences(...joined, ...parted.map(say.parted), regrading(call, seen));
  // One who was going to a joined call says nothing on hers when the two are parted.
  const deserted = call.state === "open" && seen.coming !== undefined && call.coming === 0 && !call.replies.some((reply) => mark(reply) === seen.coming);
  const [title = deserted ? words.own(call).title : more.length > 0 && say.alertNews, said = []] = ownChange(call, seen) ?? [];
  return title ? [title, sentences(...said, ...more, deserted && say.noAnswer)] : undefined;
}

/** @type {typeof change} */
function ownChange(call, seen) {
  const told = telling(call);
  const answers = told.answers.filter((reply) => !seen.answers.includes(answerMark(call, reply))).reverse();
  const lapsed = told.lapsed.filter((reply) => !seen.lapsed?.includes(mark(reply)));
  const known = call.updates.findIndex(({ id }) => id === seen.news);
  const updates = call.mine ? [] : call.updates.slice(0, known < 0 ? undefined : known).reverse();
  const { state, again, sentHome = seen.sentHome } = seenOf(call);
  const newState = state !== seen.state || sentHome !== seen.sentHome; // it may have closed and opened between two polls
  if (call.disowned && !seen.disowned && call.state === "open") return [`${words.own(call).title}: ${words.callState(call)}`, sentences(words.disowned(call), ...answers.map(answer))];
  if (again && !seen.again) return [`${words.own(call).title}: ${words.callState(call)}`, sentences(say.openAfterEnd, ...answers.map(answer))];
  // A catch-up brings the latest messages first.
  const earlier = !call.mine && call.state === "open" && call.heard > (seen.heard ?? Infinity);
  const late = call.updates.filter((update) => earlier && !updates.includes(update) && seen.updates?.includes(mark(update)) === false).reverse().map(words.news);
  if (!newState && answers.length + lapsed.length + updates.length === 0) return earlier ? [say.alertNews, sentences(lines(say.earlierNews, ...late))] : undefined;
  if (call.mine) return forCaller(call, newState, answers, lapsed);
  const [title, said] = forHelper(call, newState, answers, lapsed, updates);
  return [title, sentences(late.length > 0 && lines(say.earlierNews, ...late), ...said)];
}

/** @type {(...parts: (Line | string | false | undefined)[]) => Line[]} */
const sentences = (...parts) => parts.flatMap((part) => (!part ? [] : typeof part === "string" ? { text: part } : part));

/**
 * What was said before a call closed is no news when it opens again.
 * @param {Post[]} answers oldest first
 * @param {boolean} reopened
 */
const sinceClose = (answers, reopened) => answers.slice(reopened ? answers.map(({ act, verified }) => act === "close" && Boolean(verified)).lastIndexOf(true) + 1 : 0);

/**
 * @param {Call} call
 * @param {boolean} newState
 * @param {Post[]} answers
 * @param {Post[]} lapsed
 * @returns {Change}
 */
function forCaller(call, newState, answers, lapsed) {
  const own = words.own(call);
  const title = `${own.title}: ${words.callState(call)}`;
  if (call.state !== "open") return [title, sentences(newState && call.replies[0]?.text, ...answers.map(answer), (call.state === "closed" || call.ended_elsewhere) && !call.exercise && own.closed)];
  const text = sentences(...sinceClose(answers, newState).map(answer), ...lapsed.map((by) => ({ by, text: by.recalled || by.role === "revoked" ? say.helperCalledBack : say.helperSilent })));
  return [answers.some(callsResolved) ? own.saidResolved : !newState && lapsed.length === 0 && answers.every(isNote) ? `${own.title}: ${say.newNote}` : title, text];
}

/**
 * @param {Call} call
 * @param {boolean} newState
 * @param {Post[]} answers
 * @param {Post[]} lapsed
 * @param {Post[]} updates
 * @returns {Change}
 */
function forHelper(call, newState, answers, lapsed, updates) {
  const news = updates.map(words.news).filter((text, i, all) => text !== all[i - 1]);
  if (call.state !== "open") return newState ? [call.job && !call.my_word ? say.crew.closed : say.alertClosed, sentences(words.callState(call), call.replies[0]?.text, ...news.map((text) => `${say.news}: ${text}`), ...answers.map(answer))] : [say.alertNews, sentences(...news, ...answers.map(answer))];
  const others = answers.some(callsResolved) ? say.alertResolved : answers.every(isNote) ? say.alertNews : answers.filter((reply) => !isNote(reply)).pop()?.act === "withdraw" ? say.alertTurnedBack : say.alertJoined;
  const title = newState ? say.alertReopened : updates.length > 0 ? say.alertNews : answers.length > 0 ? others : say.alertLapsed;
  const uncounted = call.my_word?.act === "on_my_way" && call.my_word.outdated && (newState || lapsed.length > 0);
  const reopening = newState && updates.length === 0 ? call.replies.filter(({ act }) => act === "withdraw").slice(0, 1) : [];
  return [title, sentences(...news, ...[...new Set([...reopening, ...sinceClose(answers, newState)])].map(answer), uncounted && say.notCounted)];
}
