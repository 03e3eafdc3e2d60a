// Many calls from senders that nobody has enrolled are one row. This lists them, sets them aside and brings them back.

import { button, find, make, patch } from "../dom.js";
import { draft, saveDraft } from "../storage.js";
import { say } from "../words.js";

/** @import { Flood } from "./shapes.js" */

const mostAside = 50; // as in desk.go
const origins = { sender: "from one sender", burst: "in one minute", catch_up: "that came late together" };

/** @param {Flood} flood */
export const floodTag = ({ kind, calls, life, set_aside }) =>
  `${set_aside ? "" : "Set aside: "}${say.number(calls)} ${calls === 1 ? "call" : "calls"} ${origins[kind]}${life ? `, ${say.number(life)} with a life in danger` : ""}`;

/** What this screen has set aside. */
const aside = () => draft("aside").split(",").filter(Boolean);

export class Floods {
  /** The one whose calls are listed. */
  listed = "";
  /** @type {Flood | undefined} the one that is shown */
  #flood;
  #restart;

  /** @param {() => void} restart asks for the first page of the list */
  constructor(restart) {
    this.#restart = restart;
  }

  /** @param {URLSearchParams} query */
  addTo(query) {
    query.set("flood", this.listed || "closed");
    if (aside().length > 0) query.set("aside", `${aside()}`);
    return query;
  }

  /** @type {(listed: string, asides?: string[]) => void} */
  #turn(listed, asides = aside()) {
    this.listed = listed;
    saveDraft("aside", `${asides.slice(-mostAside)}`);
    this.#restart();
  }

  /** @param {Flood | undefined} flood that of the chosen row, or the one that is listed */
  show(flood) {
    this.#flood = flood;
    const setAside = () => this.#turn("", [...aside(), this.#flood?.set_aside ?? ""]);
    const bringBack = () => this.#turn("", aside().filter((one) => `${one.split(".")[0]}-aside` !== this.#flood?.id));
    const bar = find("#flood", HTMLElement);
    bar.hidden = !flood && !this.listed;
    patch(bar, [
      flood && make("p", "hint line", `${floodTag(flood)}. Nobody has enrolled the ${flood.kind === "sender" ? "sender" : "senders"}.`),
      this.listed ? button("Back to all calls", "all-calls", () => this.#turn("")) : flood && button("List them", "list-flood", () => this.#turn(this.#flood?.id ?? "")),
      flood && (flood.set_aside ? button("Set aside", "set-aside", setAside) : button("Bring back", "bring-back", bringBack)),
    ]);
  }
}
