// Joins the parts of the desk's screen, and keeps it in step with the node.

import { Alerts } from "../alerts.js";
import { button, find, make, patch, setText, steadily } from "../dom.js";
import { Enrolling } from "../enrol.js";
import { CountyMap } from "../map/county.js";
import { request, requestBoard } from "../node.js";
import { Notices } from "../notices.js";
import { giveBack, Outbox } from "../outbox.js";
import { Polls } from "../polls.js";
import { noteSealing } from "../privacy.js";
import { deskOutbox, takenAtDesk } from "../recall.js";
import { draft, saveDraft } from "../storage.js";
import { Threads } from "../thread.js";
import * as words from "../words.js";
import { Alarms } from "./alarms.js";
import { Chosen } from "./call.js";
import { Dialogs } from "./dialogs.js";
import { listenToKeys } from "./keys.js";
import { List } from "./list.js";
import { cutOff } from "./network.js";
import { News } from "./news.js";
import { Orders } from "./orders.js";
import { speakToDesk, tally } from "./phrases.js";
import { Rosters } from "./rosters.js";
import { Tabs } from "./tabs.js";
import { takeCall } from "./taking.js";
import { ThreadBoard } from "./threads.js";

/**
 * @import { Tap } from "../map/chart.js"
 * @import { Answer, Board } from "../node.js"
 * @import { Desk } from "./shapes.js"
 */

const { say } = words;
const pollMs = 1000;
const manyMessages = 5000;
const wide = matchMedia("(min-width: 62rem)");

speakToDesk();
const alerts = new Alerts(redraw);
const alarms = new Alarms();
const news = new News();
const dialogs = new Dialogs();
const notices = new Notices(dialogs.sheet, redraw);
const enrolling = new Enrolling(dialogs.sheet, alerts);
const outbox = new Outbox(deskOutbox, {
  saved({ type }, { call }) {
    if (type === "separate") takenAtDesk.add(call);
    if (type === "separate" && !dialogs.sheet.isOpen) choose(call);
    else void refresh();
  },
  refused(letter, _, cause) {
    giveBack(letter);
    alerts.tell(`${letter.label} was refused: ${cause}`, false, letter.text);
    return [];
  },
  stopped(letter) {
    giveBack(letter);
    if (letter.unanswered > 0) alerts.tell(say.stoppedUnsure, true);
  },
});
const threads = new Threads({ sheet: dialogs.sheet, alerts, redraw, atDesk: true });
const parts = { alerts, dialogs, notices, outbox, threads, choose, redraw, refresh };
const messages = new ThreadBoard(parts);
const [list, chosen, rosters, orders] = [new List(choose, refresh, missed), new Chosen(parts), new Rosters(parts), new Orders(parts)];
const map = new CountyMap(find("#map", HTMLElement), tapped);
const panels = new Tabs(find("#panels", HTMLElement),
  [["list", "Calls"], ["call", "This call", "7"], ["map", "Map"], ["crews", "Crews", "8"], ["stations", "Stations", "9"], ["orders", "Orders", "0"], ["threads", "Messages", "-"]], (name) => {
    document.body.dataset.panel = name;
    redraw();
  });

/** @type {{desk: Desk, board: Board, at: Date} | undefined} the node's last answers */
let last;
/** @type {{text: string, acknowledged?: boolean} | undefined} why they are not those of now */
let fault;
const polls = new Polls();
let pollTimer = 0;
/** The call that the map was last moved to. */
let revealed = "";

/** @param {string} id */
function choose(id) {
  if (dialogs.takes.call) return dialogs.takes.call(id);
  dialogs.sheet.close();
  saveDraft("chosen", (chosen.id = id));
  panels.pick("call");
  find("#chosen", HTMLElement).scrollTop = 0;
  void refresh();
}

/** A try to choose a call was ignored. The next key must not be about the call before. */
function missed() {
  if (dialogs.sheet.isOpen) return;
  saveDraft("chosen", (chosen.id = ""));
  redraw();
}

/** @param {Tap} tap on calls that share a place goes to each in turn */
function tapped(tap) {
  const id = tap.calls[(tap.calls.indexOf(chosen.id) + 1) % tap.calls.length];
  if (dialogs.takes.place) dialogs.takes.place(tap);
  else if (id) choose(id);
  redraw();
}

/** @param {"overdue" | "waiting"} stage */
function showStage(stage) {
  if (!wide.matches) panels.pick("list");
  list.showAll(stage);
}

