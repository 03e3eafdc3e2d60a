// Joins the parts of the page, and keeps it in step with the node.

import { Alerts } from "./alerts.js";
import { Another } from "./another.js";
import { tellUnsent } from "./app.js";
import { Caller, isHers, noteAsNews } from "./caller.js";
import { callCard, callRow, lostCard, statusCard } from "./cards.js";
import { Crew, jobHeading } from "./crew.js";
import { Crowds } from "./crowds.js";
import { announce, button, find, lines, make, patch, setText, steadily } from "./dom.js";
import { Enrolling } from "./enrol.js";
import { Exercise, translateExercise } from "./exercise.js";
import { Feed } from "./feed.js";
import { OwnForm, showRoom } from "./form.js";
import { CrewMap } from "./map/crew.js";
import { requestBoard, room, shutOut } from "./node.js";
import { Notices } from "./notices.js";
import { asksForHelp, ends, gistOf, giveBack, isUpdate, makesCall, Outbox } from "./outbox.js";
import { pollAfter, Polls } from "./polls.js";
import { noteSealing, translateSealed } from "./privacy.js";
import { Reader } from "./reader.js";
import { Recall } from "./recall.js";
import { trustStation } from "./region.js";
import { Safe } from "./safe.js";
import { Sheet } from "./sheet.js";
import { SOS } from "./sos.js";
import { draft, Field, kept, saveDraft } from "./storage.js";
import { ToDesk } from "./todesk.js";
import { currentView, replaceView, showView, startViews } from "./views.js";
import { pinned, Watch } from "./watch.js";
import * as words from "./words.js";

/**
 * @import { Board, Call, Post, Saved } from "./node.js"
 * @import { Letter, Pending } from "./outbox.js"
 * @import { Lost } from "./watch.js"
 */

const { say } = words;
const quietMs = 10000;
const mostShown = 201; // as in request.go

words.translatePage();
const search = kept(find("#search", HTMLInputElement));
const order = kept(find("#order", HTMLSelectElement));
const filter = kept(find("#filter", HTMLSelectElement));
const statusText = new Field("status-text");
const sendStatus = find("#send-status", HTMLButtonElement);

const alerts = new Alerts(draw);
const watch = new Watch();
const details = new OwnForm();
const sheet = new Sheet(() => reader.closed());
const notices = new Notices(sheet, draw);
/** @type {Outbox} */
const outbox = new Outbox("outbox", {
  address: (news) => caller.address(news), resume: (letter) => recall.resume(letter), refused, saved, stopped, changed: tellApp,
  holds: ({ type }) => type === "off" && crew.reporting,
});
const crew = new Crew(sheet, details, outbox);
const reader = new Reader(sheet, details, crew, sendReply);
const caller = new Caller(outbox, alerts, details);
const recall = new Recall(outbox, alerts, watch.ids);
const exercise = new Exercise(sheet, alerts);
const enrolling = new Enrolling(sheet, alerts);
const toDesk = new ToDesk(sheet, alerts, draw);
const sos = new SOS({ form: details, caller, exercise, outbox, sheet, alerts, redraw: draw });
const another = new Another(sheet, details, exercise, sendForAnother);
const safe = new Safe(sheet, outbox, alerts);
new CrewMap(sheet, notices, openCall);
const crowds = new Crowds(sheet, () => calls.restart());
/** @param {Call} call */
const drawCall = (call) => callRow(call, openCall);
/** @param {Post} post */
const drawStatus = (post) => statusCard(post, () => sheet.open(() => ({ title: say.page.statuses, subject: [statusCard(post)] })));
const calls = new Feed(find("#calls", HTMLElement), "calls", drawCall, refresh);
const statuses = new Feed(find("#statuses", HTMLElement), "status", drawStatus, refresh);

/** The list goes back to Nearest when the reader has a position again. */
let wantedOrder = order.value;
const polls = new Polls();
let callOffPoll = () => {};
/** @type {Board | undefined} */
let lastBoard;
let quietUntil = 0;
/** A call that was sent and is not in view yet: notices may fill the screen. */
let callOwed = "";

/** @param {string} id */
function openCall(id) {
  reader.open(id);
  void refresh();
}

/** Brings the fields up to date with their drafts, which another tab may have changed. */
function showForms() {
  sos.show();
  statusText.show();
  find("[value=distance]", HTMLOptionElement, order).disabled = !crew.here.at;
  const possibleOrder = wantedOrder === "distance" && !crew.here.at ? "latest" : wantedOrder;
  if (order.value !== possibleOrder) order.value = possibleOrder;
  sendStatus.disabled = !showRoom(find("#status-room", HTMLElement), room(statusText.typed, { name: details.name })) || statusText.typed === "";
}

