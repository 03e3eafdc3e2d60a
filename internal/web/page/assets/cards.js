// Draws calls, notices and status messages.

import { button, keyed, lines, make } from "./dom.js";
import * as words from "./words.js";

/**
 * @import { Call, Post } from "./node.js"
 * @import { Lost } from "./watch.js"
 */

const { say } = words;
const excerptPattern = /^(?:[^\n]{0,200}\n){0,3}[^\n]{0,200}/u;

/** @param {string} name under which the node trusts a key */
export const badge = (name) => make("span", "verified", `✓ ${say.verified}: `, make("bdi", "", name));

/** @param {Post} post */
const isDoubted = ({ role }) => role === "neighbour" || role === "revoked";

/**
 * A helper, as the county knows it. Only a grant gives the badge, and any other name stands in quotes.
 * @param {Post} post
 */
function helper(post) {
  const { role = "neighbour", name } = post;
  const typed = name && role !== "crew" && role !== "volunteer" && make("span", "typed", "“", make("bdi", "", name), "”");
  return [isDoubted(post) ? make("span", "doubted", say.enrol.roles[role]) : make("span", "enrolled", `✓ ${words.vouched(post)}`), typed && " ", typed];
}

/**
 * A name is a box of its own, so that no direction mark in it can reorder the fingerprint beside it.
 * @param {Post} post
 */
function byline(post) {
  if (post.role && !post.verified) return make("p", "byline", ...helper(post), post.mine && make("span", "", say.you), make("span", "key", post.fingerprint));
  return make("p", "byline",
    post.verified ? badge(post.verified) : undefined,
    post.name ? make("bdi", "name", post.name) : undefined,
    post.mine ? make("span", "", say.you) : post.name ? make("span", "", say.unverified) : undefined,
    post.via ? make("span", "via", `${say.via} `, make("bdi", "", post.via)) : undefined,
    make("span", "key", post.fingerprint));
}

/**
 * Who spoke, within a sentence. Anyone can type any name, and only a trusted key has the badge.
 * @param {Post} post
 */
export function speaker(post) {
  const { verified, name, by_caller } = post;
  if (by_caller) return say.theCaller;
  if (verified) return badge(verified);
  if (post.role) return make("span", "", ...helper(post));
  return name ? make("span", "", make("bdi", "", name), ` (${say.unverified})`) : say.aHelper;
}

/** @param {Post} post */
export function time(post) {
  return Object.assign(make("time", "", words.time(post.sent_s)), { title: say.senderClock });
}

/**
 * @param {string} className
 * @param {string} text what a stranger wrote
 */
export function quote(className, text) {
  return text !== "" && Object.assign(make("p", className, text), { dir: "auto" });
}

/**
 * @param {string} text
 * @param {() => void} [readAll] cuts a long text short, and shows the whole
 */
export function prose(text, readAll) {
  const start = readAll ? [...(excerptPattern.exec(text)?.[0] ?? "")].slice(0, 200).join("") : text;
  return readAll && start !== text ? [quote("text", `${start}…`), button(say.readAll, "link", readAll)] : [quote("text", text)];
}

/** @param {Post & Partial<Call>} post */
export function facts(post) {
  const { people, mine, at, at_s, within_m, was_at, place, moved, danger, grid } = post;
  const way = mine ? undefined : words.way(post);
  const all = [
    (mine ? post.said_danger ?? (!post.code && danger === "life") : danger === "life") && make("span", "fact life", say.page.life),
    !mine && post.said_danger && danger !== "life" && make("span", "warn", say.saidLife),
    people ? make("span", "fact", say.people(people)) : undefined,
    way ? make("span", "fact", way) : undefined,
    at && make("span", "place", words.place(at), words.margin(within_m)),
    grid ? make("span", "grid", `USNG ${grid}`) : undefined,
    place ? make("span", "in-words", `${say.positionInWords("")}`, make("bdi", "", place)) : undefined,
    place && !at && post.stale === "news" ? make("span", "warn", say.beforeNews) : undefined,
    at && at_s && post.stale ? make("span", "warn", post.stale === "news" ? say.placedBeforeNews(words.time(at_s)) : say.placedAt(words.time(at_s))) : undefined,
    was_at ? make("span", "warn", (post.maybe_moved ? say.earlierInWords : say.movedFrom)(words.place(was_at))) : moved && !at && !place && make("span", "warn", say.movedAway),
  ];
  return all.some(Boolean) && make("p", "facts", ...all);
}

