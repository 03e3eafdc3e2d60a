// The boards of crews and stations, and this desk's own name among them.

import { badge } from "../cards.js";
import { button, find, isolated, keyed, make, patch, setText } from "../dom.js";
import { request } from "../node.js";
import { PlaceField } from "../place.js";
import { Field } from "../storage.js";
import * as words from "../words.js";
import { picking, placeHint } from "./dialogs.js";
import { gatewayEntries } from "./gateway.js";
import { cutOff, describeCut, linksOf, power } from "./network.js";
import { credentials, crewStates, isDoubted, jobStates, trouble, whyUnsaved } from "./phrases.js";

/**
 * @import { Alerts } from "../alerts.js"
 * @import { Threads } from "../thread.js"
 * @import { Dialogs } from "./dialogs.js"
 * @import { Crew, Desk, Station } from "./shapes.js"
 */

const { say } = words;

/** @param {(string | false | undefined)[]} facts */
const hint = (...facts) => make("p", "hint", facts.filter(Boolean).join(" · "));

export class Rosters {
  #name = find("#station-name", HTMLInputElement);
  #position = new Field("station-position");
  #place = new PlaceField(this.#position);
  /** @type {Pick<Desk, "station" | "office">} */
  #desk = {};
  #page;

  /** @param {{dialogs: Dialogs, alerts: Alerts, threads: Threads, choose: (id: string) => void, refresh: () => void}} page */
  constructor(page) {
    this.#page = page;
    this.#name.addEventListener("input", () => page.dialogs.sheet.redraw());
    find("#own-station", HTMLElement).addEventListener("click", () => this.nameOwn());
  }

  /** @param {Desk} desk */
  show(desk) {
    const { crews, stations, station } = (this.#desk = desk);
    patch(find("#crews ol", HTMLElement), crews.length > 0 ? crews.map((crew) => this.#crew(crew)) : [make("li", "empty", "No crew has signed on.")]);
    patch(find("#stations ol", HTMLElement), [
      ...desk.network.cuts.map((cut) => make("li", "entry cut", `CUT: ${describeCut(desk, cut)}`)), ...gatewayEntries(desk.gateway),
      ...(stations.length > 0 ? stations.map((other) => this.#station(desk, other)) : [make("li", "empty", "No station has been heard.")]),
    ]);
    setText(find("#own-station", HTMLElement), station ? "This station's name and place…" : "Name this station…");
  }

  /** @param {Crew} crew */
  #crew(crew) {
    const { id, name, state, quiet_s = 0, via, grid, jobs = [], more_jobs } = crew;
    return keyed(id, make("li", "entry",
      keyed("about", make("div", "",
        make("p", "", make("bdi", "name", crew.role === "neighbour" ? `“${name}”` : name), " ", make("strong", ...crewStates[state])),
        crew.role && make("p", isDoubted(crew) ? "hint warn" : "hint", credentials(crew)),
        hint(`heard ${say.ago(quiet_s)}`, via && `via ${via}`, grid),
        keyed("jobs", make("p", "", ...jobs.map((job) => button(`${job.code} ${jobStates[job.state][1]}`, "link", () => this.#page.choose(job.call))),
          more_jobs ? make("span", "hint", `and ${say.number(more_jobs)} more`) : undefined)))),
      this.#writer(crew), jobs.length === 0 && this.#remover("crews", id, name)));
  }

  /** @param {Crew | Station} other */
  #writer({ thread, name, role }) {
    return thread !== undefined && Boolean(this.#desk.office) && role !== "revoked" && button("Write", "write", () => void this.#page.threads.open(thread, name));
  }

  /** @type {(desk: Desk, station: Station) => HTMLElement} */
  #station(desk, station) {
    const { id, name, kind, place, grid, verified, own, quiet_s = 0, silent, inside, counted_s = 0, battery_low, role, enrolled_as } = station;
    const [beyond, { hears, sole }] = [cutOff(desk).has(id), linksOf(desk, station)];
    const [wrong, alarm] = [[beyond && "cut off", trouble(station)].filter(Boolean).join(", "), beyond || station.alarm];
    const vitals = hint(inside !== undefined && `${say.number(inside)} inside, counted ${say.ago(counted_s)}`, power(station), hears);
    vitals.classList.toggle("warn", battery_low === true);
    return keyed(id, make("li", "entry",
      make("div", "",
        make("p", "", make("bdi", "name", name), ": ", make("strong", alarm ? "bad" : wrong ? "warn" : "good", wrong || "has every order")),
        hint(kind, own ? "this desk" : `heard ${say.ago(quiet_s)}`, place, grid, !verified && (!role || isDoubted(station)) && id, !verified && enrolled_as && enrolled_as !== name && `enrolled as ${isolated(enrolled_as)}`, isDoubted(station) && (role === "revoked" ? "REVOKED" : "not enrolled")),
        vitals, ...sole.map((text) => make("p", "hint warn", text)),
        verified && !own ? badge(verified) : undefined),
      this.#writer(station), silent && this.#remover("stations", id, name)));
  }

  /** @type {(roster: "crews" | "stations", id: string, name: string) => HTMLElement} */
  #remover(roster, id, name) {
    const pick = () => this.#save(`/v1/${roster}/${encodeURIComponent(id)}`, undefined, "DELETE");
    const page = { title: `Take ${name} off the board?`, subject: [], effect: "No desk watches it any more, until it is heard again.", choices: [{ name: "do", label: "Take it off", pick }] };
    return button("Remove…", "remove", () => this.#page.dialogs.open("#back", () => page));
  }

  /** @type {(path: string, body: object | undefined, method: string) => Promise<void>} */
  async #save(path, body, method) {
    const answer = await request(path, body, method);
    if (!answer.value) this.#page.alerts.tell(whyUnsaved(answer), false);
    this.#page.refresh();
  }

  /** @param {"desk"} [kind] in place of the one that it has */
  nameOwn(kind) {
    const [{ station, office = "" }, place] = [this.#desk, this.#place];
    this.#name.value = station?.name ?? office;
    place.put(station?.place ?? (station?.at ? words.place(station.at) : ""));
    const before = place.typed;
    const pick = () => {
      const { at, place: inWords } = place.typed === before ? station ?? {} : place.parts(false)[0]?.details ?? {};
      void this.#save("/v1/station", { name: this.#name.value.trim(), kind: kind ?? station?.kind ?? (office ? "desk" : "shelter"), at, place: inWords }, "PUT");
    };
    this.#page.dialogs.open("#station-name", () => {
      this.#position.show();
      place.show(placeHint, false);
      return {
        title: "This station", form: find("#naming", HTMLElement), subject: [], effect: "Every few minutes it says that it is there, and which orders and calls it has.",
        choices: [{ name: "do", label: "Save", primary: true, disabled: this.#name.value.trim() === "", pick }],
      };
    }, picking(place));
  }
}