/** @param {Letter} letter */
function sendForAnother(letter) {
  outbox.send(letter);
  if (makesCall(letter)) showView("help");
}

/**
 * @param {Call} call
 * @param {Letter} reply
 */
function sendReply(call, reply) {
  if (reply.intent.act === "update") return stillNeeded(call, reply.text);
  if (isHers(call) && (reply.text || ends(reply))) details.mayHaveMoved();
  if (isHers(call) && ends(reply)) Object.assign(reply, { hers: true, exercise: call.exercise });
  watch.add(call);
  outbox.send(call.mine && reply.intent.act === "note" && !caller.takesForOver(call) ? noteAsNews(call, reply) : reply);
  if (reply.intent.act === "on_my_way") crew.setsOut(call);
  draw();
}

/**
 * However she says that help is still needed, what she has typed about that call goes along.
 * @param {Call} call
 * @param {string} note
 */
function stillNeeded(call, note) {
  if (!isHers(call)) return another.open(call, note);
  details.fields.text.add(note);
  sos.stillNeeded(call.exercise);
}

/**
 * @param {Pending} message
 * @param {Saved} answer
 */
function saved(message, answer) {
  for (const part of [caller, recall, another, safe, crew, sos]) part.saved(message, answer);
  const [{ call, as }, { text, exercise, intent: { act, for_other } }] = [answer, message];
  if (makesCall(message) || asksForHelp(message)) {
    watch.addOwn({ id: call, text, for_other, as, exercise });
    callOwed = call;
  }
  if (ends(message)) watch.ended(call);
  const last = !outbox.pending.some((other) => other.turn > message.turn && other.call === call);
  if (((act === "withdraw" && !text) || act === "reopen") && last) watch.remove(call); // words may get an answer
  void refresh();
}

/**
 * @param {Pending} message that its call cannot take
 * @param {string} code
 */
function refused(message, code) {
  if (isUpdate(message)) return caller.callAgain(message);
  if (message.type === "safe") return safe.refused(message);
  giveBack(message);
  const call = [...watch.calls, ...watch.lost].find(({ id }) => id === message.call) ?? {};
  const hers = message.intent.side === "caller";
  const why = code === "call_ended" ? say.tooLate : hers ? words.own(call)[watch.calls.some(({ id }) => id === message.call) ? "disowned" : "wiped"] : say.notTaken;
  if (message.text || !(hers && code === "call_ended")) alerts.tell(why, false, lines(message.code, gistOf(message)));
  return [];
}

/** @param {Pending} message */
function stopped(message) {
  giveBack(message);
  for (const part of [caller, recall, crew, safe]) part.stopped(message);
}

/** It waits for the step under way, in which one message may give way to another. */
function tellApp() {
  queueMicrotask(() => tellUnsent(outbox.pending.length > 0 || sos.owesPosition || safe.owesPlea));
}

/** @param {string} id */
function dismissButton(id) {
  return button(say.dismiss, "dismiss", () => {
    watch.dismiss(id);
    draw();
  });
}

/** @param {Call} call one of this phone's own */
function ownCard(call) {
  const own = words.own(call);
  const stillNeed = () => stillNeeded(lastBoard?.my_calls.find(({ id }) => id === call.id) ?? call, "");
  const grave = call.said_danger === true && call.danger === "life";
  const sayDanger = () => {
    if (!isHers(call)) return another.sayDanger(call, !grave);
    if (grave) return sos.dangerPassed(call.exercise);
    caller.insist(call.id);
    if (details.fields.text.typed) details.privacy.keepSealed();
    details.danger.put("life");
    stillNeed();
  };
  const open = call.state === "open" && !call.disowned;
  return callCard(call, {
    stillNeed: button(own.stillNeed, "primary", stillNeed),
    life: open ? button(grave ? say.untellLife : say.tellLife, grave ? "link" : "wide life", sayDanger) : undefined,
    news: open && !isHers(call) ? button(say.doNews, "add-news", stillNeed) : undefined,
    end: open || (call.can_end && call.state === "open") ? button(own.end, "end", () => openCall(call.id)) : dismissButton(call.id),
  });
}

/** @param {Lost} call */
function ownLostCard(call) {
  const own = words.own(call);
  const pick = () => {
    if (!call.for_other) details.mayHaveMoved();
    outbox.send({ type: "reply", call: call.id, text: "", intent: { act: "cancel", side: "caller", as: call.as, version: call.version }, from: [call.id, ""] });
  };
  const ask = () => sheet.open(() => ({ title: own.title, effect: own.endEffect, subject: [lostCard(call)], choices: [{ name: "cancel", label: own.cancel, pick }] }));
  return lostCard(call, button(own.cancel, "end", ask), dismissButton(call.id));
}

