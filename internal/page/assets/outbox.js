// Holds each message until the node has saved it. Every try carries the same idempotency key, so a
// lost answer never makes two messages, and the tab's storage carries them through a reload.

import { announce, button, find, make, patch } from "./dom.js";
import { requestSave } from "./node.js";
import { recall, remember } from "./storage.js";

/**
 * @typedef {object} Pending
 * @property {string} key
 * @property {"sos" | "status"} kind
 * @property {string} body
 * @property {string} label
 * @property {string} [trouble] why the last try failed
 */

const retryMs = 2000;

export class Outbox {
  /** @type {Pending[]} */
  #pending = JSON.parse(recall("sessionStorage", "outbox") ?? "[]");
  #list = find("#outbox", HTMLOListElement);
  #onSaved;
  /** @type {WeakMap<Pending, AbortController>} */
  #attempts = new WeakMap();
  /** @type {Promise<Response | undefined>} */
  #lastStatus = Promise.resolve(undefined);

  /** @param {() => void} onSaved */
  constructor(onSaved) {
    this.#onSaved = onSaved;
    for (const message of this.#pending) void this.#deliver(message);
    addEventListener("beforeunload", (event) => {
      if (this.#pending.length > 0) event.preventDefault();
    });
  }

  /**
   * @param {"sos" | "status"} kind
   * @param {string} body
   * @param {string} label what to call it until it is saved
   */
  send(kind, body, label) {
    // Pressing again while the node is away must not pile up copies.
    if (this.#pending.some((m) => m.kind === kind && m.body === body)) return;
    const message = { key: crypto.getRandomValues(new Uint32Array(4)).join("-"), kind, body, label };
    this.#pending.push(message);
    void this.#deliver(message);
  }

  /** @param {Pending} message */
  async #deliver(message) {
    while (this.#pending.includes(message)) {
      this.#show();
      const response = await this.#try(message);
      if (response?.ok) {
        this.#remove(message);
        announce(`${message.label} is saved on this phone.`);
        this.#onSaved();
        return;
      }
      message.trouble = explain(response?.status);
      this.#show();
      await new Promise((wake) => setTimeout(wake, Number(response?.headers.get("Retry-After")) * 1000 || retryMs));
    }
  }

  /**
   * Status messages go one at a time. Each may wait at the node, and a browser has few connections for an SOS to use.
   * @param {Pending} message
   */
  #try(message) {
    const attempt = new AbortController();
    this.#attempts.set(message, attempt);
    const request = () => requestSave(message.kind, message.body, message.key, attempt).catch(() => undefined);
    return message.kind === "status" ? (this.#lastStatus = this.#lastStatus.then(request)) : request();
  }

  /** @param {Pending} message */
  #stop(message) {
    this.#attempts.get(message)?.abort();
    this.#remove(message);
  }

  /** @param {Pending} message */
  #remove(message) {
    this.#pending = this.#pending.filter((other) => other !== message);
    this.#show();
  }

  #show() {
    remember("sessionStorage", "outbox", JSON.stringify(this.#pending));
    const rows = this.#pending.map((message) => {
      const row = message.trouble
        ? make("li", "notice bad",
            make("p", "", make("strong", "", `${message.label} is not saved yet. `), `${message.trouble} Trying again.`),
            button("Stop", "", () => this.#stop(message)))
        : make("li", "notice", make("p", "", `${message.label}: saving…`));
      row.dataset.key = message.key;
      return row;
    });
    patch(this.#list, rows);
  }
}

/** @param {number | undefined} status of the node's answer, if there was one */
function explain(status) {
  switch (status) {
    case undefined:
      return "The node is not answering.";
    case 429:
      return "The mesh is full, and takes only SOS for now.";
    case 507:
      return "This phone's storage is full: free some space.";
    case 401:
    case 403:
      return "The node refuses this page: open its link again.";
    default:
      return `The node answered with error ${status}.`;
  }
}