/**
 * @param {Post & Partial<Call>} post
 * @param {() => void} [readAll]
 */
export function content(post, readAll) {
  return [post.binary && make("p", "hint", say.binary), ...prose(post.text, readAll), facts(post), byline(post)];
}

/** @param {Call} call or one that is joined to it is open, with a life in danger */
export const anyLife = (call) => [call, ...(call.duplicates ?? [])].some(({ danger, state }) => danger === "life" && state === "open");

/** @param {Call} call */
function tone(call) {
  return call.state !== "open" ? "closed" : call.coming > 0 ? "open answered" : (call.said_resolved > 0 || call.old || call.checking) && !call.mine ? "open claimed" : "open";
}

/**
 * Every row has the same height whatever it holds, so that no change to a call moves another.
 * @param {Call} call
 * @param {(id: string) => void} open
 */
export function callRow(call, open) {
  const update = call.first_missing && words.latestNews(call) === call.text ? undefined : call.updates[0] ?? call.note;
  const about = [call.mine && words.own(call).title, words.headcount(call), !call.mine && words.whereabouts(call)];
  // Her first words may name a place that she has left, so the present one comes before them.
  const place = call.place && (call.place === call.first_place ? call.place : (call.stale === "news" ? say.earlierAt : say.nowAt)(call.place));
  const gist = [place, call.text].filter(Boolean).join(" · ");
  const row = keyed("row", button("", "row", () => open(call.id)));
  row.append(
    make("span", "bar", make("strong", "state line", anyLife(call) && make("span", "life", say.lifeTag), words.heading(call)), time(call.updates[0] ?? call)),
    make("span", "gist", quote(update ? "line" : "lines", gist), update && make("p", "line news", `${say.news}: `, make("bdi", "", words.latestNews(call)))),
    make("span", "bar hint",
      make("span", "line", about.filter(Boolean).map((fact) => `${fact} · `).join(""), call.via && make("bdi", "", `${call.via} · `), make("bdi", "", call.name ?? call.fingerprint)),
      make("span", "opener", make("span", "code", call.code), " ›")));
  return keyed(call.id, make("li", `card ${tone(call)}`, row));
}

/** @param {Call} call one of this phone's own */
function steps(call) {
  const [update] = call.updates;
  const passed = (update ?? call).passed === true || (!update && call.replies.some((r) => r.fingerprint !== call.fingerprint));
  /** @type {[boolean, string, string][]} */
  const all = [
    [true, say.stepSaved, ""],
    call.reached && call.reached_latest ? [true, say.stepReached(call.reached), ""] : [passed, say.stepPassed, say.stepNotPassed],
    [call.coming > 0, words.own(call).coming(call.coming), call.neighbours ? say.enrol.onlyNeighbours(call.neighbours) : say.noAnswer],
  ];
  return make("ol", "steps", ...all.slice(call.disowned ? -1 : 0).map(([done, yes, no]) => make("li", done ? "done" : "", done ? yes : no)));
}

/** @param {Post} reply */
function replyRow(reply) {
  return make("li", reply.outdated ? "outdated" : "",
    make("p", "bar", make("strong", reply.unheeded ? "" : reply.act ?? "", words.replied(reply), words.standing(reply)), time(reply)),
    ...content(reply),
    reply.mine && make("p", "progress", words.progress(reply)));
}

/**
 * The whole of a call, with the latest first.
 * @param {Call} call
 * @param {{stillNeed: HTMLElement, life?: HTMLElement, news?: HTMLElement, end: HTMLElement}} [buttons] for its caller
 * @returns {HTMLElement}
 */
