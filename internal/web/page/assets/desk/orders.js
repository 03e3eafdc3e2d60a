// The orders in force, who holds each, and the forms that send, update and withdraw them. An order does not wait
// in the outbox, from which it might go out hours late: if it fails, its form comes back and says so.

import { button, find, keyed, make, patch, setText } from "../dom.js";
import { request, room } from "../node.js";
import { noticeCard } from "../noticecards.js";
import { draft, Field, fillDrafts, saveDraft, Stored } from "../storage.js";
import { say } from "../words.js";
import { whyUnsaved } from "./phrases.js";

/**
 * @import { Alerts } from "../alerts.js"
 * @import { Answer, Place } from "../node.js"
 * @import { Notices } from "../notices.js"
 * @import { Dialogs } from "./dialogs.js"
 * @import { Desk, Order, Station } from "./shapes.js"
 */

const mostNamed = 8;

/** @type {(order: Order, stations: Station[]) => HTMLElement} */
function receipts({ held = 0, lacking = [] }, stations) {
  const names = stations.filter(({ id }) => lacking.includes(id)).map(({ name }) => name);
  const rest = names.length > 0 ? ` Not yet: ${names.slice(0, mostNamed).join(", ")}${names.length > mostNamed ? "…" : "."}` : "";
  return make("p", `receipts ${lacking.length > 0 || held < 2 ? "warn" : "good"}`, `Stations that say they have it: ${held} of ${held + lacking.length}.${rest}`);
}

export class Orders {
  #text = new Field("order-text");
  #priority = find("#order-priority", HTMLSelectElement);
  #lasts = find("#order-lasts", HTMLSelectElement);
  #form = find("#ordering", HTMLElement);
  /** @type {Place[] | undefined} the area that is being drawn. With none, an update keeps the order's own. */
  #corners;
  /** @type {Stored<Record<string, {priority: string, lasts: string, corners?: Place[]}>>} what goes with each unsent text */
  #settings = new Stored("order-settings", {});
  /** @type {Stored<Record<string, number>>} the edition of each topic that this desk has withdrawn */
  #withdrawn = new Stored("orders-withdrawn", {});
  /** @type {Stored<Record<string, {seq: number, text: string}>>} the last edition of each topic that it has sent, and not withdrawn */
  #sent = new Stored("orders-sent", {});
  /** How many are on their way to the node. */
  #sending = 0;
  /** @type {Map<string, [title: string, words: string]>} what the desk was told of each request that failed */
  #failures = new Map();
  #page;

  /** @param {{dialogs: Dialogs, alerts: Alerts, notices: Notices, redraw: () => void, refresh: () => void}} page */
  constructor(page) {
    this.#page = page;
    find("#order-clear", HTMLElement).addEventListener("click", () => this.#draw([]));
    this.#form.addEventListener("change", () => this.#keepSettings());
  }

  /** The corners to show on the map, while the form is open. */
  get drawing() {
    return this.#form.offsetHeight > 0 ? this.#corners ?? [] : undefined;
  }

  get unsent() {
    return this.#sending > 0 ? "An order is being sent…" : draft(this.#text.element.id).trim() !== "" && !this.drawing && "A new order has been written, and is not sent.";
  }

  #keepSettings() {
    this.#settings.edit((all) => (all[this.#text.name] = { priority: this.#priority.value, lasts: this.#lasts.value, corners: this.#corners }));
  }