/** @param {Call} call */
function pinnedRow(call) {
  const row = drawCall(call);
  const [waiting] = call.waiting?.slice(-1) ?? [];
  const job = call.state === "open" && (waiting ? say.unsent(waiting) : jobHeading(call));
  if (job) row.prepend(make("p", "job", job));
  if (call.state !== "open") row.append(dismissButton(call.id));
  return row;
}

/** @param {Call} call */
const speaksFor = (call) => isHers(call) && call.state === "open" && !call.disowned;

function draw() {
  steadily(showOwn);
  tellApp();
}

/** Draws all that depends on what this browser has sent, answered and acknowledged. */
function showOwn() {
  const watched = watch.calls;
  const own = [...watched, ...(lastBoard?.my_calls ?? []).filter(({ id }) => !watched.some((call) => call.id === id))].filter(({ mine }) => mine)
    .sort((a, b) => Number(speaksFor(b)) - Number(speaksFor(a)));
  const going = (lastBoard ? watched : crew.calls).map((call) => crew.expected(call))
    .filter((call) => !lastBoard || (!call.mine && pinned(call)) || ((call.mine || call.waiting?.length) && crew.calls.some(({ id }) => id === call.id)));
  safe.show(caller.calling()); // which may take an alert down
  alerts.show([...notices.alerts(), ...crew.alerts(openCall), ...toDesk.alerts(), ...watch.alerts(openCall)]);
  notices.show();
  crew.show();
  toDesk.show();
  find("#life", HTMLElement).hidden = sos.calling && !sos.practising && own.some(speaksFor);
  patch(find("#own", HTMLElement), [...own.map(ownCard), ...watch.lost.map(ownLostCard)]);
  patch(find("#going", HTMLElement), going.map(pinnedRow));
  find("#answered", HTMLElement).hidden = going.length === 0;
  find("#help .ability", HTMLElement).hidden = !sos.calling && own.length === 0;
  const { declared } = exercise;
  find("#practising", HTMLElement).hidden = !declared;
  setText(find("#practising", HTMLElement), declared ? (sos.practising ? say.exercise.running : say.exercise.yoursIsReal)(declared.by) : "");
  showForms();
  const owed = own.find((call) => call.id === callOwed);
  if (owed) {
    callOwed = "";
    find(`#own > [data-key="${owed.id}"]`, HTMLElement).scrollIntoView();
  }
  sheet.redraw();
}

/** @param {string} role */
function showRole(role) {
  saveDraft("role", (document.body.dataset.role = role));
  if (role === "resident" || role === "crew") words.speakToGuest();
  if (role === "resident" && currentView() === "calls") replaceView("help");
}

/**
 * @param {[tone: string, text: string]} links
 * @param {[tone: string, text: string, ...remedy: HTMLElement[]][]} conditions
 */
function showCondition([tone, text], conditions) {
  const pill = find("#links", HTMLElement);
  pill.className = `pill ${tone}`;
  setText(pill, text);
  patch(find("#conditions", HTMLElement), conditions.map(([kind, ...parts]) => make("p", `condition ${kind}`, ...parts)));
}

/** @param {Board} board */
function showLists(board) {
  const badge = find("#open-count", HTMLElement);
  badge.hidden = board.open === 0;
  setText(badge, say.number(board.open));
  setText(find("#calls-title", HTMLElement), board.open > 0 ? say.openCalls(board.open, board.reading) : say.callsTitle);
  setText(find("#calls .empty", HTMLElement), search.value.trim() || filter.value === "untaken" ? say.noMatch : say.noCalls);
  setText(find("#fingerprint", HTMLElement), board.fingerprint);
  document.title = board.open > 0 ? `(${say.number(board.open)}) Floodlight` : "Floodlight";
  setText(find("#reach", HTMLElement), words.reach(board, crew.here));
  crowds.show(board);
  document.body.classList.toggle("has-map", board.map === true);
  find("#to-desk", HTMLElement).hidden = !board.office;
  patch(find("#my-status", HTMLElement), [board.my_status && drawStatus(board.my_status)]);
  calls.show(board.calls, board.call_page, board.end);
  statuses.show(board.statuses.filter(({ id }) => id !== board.my_status?.id), board.status_page, board.end);
}

/**
 * Tells a screen reader of new calls from others, every few seconds at most.
 * @param {Board} before
 * @param {Board} now
 */