export function callCard(call, buttons) {
  const own = call.mine === true && call.state === "open";
  const story = [...call.updates, ...(call.first_missing && !call.repeated ? [] : [call])].map((post) => make("li", "",
    post === call && call.repeated ? make("p", "bar hint", say.repeated) : call.updates.length > 0 && make("p", "bar hint", post === call ? say.firstCall : say.news, time(post)),
    post.binary && make("p", "hint", say.binary),
    quote("text", post === call ? lines(call.text, call.first_place && !call.place?.includes(call.first_place) && say.wasAt(call.first_place)) : words.news(post))));
  return keyed(call.id, make("li", `card whole ${tone(call)}`,
    make("div", "bar", make("h3", "state", own ? words.own(call).title : words.heading(call)), call.updates.length === 0 && time(call)),
    ...(call.waiting ?? []).map((gist) => make("p", "condition warn", say.unsent(gist))),
    call.abridged && make("p", "condition warn", say.abridged),
    call.for_other && !own && make("p", "hint", call.mine ? words.own(call).title : say.forOther),
    own && call.said_resolved > 0 && make("p", "condition bad", words.own(call).saidResolved),
    own && call.said_resolved > 0 && buttons && make("div", "actions", buttons.stillNeed),
    own && call.disowned && make("p", "condition warn", words.disowned(call)),
    own && steps(call),
    own && call.reached && !call.reached_latest && make("p", "hint", say.reachedEarlier(call.reached)),
    make("p", "hint", `${own ? say.yourCode : say.code} `, make("strong", "code", call.code)),
    call.under && make("p", "hint", say.joinedTo(call.under.code)),
    call.job && call.job.state !== "declined" && call.state === "open" && make("div", "job", make("strong", "", say.crew.from(call.job.by)), quote("text", call.job.text ?? "")),
    buttons?.life,
    call.mine === true && call.state === "closed" && !call.exercise && make("p", "condition bad", words.own(call).closed),
    !call.mine && call.state === "open" && call.my_word?.act === "on_my_way" && call.my_word.outdated &&
      make("p", "condition warn", call.my_word.role === "revoked" ? say.enrol.own.revoked : call.my_word.recalled && !call.job ? say.crew.takenBack(call.code) : say.notCounted),
    call.state === "open" && call.my_word?.unheeded && !call.my_word.outdated && make("p", "condition warn", say.enrol.stillWaiting),
    call.partial && make("p", "condition warn", call.first_missing ? say.firstMissing : call.missing ? say.missing(call.missing) : say.someMissing),
    call.sealed && make("p", call.sealed === "missing" ? "condition warn sealing" : "hint sealing", say.seal.states[call.sealed]),
    call.unseen && call.state === "open" && make("p", "condition warn", say.closeHadNotSeen),
    call.rivals && make("p", "condition warn rivals", `${call.mine ? say.yourRivals : say.rivals} `, make("bdi", "", call.rivals.map(words.rival).join("; "))),
    make("ol", "story", ...story, !call.abridged && call.more_updates ? make("li", "hint", say.earlierUpdates(call.more_updates)) : undefined),
    facts(call),
    byline(call),
    buttons && make("div", "actions", buttons.news, buttons.end),
    call.duplicates && make("div", "duplicates", make("strong", "", say.duplicates), make("ol", "", ...call.duplicates.map((other) => callCard(other)))),
    call.replies.length > 0 && make("ol", "replies", ...call.replies.map(replyRow)),
    call.replies.length > 0 && call.more_replies > 0 && make("p", "hint", say.earlier(call.more_replies))));
}

/**
 * One of this browser's calls that the node no longer has.
 * @param {Lost} call
 * @param {HTMLElement[]} buttons
 */
export function lostCard(call, ...buttons) {
  return keyed(`lost ${call.id}`, make("li", "card whole lost",
    make("h3", "state", words.own(call).title), make("p", "condition warn", say.lost), quote("text", call.text), buttons.length > 0 && make("div", "actions", ...buttons)));
}

/**
 * @param {Post} post
 * @param {() => void} [readAll]
 */
export function statusCard(post, readAll) {
  return keyed(post.id, make("li", post.outdated ? "card replaced" : "card",
    make("p", "bar", time(post), make("span", "progress", post.mine && words.progress(post))),
    (post.act === "notice" || post.act === "withdraw") && make("p", "warn", say.notOfficial),
    (post.act === "withdraw" || post.outdated) && make("p", "", make("strong", "", post.outdated ? say.replacedSince : say.withdrawsNotice)),
    ...content(post, readAll)));
}
