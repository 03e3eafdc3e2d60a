// The desk's own words. It is in English only.

import { isolated, make } from "../dom.js";
import { en } from "../en.js";
import { say } from "../words.js";

export { isDoubted } from "../thread.js";

/**
 * @import { Answer, JobState } from "../node.js"
 * @import { Crew, Station } from "./shapes.js"
 */

/** @type {Record<JobState, [tone: string, text: string]>} */
export const jobStates = {
  waiting: ["warn", "asked"], accepted: ["good", "on the way"], done: ["good", "says done"],
  declined: ["bad", "declined"], overdue: ["bad", "overdue"], recalled: ["warn", "called back"], ended: ["", "ended"],
};

/** @type {Record<Crew["state"], [tone: string, text: string]>} in the order in which they are offered for a job */
export const crewStates = { free: ["good", "free"], assigned: ["warn", "asked"], busy: ["warn", "on a job"], overdue: ["bad", "overdue"], off: ["hint", "off duty"] };

/** @param {Crew} crew gives on whose word it is believed, or that it is not */
export function credentials({ role, enrolled_as = "", vouched_by }) {
  if (!role || role === "neighbour" || role === "revoked") return role && (role === "revoked" ? "REVOKED" : "a neighbour, NOT ENROLLED");
  return role === "crew" ? "✓ enrolled" : `✓ ${role === "volunteer" ? "volunteer" : "crew"} of ${isolated(role === "station" ? enrolled_as : vouched_by ?? enrolled_as)}`;
}

/** For a column. */
export function brief(seconds = 0) {
  const [minutes, hours] = [Math.floor(seconds / 60), Math.floor(seconds / 3600)];
  return hours === 0 ? `${minutes} min` : hours < 48 ? `${hours} h ${String(minutes % 60).padStart(2, "0")}` : `${say.number(Math.floor(hours / 24))} days`;
}

const mostLacksNamed = 2;

/** @param {Station} station gives what is wrong with it, if anything */
export function trouble({ silent, quiet_s = 0, lacks = [], more_lacks = 0 }) {
  const named = lacks.slice(0, mostLacksNamed).map(({ text, withdrawn }) => `${withdrawn ? "the withdrawal of " : ""}“${isolated(text)}”`);
  if (lacks.length > named.length) named.push(`${lacks.length + more_lacks - named.length} more`);
  return [silent && `silent for ${say.ago(quiet_s).replace(/ ago$/, "")}`, lacks.length > 0 && `lacks ${named.join(" and ")}`].filter(Boolean).join(", ");
}

/** @param {Answer<unknown>} answer to a request that was to save something, and has not */
export const whyUnsaved = ({ status, error }) =>
  (status && status !== 500 ? `Not sent: ${error ?? say.error(status)}` : "Not known to be sent: this desk's node did not answer. Send it again.");

/**
 * @param {number} count
 * @param {boolean} [grave]
 */
export const tally = (count, grave) => make("span", grave && count > 0 ? "count" : "tally", say.number(count));

/** Changes the page's words that take the desk's node for a phone. */
export function speakToDesk() {
  Object.assign(say, {
    saved: (/** @type {string} */ label) => `${label} is saved on this node.`,
    troubles: { ...say.troubles, disk: "This node's disk is full: free some space." },
    missing: (/** @type {number} */ n) => en.missing(n).replace("this phone", "this node"),
  });
  for (const name of /** @type {const} */ (["someMissing", "firstMissing", "notOfficial", "noticeGone", "expired"])) say[name] = en[name].replace("this phone", "this node");
}
