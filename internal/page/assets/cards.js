// Draws calls and status messages.

import { button, make } from "./dom.js";
import * as words from "./words.js";

/** @import { Act, Call, Post } from "./node.js" */

/**
 * A name is a box of its own, so that no direction mark in it can reorder the fingerprint beside it.
 * @param {Post} post
 */
function byline(post) {
  return make("p", "byline",
    post.name ? make("bdi", "name", post.name) : undefined,
    post.mine ? make("span", "", "you") : post.name ? make("span", "", "unverified") : undefined,
    make("span", "key", post.fingerprint));
}

/** @param {Post} post */
function time(post) {
  const element = make("time", "", words.sentAt(post.sent_s));
  element.title = "By the sender's clock";
  return element;
}

/** @param {Post} post */
export function content(post) {
  const text = make("p", "text", post.text);
  text.dir = "auto";
  const facts = [
    post.people ? make("span", "fact", words.count(post.people, "person", "people")) : undefined,
    post.way && !post.mine ? make("span", "fact", words.way(post.way)) : undefined,
    post.at && make("span", "place", `${post.at.lat.toFixed(5)}, ${post.at.lon.toFixed(5)}`),
  ];
  return [
    post.binary && make("p", "hint", "This message is not plain text. What can be read of it:"),
    post.text !== "" && text,
    facts.some(Boolean) && make("p", "facts", ...facts),
    byline(post),
  ];
}

/** @param {Call} call one of this phone's own */
function steps(call) {
  const answered = call.coming + call.said_resolved > 0;
  /** @type {[boolean, string, string][]} */
  const all = [
    [true, "Saved on this phone", ""],
    [answered || call.passed === true, "Passed to a neighbour", "Not known to have left this phone"],
    [answered, "Answered by someone", "Nobody has answered yet"],
  ];
  return make("ol", "steps", ...all.map(([done, yes, no]) => make("li", done ? "done" : "", done ? yes : no)));
}

/** @param {Post} reply */
function replyRow(reply) {
  return make("li", "",
    make("p", "bar", make("strong", reply.act ?? "", reply.act && words.acts[reply.act]), time(reply)),
    ...content(reply),
    reply.mine && make("p", "progress", words.progress(reply)));
}

/**
 * @param {Call} call
 * @param {(call: Call, act: Act) => void} reply
 */
function actions(call, reply) {
  const going = call.replies.some((r) => r.mine && r.act === "on_my_way");
  /** @type {[Act, string, string][]} */
  const offers = call.mine
    ? [["cancel", "Cancel call", ""], ["resolved", "Help has come", ""]]
    : [["resolved", "Mark resolved", ""], going ? ["on_my_way", "New note", ""] : ["on_my_way", "On my way", "primary"]];
  return make("div", "actions", ...offers.map(([act, label, className]) => {
    const element = button(label, className, () => reply(call, act));
    element.dataset.act = act;
    return element;
  }));
}

/**
 * @param {Call} call
 * @param {(call: Call, act: Act) => void} reply
 */
export function callCard(call, reply) {
  const open = call.state === "open";
  const unlisted = call.coming + call.said_resolved - call.replies.filter((r) => r.fingerprint !== call.fingerprint).length;
  // Replies go under the buttons, so that a new one does not move them.
  const card = make("li", `card ${open ? "open" : "closed"}${call.coming > 0 ? " answered" : ""}`,
    make("div", "bar", make("h3", "", call.mine && open ? "Your SOS" : words.callState(call)), time(call)),
    ...content(call),
    call.mine && open && steps(call),
    open && actions(call, reply),
    call.replies.length > 0 && make("ol", "replies", ...call.replies.map(replyRow)),
    unlisted > 0 && make("p", "hint", `and ${words.count(unlisted, "more answer", "more answers")}`));
  card.dataset.key = call.id;
  return card;
}

/** @param {Post} post */
export function statusCard(post) {
  const card = make("li", "card",
    make("p", "bar", time(post), make("span", "progress", post.mine && words.progress(post))),
    ...content(post));
  card.dataset.key = post.id;
  return card;
}