const showStations = () => panels.pick("stations");
const seeAlarm = { stations: showStations, power: showStations, jobs: () => showStage("overdue"), returned: () => showStage("waiting"), rations: () => panels.pick("crews") };

const openReport = () => open(`/assets/desk/report.html${location.search}`); // which has the token only if the browser cannot store it

/**
 * Says how far a long catch-up has got. A short one would only make the screen jump.
 * @param {Desk} desk
 */
function progress({ messages = 0, unread = 0, missing = 0 }) {
  const [left, all] = [unread + missing, messages + missing];
  return left >= manyMessages && `Catching up: ${Math.floor(100 * (1 - left / all))}% of about ${say.number(all)} messages. New calls show at once, and you can act on them. Older ones may be missing, or may have ended.`;
}

/** @type {(desk: Desk, board: Board) => [tone: string, text: string | false, remedy?: HTMLElement][]} */
const conditions = ({ office, station, ...desk }, board) => [
  ["bad", board.disk_full && "This node's disk is full, so what you send may not be saved."],
  ...alarms.standing.map((text) => /** @type {[string, string]} */ (["bad", text])),
  ["warn", (board.cut || board.kept_since_s !== undefined) && `${board.cut ? "This node needs more disk. It" : "A node with too little disk, this one or another,"} has given up calls${board.kept_since_s ? ` from before about ${words.time(board.kept_since_s)}` : ""}, so some that are open may be missing here.`],
  ["warn", board.other_release === true && "A node in range runs another release of Floodlight, so its calls cannot reach you. Put both on the same release."],
  ["warn", progress(desk)],
  ["", Boolean(board.beyond_thin_lines) && `A thin line leads to about ${board.beyond_thin_lines} of the nodes. Calls and notices cross it first, and check-ins when there is room. Other status does not.`],
  ["", board.rationed === true && "A slow line is full, so some check-ins and other status are being refused. Calls and notices still cross it first."],
  ["warn", Boolean(board.keyless_desks) && `Desks of this office that cannot read sealed details yet: ${board.keyless_desks}. Each gets the key once it has been linked with another.`],
  ["warn", orders.unsent],
  ["warn", !office && "This node does not trust its own key, so it can only watch."],
  ["warn", Boolean(office) && station?.kind !== "desk" && "Callers are not told that they have reached you. ", button("Name this station", "link name-station", () => rosters.nameOwn("desk"))],
  ["", Boolean(board.exercise) && `An exercise by ${board.exercise?.by} is running. Its calls say “${say.practice}”, and the others are real.`],
];

/** @type {(desk: Desk, board: Board) => void} */
function showFrame(desk, board) {
  const { office, counts: { open = 0, life = 0, people = 0 }, crews, stations } = desk;
  const beyond = cutOff(desk);
  const silent = stations.filter(({ id, alarm }) => alarm || beyond.has(id)).length;
  find("#new-order", HTMLButtonElement).disabled = !office;
  const [tone, linked] = words.links(board);
  setText(find("#office", HTMLElement), office || "Floodlight");
  setText(Object.assign(find("#links", HTMLElement), { className: `pill ${silent > 0 ? "warn" : tone}` }), linked.replace("phone", "node"));
  patch(find("#totals", HTMLElement), [
    life > 0 && make("span", "life", `${say.number(life)} with a life in danger`),
    make("strong", "", say.openCalls(open, desk.reading === true)), people > 0 && make("span", "", ` for at least ${say.people(people)}`),
  ]);
  patch(find("#conditions", HTMLElement), conditions(desk, board).map(([kind, text, remedy]) => text !== false && make("p", `condition ${kind}`, text, remedy)));
  const late = crews.filter(({ state }) => state === "overdue").length;
  const asked = notices.inForce.filter(({ question }) => question).length;
  panels.show((name) => ({
    list: tally(open), crews: tally(late || crews.filter(({ state }) => state !== "off").length, late > 0),
    stations: tally(silent || stations.length, silent > 0), orders: tally(asked || notices.inForce.length, asked > 0), threads: messages.tally,
  })[name]);
}

function showFault() {
  document.body.classList.toggle("away", Boolean(fault));
  find("#away", HTMLElement).hidden = !fault;
  setText(find("#away", HTMLElement), fault ? `${fault.text} ${last ? `What you see is from ${last.at.toLocaleTimeString()}.` : ""}` : "");
  document.title = `${fault ? "NOT CONNECTED · " : last?.desk.counts.open ? `(${say.number(last.desk.counts.open)}) ` : ""}Floodlight desk`;
}

