// What the desk's screen reads of GET /v1/desk. openapi.yaml has all of it.

/**
 * @import { Assignment, Call, Danger, JobState, Member, Place, Role, Standing } from "../node.js"
 *
 * @typedef {"waiting" | "assigned" | "taken" | "overdue" | "ended"} Stage
 * @typedef {Standing & {text: string, act?: string, name_unverified?: string, unheeded?: boolean, by_caller?: boolean, outdated?: boolean, moved?: boolean}} Said
 *
 * @typedef {{id: string, kind: "sender" | "burst" | "catch_up", calls: number, life?: number, people: number, set_aside?: string}} Flood
 *
 * @typedef {object} Listed
 * @property {Flood} [flood]
 * @property {Stage} stage
 * @property {number} [wait_s]
 * @property {boolean} [wait_unsure]
 * @property {boolean} [position_stale]
 * @property {Danger} [danger]
 * @property {string} [name_unverified]
 * @property {number} on_the_way
 * @property {Assignment[]} [assignments]
 * @property {Said[]} [updates]
 * @property {Said[]} [replies]
 * @property {Row[]} [duplicates]
 *
 * @typedef {Listed & Pick<Call, "id" | "code" | "text" | "people" | "at" | "within_m" | "grid" | "place" | "first_place" | "moved" | "rivals" | "via" | "state"
 *   | "exercise" | "partial" | "checking" | "reopened" | "said_resolved" | "neighbours">} Row
 *
 * @typedef {object} Crew
 * @property {string} id
 * @property {string} [thread]
 * @property {string} name
 * @property {Role} [role]
 * @property {string} [enrolled_as]
 * @property {string} [vouched_by]
 * @property {"free" | "assigned" | "busy" | "overdue" | "off"} state
 * @property {Place} [at]
 * @property {string} [grid]
 * @property {string} [via]
 * @property {number} [quiet_s]
 * @property {{call: string, code: string, state: JobState}[]} [jobs]
 * @property {number} [more_jobs]
 *
 * @typedef {object} Station
 * @property {string} id
 * @property {string} name
 * @property {string} kind
 * @property {string} [place]
 * @property {Place} [at]
 * @property {string} [grid]
 * @property {string} [verified]
 * @property {boolean} [own]
 * @property {number} [quiet_s]
 * @property {boolean} [silent]
 * @property {{topic: string, text: string, withdrawn?: boolean}[]} [lacks]
 * @property {number} [more_lacks]
 * @property {boolean} [alarm]
 * @property {Role} [role]
 * @property {string} [thread]
 * @property {string} [enrolled_as]
 * @property {"mains" | "battery"} [power]
 * @property {number} [battery]
 * @property {boolean} [battery_low]
 * @property {number} [inside]
 * @property {number} [counted_s]
 * @property {number} [others]
 *
 * @typedef {{from: string, to: string, way: "direct" | "thin" | "gateway", state: "up" | "down" | "unknown", sole_for?: string[]}} Link
 * @typedef {{links: Link[], beyond: string[], for_s: number, people?: number, others?: number, crews?: string[]}} Cut
 *
 * @typedef {object} Order
 * @property {string} topic
 * @property {string} verified
 * @property {string} text
 * @property {number} seq
 * @property {string} [until]
 * @property {{text?: string}} [withdrawal]
 * @property {number} [priority]
 * @property {number} [missing_parts]
 * @property {Place[][]} [outlines]
 * @property {number} [held] by so many stations
 * @property {string[]} [lacking]
 *
 * @typedef {object} Desk
 * @property {string} [office]
 * @property {boolean} [reading]
 * @property {number} [messages]
 * @property {number} [unread]
 * @property {number} [missing]
 * @property {number} [total]
 * @property {Partial<Record<Stage | "open" | "life" | "people", number>>} counts
 * @property {Row[]} calls
 * @property {Station[]} stations
 * @property {Crew[]} crews
 * @property {Order[]} orders
 * @property {{links: Link[], cuts: Cut[]}} network
 * @property {{at: Place, quiet_s: number}[]} ground
 * @property {import("../thread.js").Thread[]} threads
 * @property {import("./gateway.js").Gateway} [gateway] this node's own
 * @property {{call: string, code: string, from: string}[]} [returned]
 * @property {Member[]} [over_ration]
 * @property {Pick<Station, "name" | "kind" | "place" | "at">} [station] this node's own
 */

export {};