  /** @param {Desk} desk may have an order that another desk has changed, or put back in force */
  update({ orders, office, reading }) {
    for (const [topic, own] of this.#sending > 0 || reading ? [] : Object.entries(this.#sent.get())) {
      const order = orders.find((other) => other.topic === topic && other.verified === office);
      if (!order || order.seq > own.seq) void this.#checkOn(topic, office);
    }
    const withdrawn = new Map(Object.entries(this.#withdrawn.get()));
    for (const { topic, text } of orders.filter((order) => order.verified === office && (withdrawn.get(order.topic) ?? order.seq) !== order.seq)) {
      this.#withdrawn.edit((all) => delete all[topic]);
      this.#page.alerts.tell("An order that you withdrew is in force again", false, text);
    }
  }

  /** @type {(topic: string, office?: string) => Promise<void>} tells what has become of an order that no longer stands as this screen sent it */
  async #checkOn(topic, office) {
    /** @type {Answer<{notices: Order[]}>} */
    const { value } = await request(`/v1/notices?${new URLSearchParams({ topics: topic })}`);
    const [own, order] = [this.#sent.get()[topic], value?.notices.find((other) => other.topic === topic && other.verified === office)];
    const expired = order?.until !== undefined && Date.parse(order.until) <= Date.now();
    if (!value || !own || this.#sending > 0 || (order?.seq === own.seq && !expired)) return;
    this.#sent.edit((all) => delete all[topic]);
    if (order?.withdrawal) this.#page.alerts.tell("An order that you sent has been withdrawn", false, own.text);
    else if (order && order.text !== own.text) this.#page.alerts.tell("Another desk has changed an order that you sent", false, `It said: ${own.text}\nIt now says: ${order.text}`);
  }

  /** @param {Desk} desk */
  show({ orders, stations, office }) {
    const { notices } = this.#page;
    const cards = notices.inForce.map((notice) => {
      const card = noticeCard(notice, () => notices.read(notice), undefined, notices.asking(notice));
      const order = orders.find(({ verified, topic }) => `${verified} ${topic}` === notice.topic);
      if (order) card.append(receipts(order, stations));
      if (order && order.verified === office && !notice.declares) {
        card.append(keyed("acts", make("div", "actions", button("Update…", "update", () => this.#update(order)), button("Withdraw…", "withdraw", () => this.#withdraw(order)))));
      }
      return card;
    });
    patch(find("#orders ol", HTMLElement), cards.length > 0 ? cards : [make("li", "empty", "No order is in force.")]);
  }

  /** @param {Place[]} corners */
  #draw(corners) {
    this.#corners = corners;
    this.#keepSettings();
    this.#page.redraw();
  }

  /** @param {Order} listed gives its whole text and its edition, as they are now */
  async #read({ topic, verified }) {
    /** @type {Answer<{notices: Order[]}>} */
    const { value } = await request(`/v1/notices?${new URLSearchParams({ topics: topic })}`);
    const order = value?.notices.find((other) => other.topic === topic && other.verified === verified);
    if (!order) this.#page.alerts.tell("That order could not be read, so it is unchanged.", false);
    return order;
  }

  /** @param {Order} listed */
  async #update(listed) {
    const order = await this.#read(listed);
    if (order) this.write(order);
  }

  /** @param {Order} listed */
  async #withdraw(listed) {
    const order = await this.#read(listed);
    if (!order) return;
    const { topic, seq, text: whole } = order;
    const pick = async (/** @type {string} */ text) => {
      if ((await this.#send("/v1/notices/withdraw", { topic, seq, text }, whole)).value) this.#withdrawn.edit((all) => (all[topic] = seq));
    };
    this.#page.dialogs.open("#note", () => ({
      title: "Withdraw this order?", subject: [make("li", "card notice", make("p", "text", whole))], effect: "Every page is alerted that it no longer holds.",
      note: { label: "Why (optional)", draft: `withdraw ${topic}`, room: (text) => room(text) }, choices: [{ name: "do", label: "Withdraw it", primary: true, pick }],
    }));
  }

  /** @param {Order} [order] that it replaces */
  write(order) {
    this.#text.subject = order && `${order.topic} ${order.seq}`;
    const begun = this.#text.typed ? this.#settings.get()[this.#text.name] : undefined;
    fillDrafts({ [this.#text.name]: order?.text ?? "" });
    [this.#priority.value, this.#lasts.value] = begun ? [begun.priority, begun.lasts] : order ? [`${order.priority ?? 0}`, "same"] : ["1", "0"];
    find("[value=same]", HTMLOptionElement, this.#lasts).disabled = !order;
    this.#corners = begun?.corners;
    this.#ask(order);
  }

  /** @param {Order} [order] */
  #ask(order, overtaken = false) {
    this.#page.dialogs.open("#order-text", () => {
      const corners = this.#corners?.length ?? 0;
      const kept = !this.#corners && Boolean(order?.outlines);
      this.#text.show();
      setText(find("#order-area", HTMLElement), kept ? "It keeps its area, unless you tap new corners on the map."
        : corners === 0 ? "To outline an area, tap its corners on the map." : corners < 3 ? `${corners} corner${corners > 1 ? "s" : ""} of at least 3.` : `An area with ${corners} corners.`);
      find("#order-clear", HTMLButtonElement).disabled = !kept && corners === 0;
      const disabled = this.#text.typed === "" || corners === 1 || corners === 2;
      return {
        title: order ? "Update the order" : "A new order", form: this.#form,
        subject: [
          order?.withdrawal ? make("li", "condition warn", "This order has been withdrawn, and your update would put it back in force. ", make("bdi", "", order.withdrawal.text))
            : overtaken && make("li", "condition warn", "Your update would replace what it now says: ", make("bdi", "", order?.text)),
          order?.missing_parts ? make("li", "condition warn", say.partMissing) : undefined,
        ],
        effect: "It alerts every page in the county. Residents get only the words, so name the area in them.",
        choices: [{ name: "do", label: order ? "Send the update" : "Send the order", primary: true, disabled, pick: () => this.#submit(order) }],
      };
    }, { place: ({ at }) => this.#draw([...(this.#corners ?? []), at]) });
  }

  /** @param {Order} [order] */
  async #submit(order) {
    const [{ name, typed }, hours, corners] = [this.#text, Number(this.#lasts.value), this.#corners];
    const { value: sent, status } = await this.#send(order ? "/v1/notices/update" : "/v1/notices", {
      topic: order?.topic, seq: order?.seq, text: typed, priority: Number(this.#priority.value), outlines: corners && (corners.length > 0 ? [corners] : []),
      for_s: hours * 3600 || undefined, forever: (order && hours === 0) || undefined,
    }, typed);
    if (sent && draft(name).trim() === typed) this.#discard(name);
    const latest = order && status === 409 ? await this.#read(order) : undefined;
    if (sent || this.#page.dialogs.sheet.isOpen || this.#text.name !== name) return;
    if (!latest || latest.seq === order?.seq) return this.#ask(order);
    this.#discard(name);
    this.#text.subject = `${latest.topic} ${latest.seq}`;
    this.#text.put(typed);
    this.#ask(latest, true);
  }

  /** @param {string} name of a draft */
  #discard(name) {
    saveDraft(name, "");
    this.#settings.edit((all) => delete all[name]);
  }

  /** @type {(path: string, body: {topic?: string} & Record<string, unknown>, words: string) => Promise<Answer<unknown>>} words name the order if it fails */
  async #send(path, body, words) {
    this.#sending++;
    this.#page.redraw();
    /** @type {Answer<Order>} */
    const answer = await request(path, body);
    const { value } = answer;
    if (value) this.#sent.edit((all) => (value.withdrawal ? delete all[value.topic] : (all[value.topic] = { seq: value.seq, text: value.text })));
    this.#sending--;
    const [{ alerts }, key, failure] = [this.#page, JSON.stringify([path, body.topic ?? body]), `Your order or its change: ${whyUnsaved(answer)}`];
    const earlier = this.#failures.get(key);
    if (earlier) alerts.untell(...earlier);
    if (!answer.value) {
      this.#failures.set(key, [failure, words]);
      alerts.tell(failure, false, words);
    }
    this.#page.refresh();
    return answer;
  }
}
