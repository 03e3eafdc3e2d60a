// Talks to the node. The shapes are those of board.go, and the body format that of package calls.

/**
 * @typedef {"on_my_way" | "cancel" | "resolved"} Act
 *
 * @typedef {object} Post
 * @property {string} id
 * @property {string} fingerprint
 * @property {number} sent_s
 * @property {string} text
 * @property {boolean} [binary]
 * @property {string} [name]
 * @property {number} [people]
 * @property {{lat: number, lon: number}} [at]
 * @property {{metres: number, degrees: number}} [way]
 * @property {Act} [act]
 * @property {boolean} [mine]
 * @property {boolean} [passed]
 *
 * @typedef {Post & {state: "open" | "cancelled" | "resolved", coming: number, said_resolved: number, replies: Post[]}} Call
 *
 * @typedef {object} Board
 * @property {string} fingerprint
 * @property {number} links
 * @property {boolean} catching_up
 * @property {number} missing
 * @property {boolean} mesh_full
 * @property {boolean} disk_full
 * @property {boolean} reading
 * @property {boolean} cut
 * @property {number} page_size
 * @property {number} open
 * @property {number} closed
 * @property {Call[]} calls
 * @property {Call[]} my_calls
 * @property {Call[]} shown
 * @property {number} status_count
 * @property {Post[]} statuses
 * @property {Post[]} my_status
 *
 * @typedef {{name?: string, people?: number, at?: [number, number], act?: Act, call?: string}} Trailer
 */

export const maxBodyBytes = 2048;
const trailerMark = "\x1e";
const patienceMs = 8000;
// A status may wait for room in the mesh.
const statusPatienceMs = 30000;

/**
 * Plain text travels as it is, unless it holds the mark: pasted text must not pass for a trailer.
 * @param {string} text
 * @param {Trailer} trailer
 */
export function encodeBody(text, trailer) {
  const bare = Object.values(trailer).every((value) => value === undefined);
  const body = bare && !text.includes(trailerMark) ? text : text + trailerMark + JSON.stringify({ floodlight: 1, ...trailer });
  // The round trip mends half a surrogate pair, which the node would refuse.
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(new TextEncoder().encode(body));
}

/** @param {string} body */
export function countBytes(body) {
  return new TextEncoder().encode(body).length;
}

/** @param {URLSearchParams} query */
export function requestBoard(query) {
  return fetch(`/page/board?${query}`, { signal: AbortSignal.timeout(patienceMs) });
}

/**
 * @param {"sos" | "status"} kind
 * @param {string} body
 * @param {string} idempotencyKey
 * @param {AbortController} attempt takes back a status that is waiting
 */
export function requestSave(kind, body, idempotencyKey, attempt) {
  const timer = setTimeout(() => attempt.abort(), kind === "status" ? statusPatienceMs : patienceMs);
  return fetch("/v1/messages", {
    method: "POST",
    headers: { "Content-Type": "application/json", "Idempotency-Key": idempotencyKey },
    body: JSON.stringify({ kind, text: body }),
    signal: attempt.signal,
  }).finally(() => clearTimeout(timer));
}
