// Enrols other nodes and revokes them, at a desk or at a station that may.

import { scan } from "./camera.js";
import { button, find, isolated, keyed, make, patch, setText } from "./dom.js";
import { request } from "./node.js";
import { ownCard } from "./owncode.js";
import * as words from "./words.js";

/**
 * @import { Alerts } from "./alerts.js"
 * @import { Answer, Board, Enrolment, Member } from "./node.js"
 * @import { Page, Sheet } from "./sheet.js"
 */

const { say } = words;

/** @param {string} id */
const field = (id) => Object.assign(make("input", ""), { id, autocomplete: "off", maxLength: 40 });

/** @param {HTMLElement} control */
const labelOf = (control) => Object.assign(make("label", ""), { htmlFor: control.id });

/** @param {string} code */
const plain = (code) => code.toUpperCase().replace(/^FLOODLIGHT:|\W/g, "").replace(/O/g, "0").replace(/[IL]/g, "1");

export class Enrolling {
  #code = field("enrol-code");
  #name = field("enrol-name");
  #role = Object.assign(make("select", "wide"), { id: "enrol-role" });
  #labels = { code: labelOf(this.#code), name: labelOf(this.#name), role: labelOf(this.#role) };
  #scan = Object.assign(button("", "", () => void this.#look()), { id: "enrol-scan" });
  #video = Object.assign(make("video", ""), { muted: true, playsInline: true, hidden: true });
  #trouble = Object.assign(make("p", "hint warn"), { id: "enrol-trouble" });
  #form = make("div", "form", this.#labels.code, make("div", "joined", this.#code, this.#scan), this.#video, this.#labels.name, this.#name, this.#labels.role, this.#role, this.#trouble);
  /** @type {Enrolment | undefined} */
  #own;
  /** @type {Member[]} */
  #members = [];
  #sheet;
  #alerts;

  /**
   * @param {Sheet} sheet
   * @param {Alerts} alerts
   */
  constructor(sheet, alerts) {
    this.#sheet = sheet;
    this.#alerts = alerts;
    this.#form.hidden = true;
    this.#trouble.setAttribute("role", "status");
    this.#form.addEventListener("input", () => sheet.redraw());
    find("#sheet-body", HTMLElement).prepend(this.#form);
    find("#enrol", HTMLElement).addEventListener("click", () => this.open());
  }

  /** @param {Board} board */
  update({ enrolment, reading }) {
    if (!reading) this.#own = enrolment;
    const opener = find("#enrol", HTMLElement);
    opener.hidden = !this.#own?.role || !this.#own.code;
    setText(opener, `${this.#own?.may_enrol ? say.enrol.title : say.enrol.ownTitle}…`);
  }

  /** @param {string} [trouble] */
  open(trouble = "") {
    setText(this.#trouble, trouble);
    this.#sheet.open(() => this.#page());
    if (!this.#own?.may_enrol) return;
    this.#code.focus(); // a handheld scanner types the code
    void request("/v1/roster").then((/** @type {Answer<{members: Member[]}>} */ { value }) => {
      this.#members = value?.members ?? this.#members;
      this.#sheet.redraw();
    });
  }

  /** @returns {Page} */
  #page() {
    const [{ enrol }, roles] = [say, this.#own?.may_enrol];
    if (!roles) return { title: enrol.ownTitle, subject: [ownCard(this.#own, () => this.#sheet.redraw())] };
    for (const name of /** @type {const} */ (["code", "name", "role"])) setText(this.#labels[name], enrol.labels[name]);
    setText(this.#scan, this.#video.hidden ? enrol.scan : enrol.stopScan);
    const offered = /** @type {(keyof typeof enrol.offers)[]} */ (roles.includes("station") ? [...roles, "enrols"] : roles);
    patch(this.#role, offered.map((value) => Object.assign(make("option", "", enrol.offers[value]), { value })));
    const again = this.#members.some(({ code, role }) => role === "revoked" && plain(code) === plain(this.#code.value));
    const ready = this.#code.value.trim() !== "" && this.#name.value.trim() !== "";
    return {
      title: enrol.title, form: this.#form, subject: this.#members.map((member) => this.#row(member)), effect: again ? enrol.againEffect : enrol.effect,
      choices: [{ name: "enrol", label: again ? enrol.again : enrol.enrol, primary: true, disabled: !ready, pick: () => this.#enrol(again) }],
    };
  }

  async #look() {
    this.#video.hidden = !this.#video.hidden;
    setText(this.#trouble, "");
    this.#sheet.redraw();
    if (this.#video.hidden) return;
    try {
      const code = await scan(this.#video, () => this.#video.offsetParent !== null);
      if (code) this.#code.value = code;
      if (code) this.#name.focus();
    } catch {
      setText(this.#trouble, say.enrol.noCamera);
    }
    this.#video.hidden = true;
    this.#sheet.redraw();
  }

  /** @param {boolean} again */
  async #enrol(again) {
    const [name, enrols] = [this.#name.value.trim(), this.#role.value === "enrols"];
    const answer = await request("/v1/roster", { code: this.#code.value, name, role: enrols ? "station" : this.#role.value, enrols, again });
    if (!answer.value) return this.open(why(answer));
    this.#code.value = this.#name.value = "";
    this.#alerts.tell(say.enrol.enrolled(isolated(name)), true);
  }

  /** @param {Member} member */
  #row(member) {
    const { code, role, enrolled_as = "", vouched_by = "" } = member;
    const mayRevoke = role !== "revoked" && (this.#own?.role === "desk" || (role === "volunteer" && vouched_by === this.#own?.enrolled_as));
    return keyed(code, make("li", "card bar",
      make("div", "", make("p", "", make("bdi", "name", enrolled_as), " ", make("strong", role === "revoked" ? "bad" : "good", say.enrol.roles[role ?? "neighbour"])),
        make("p", "hint", make("span", "key", code), " · ", make("bdi", "", vouched_by))),
      mayRevoke && button(`${say.enrol.revoke}…`, "revoke", () => this.#askToRevoke(this.#members.find((now) => now.code === code) ?? member))));
  }

  /** @param {Member} member */
  #askToRevoke({ code, role, enrolled_as = "" }) {
    const name = isolated(enrolled_as);
    /** @param {boolean} doubt */
    const revoke = async (doubt) => {
      const answer = await request(`/v1/roster/${code}/revoke`, { doubt });
      this.#alerts.tell(answer.value ? say.enrol.revoked(name) : why(answer), Boolean(answer.value));
    };
    this.#sheet.open(() => ({
      title: say.enrol.askRevoke(name), subject: [make("li", "card", make("p", "code", code), make("p", "", say.enrol.revokeEffect), role === "station" && make("p", "", say.enrol.stationEffect))],
      effect: say.enrol.doubtEffect,
      choices: [{ name: "doubt", label: say.enrol.doubt, pick: () => revoke(true) }, { name: "revoke", label: say.enrol.revoke, primary: true, pick: () => revoke(false) }],
    }));
  }
}

/** @param {Answer<unknown>} answer */
function why({ status, code, error = "" }) {
  if (!status || status >= 500) return say.enrol.unsure;
  return code === "malformed" && /code/.test(error) && !/desk/.test(error) ? say.enrol.wrongCode : say.notSent(error);
}