function announceCalls(before, now) {
  /** @param {Board} board */
  const others = (board) => board.open - board.my_calls.filter((call) => call.mine).length;
  if (others(now) <= others(before) || before.reading || performance.now() < quietUntil) return;
  quietUntil = performance.now() + quietMs;
  announce(`${say.newCall} ${say.openCalls(now.open, false)}.`);
}

/** @param {string[]} watched */
function boardQuery(watched) {
  const here = crew.here.at;
  const query = new URLSearchParams({ order: order.value, search: search.value });
  if (here) query.set("here", `${here.lat},${here.lon}`);
  if (filter.value === "untaken") query.set("untaken", "");
  for (const id of [...new Set([...watched, reader.id, ...crew.ids])].filter(Boolean).slice(0, mostShown)) query.append("shown", id);
  for (const part of [calls, crowds, statuses, notices, safe]) part.addTo(query);
  return query;
}

/**
 * @param {Board} board
 * @param {string[]} watched the calls that it was asked to show
 * @param {number} saves what `caller.saves` was then
 */
function showBoard(board, watched, saves) {
  if (lastBoard && board.role !== "resident") announceCalls(lastBoard, board);
  for (const job of shutOut(board) ? crew.calls : []) {
    if (job.mine) Object.assign(board.my_calls.find(({ id }) => id === job.id) ?? {}, { job: job.job, duplicates: job.duplicates });
    else board.shown.push(job);
  }
  lastBoard = caller.mark(board);
  translateExercise(board);
  const role = shutOut(board) && crew.calls.length > 0 ? "crew" : board.role; // so that its jobs stay in view
  if (role !== document.body.dataset.role) showRole(role);
  document.body.classList.toggle("shut-out", shutOut(board));
  showCondition(words.links(board), words.conditions(board));
  watch.update(board, watched);
  if (saves === caller.saves) caller.update(board, recall.update(board), watch.gone, watched);
  for (const part of [reader, notices, exercise, enrolling, sos, safe]) part.update(board);
  trustStation(board.station_at);
  showLists(board);
}

/**
 * A page cannot tell a refused certificate from a node that is away, and only opening a page shows the browser's
 * warning. That is done in a new tab: if the node is away, this one is still there to go on trying.
 */
const reconnect = () => void open("/", "_blank", "noopener");

/** Asks for the board now, and again later, whatever the answer. Only the latest request counts. */
async function refresh() {
  callOffPoll();
  const ended = polls.begin();
  const [watched, { saves }] = [watch.ids, caller];
  const { value: board, status } = await requestBoard(boardQuery(watched));
  const poll = ended(Boolean(board));
  if (poll === "late") steadily(() => showCondition(["bad", say.away], [["bad", say.awayNotice]]));
  if (poll !== "latest") return;
  // A hidden page with no call, job or thread to watch for asks for nothing, so it costs no battery and the node can drop its index.
  if (!document.hidden || watched.length > 0 || crew.name || toDesk.listening) callOffPoll = pollAfter(board, refresh, draw);
  if (board) for (const read of [noteSealing, translateSealed]) read(board);
  steadily(() => {
    crew.update(board);
    toDesk.update(board);
    words.measureFrom(crew.here, crew.away);
    if (!board) for (const feed of [calls, statuses]) feed.unanswered();
    if (board) showBoard(board, watched, saves);
    else if (status === 401 || status === 403) showCondition(["bad", say.refused], [["bad", say.refusedNotice]]);
    else if (status || location.protocol !== "https:") showCondition(["bad", say.away], [["bad", say.awayNotice]]);
    else showCondition(["bad", say.away], [["bad", say.unreachable, make("span", "why", ` ${say.ifItLasts}`), button(say.reconnect, "reconnect", reconnect)]]);
    draw();
  });
}

function switchLanguage() {
  words.switchLanguage();
  showRole(draft("role"));
  outbox.resume();
  draw();
  void refresh();
}

find("#details", HTMLElement).addEventListener("change", showForms);
order.addEventListener("input", () => (wantedOrder = order.value));
for (const control of [search, order, filter]) control.addEventListener("input", () => calls.restart());
statusText.element.addEventListener("change", showForms);
addEventListener("storage", () => steadily(showForms));
sendStatus.addEventListener("click", () => {
  outbox.send({ type: "status", text: statusText.typed, intent: { name: details.name }, from: [statusText.name, statusText.typed] });
  statusText.put("");
});
find("#language", HTMLElement).addEventListener("click", switchLanguage);
addEventListener("storage", () => words.switchedElsewhere() && switchLanguage());
document.addEventListener("visibilitychange", refresh);
startViews(sheet);
showRole(draft("role"));
watch.resume(crew.calls);
words.measureFrom(crew.here, true);
reader.resume();
outbox.resume();
draw();
void refresh();
