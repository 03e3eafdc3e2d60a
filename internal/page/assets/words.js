// Puts facts into words that claim no more than the node knows.

/** @import { Board, Call, Post } from "./node.js" */

export const number = new Intl.NumberFormat("en").format;

/**
 * @param {number} n
 * @param {string} one
 * @param {string} many
 */
export const count = (n, one, many) => `${number(n)} ${n === 1 ? one : many}`;

/** @param {{metres: number, degrees: number}} way */
export function way({ metres, degrees }) {
  if (metres < 10) return "Within 10 m";
  const points = ["north", "north-east", "east", "south-east", "south", "south-west", "west", "north-west"];
  const distance = metres < 995 ? `${Math.round(metres / 10) * 10} m` : `${(metres / 1000).toFixed(metres < 99950 ? 1 : 0)} km`;
  return `${distance} ${points[Math.round(degrees / 45) % 8]} (${Math.round(degrees) % 360}°)`;
}

const timeOnly = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const dateAndTime = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {number} unixSeconds by the sender's clock */
export function sentAt(unixSeconds) {
  const sent = new Date(unixSeconds * 1000);
  return (sent.toDateString() === new Date().toDateString() ? timeOnly : dateAndTime).format(sent);
}

/** @param {Post} post one of this phone's own */
export const progress = (post) => (post.passed ? "Passed to a neighbour" : "Saved on this phone");

/** @param {Call} call */
export function callState(call) {
  if (call.state !== "open") return call.state === "cancelled" ? "Cancelled by the sender" : "Resolved by the sender";
  const said = [];
  if (call.coming > 0) said.push(`${number(call.coming)} on the way`);
  if (call.said_resolved > 0) said.push(`${count(call.said_resolved, "says", "say")} resolved`);
  return said.length > 0 ? `Open · ${said.join(" · ")}` : "Open · no answer yet";
}

export const acts = { on_my_way: "On my way", cancel: "Cancelled", resolved: "Says it is resolved" };

/**
 * @param {Board} board
 * @returns {[tone: string, text: string][]}
 */
export function notices(board) {
  /** @type {[boolean, string, string][]} */
  const all = [
    [board.disk_full, "bad", "This phone's storage is full. Free some space: until then messages may not be saved."],
    [board.links === 0, "warn", "This phone has no link to another. What you send waits here, and goes out when it has."],
    [board.mesh_full, "warn", "The mesh is full. SOS and answers still go; status messages wait."],
    [board.cut, "", "The earliest calls are not listed, because there are too many. The command “floodlight export” gives them all."],
  ];
  return all.filter(([applies]) => applies).map(([, tone, text]) => [tone, text]);
}

/**
 * What comes and goes from one second to the next is said here, where it moves nothing on the screen.
 * @param {Board} board
 * @returns {[tone: string, text: string]}
 */
export function links(board) {
  const linked = board.links === 0 ? "Alone" : count(board.links, "link", "links");
  if (board.reading) return ["warn", `${linked} · reading history`];
  if (board.links === 0) return ["warn", linked];
  if (!board.catching_up) return ["good", linked];
  return ["warn", `${linked} · catching up${board.missing > 0 ? `, ${number(board.missing)} to go` : ""}`];
}