/** @param {Desk} desk */
function showMap(desk) {
  const at = dialogs.takes.place ? dialogs.takes.picked?.() : [chosen.call, ...(chosen.call?.duplicates ?? [])].find((call) => call?.at)?.at;
  map.show(desk, orders.drawing ?? (at && [at]));
  const place = JSON.stringify([chosen.id, at]);
  if (at && place !== revealed) void map.chart().then((chart) => chart && (chart.reveal(at), (revealed = place)));
}

function redraw() {
  steadily(() => {
    const away = fault && !fault.acknowledged ? [{ key: "fault", title: fault.text, acknowledge: () => fault && (fault.acknowledged = true) }] : [];
    alerts.show([...away, ...news.alerts(choose), ...alarms.alerts(seeAlarm), ...messages.alerts(), ...notices.doubts()]);
    showFault();
    chosen.show(Boolean(fault));
    dialogs.sheet.redraw();
    if (!last) return;
    showFrame(last.desk, last.board);
    list.show(last.desk, chosen.id, Boolean(fault));
    rosters.show(last.desk);
    if (panels.current === "orders") orders.show(last.desk);
    if (panels.current === "threads") messages.show();
    showMap(last.desk);
  });
}

/** @param {Answer<unknown>} answer */
function explain({ status, error }) {
  if (status === 401 || status === 403) return "This screen is only for the desk. Open the link on the desk's sheet again.";
  return status && status !== 503 ? `This desk's node answers with an error: ${error ?? status}.` : "This desk's node is not answering, so no new call can show.";
}

/** Asks for the screen now, and again every second, whatever the answer. Only the latest request counts. */
async function refresh() {
  clearTimeout(pollTimer);
  const ended = polls.begin();
  const query = new URLSearchParams([["lists", "none"], ...[chosen.id, chosen.other].filter(Boolean).map((id) => ["shown", id])]);
  for (const part of [notices, news]) part.addTo(query);
  /** @type {[Answer<Desk>, Answer<Board>]} */
  const answers = await Promise.all([request(`/v1/desk?${list.query}`), requestBoard(query)]);
  const poll = ended(answers.every(({ value }) => value));
  if (poll === "late") {
    fault ??= { text: explain({}) };
    redraw();
  }
  if (poll !== "latest") return;
  pollTimer = setTimeout(refresh, pollMs);
  const [{ value: desk }, { value: board }] = answers;
  messages.update(desk?.office ? desk.threads : desk && []);
  if (desk && board) {
    [last, fault] = [{ desk, board, at: new Date() }, undefined];
    noteSealing(board);
    chosen.update(board, desk);
    notices.update(board);
    enrolling.update(board);
    alarms.update(desk, board);
    news.update(board, query);
    orders.update(desk);
    list.answered(desk);
    void map.refresh();
  } else {
    fault = { ...fault, text: explain(answers[desk ? 1 : 0]) };
  }
  redraw();
}

find("#new-call", HTMLElement).addEventListener("click", () => takeCall(dialogs, outbox, last?.board.exercise?.id));
find("#new-order", HTMLElement).addEventListener("click", () => {
  panels.pick("orders");
  orders.write();
});
find("#report", HTMLElement).addEventListener("click", openReport);
find("#enlarge", HTMLElement).addEventListener("click", () => setText(find("#enlarge", HTMLElement), document.body.classList.toggle("large-map") ? "Back to the list" : "Large map"));
setText(find("#map-key", HTMLElement), `${say.map.key} · links: blue, amber if the only known way, red if cut, grey if not heard since · a square is green if heard from in the last 10 minutes, and otherwise says when it was`);
listenToKeys(list, chosen, missed);
// A button that has just moved takes no pointer, so a press in its column was meant for it or for the one that it replaced.
for (const type of /** @type {const} */ (["pointerdown", "pointerup"])) {
  for (const [area, choosers] of Object.entries({ "#bars": ".see", "#crews": ".link" })) {
    find(area, HTMLElement).addEventListener(type, ({ target, clientX }) => {
      const boxes = [...document.querySelectorAll(`${area} ${choosers}[data-settling]`)].map((chooser) => chooser.getBoundingClientRect());
      if (target instanceof Element && !target.closest("button") && boxes.some(({ left, right }) => left <= clientX && clientX <= right)) missed();
    });
  }
}
wide.addEventListener("change", () => wide.matches && ["list", "map"].includes(panels.current) && panels.pick("call"));
chosen.id = draft("chosen");
panels.pick(wide.matches ? "call" : "list");
outbox.resume();
void refresh();
