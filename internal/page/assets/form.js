// The details of an SOS. Name and position also serve answers, status messages and distances.

import { find, setText } from "./dom.js";
import { countBytes, encodeBody, maxBodyBytes } from "./node.js";
import { recall, remember } from "./storage.js";
import { count, number } from "./words.js";

/**
 * Shows the size of a body, and reports whether it fits.
 * @param {HTMLElement} counter
 * @param {string} body
 */
export function showBytes(counter, body) {
  const bytes = countBytes(body);
  const over = bytes - maxBodyBytes;
  setText(counter, over > 0 ? `${count(over, "byte", "bytes")} too long` : `${number(bytes)} / ${number(maxBodyBytes)} bytes`);
  counter.classList.toggle("over", over > 0);
  return over <= 0;
}

/**
 * @param {string} text decimal degrees, as a map application copies them
 * @returns {[number, number] | undefined}
 */
function parsePosition(text) {
  const [, lat, lon] = (/^\s*([+-]?\d+(?:\.\d+)?)(?:\s*,\s*|\s+)([+-]?\d+(?:\.\d+)?)\s*$/.exec(text) ?? []).map(Number);
  return lat !== undefined && lon !== undefined && Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? [lat, lon] : undefined;
}

export class Details {
  #text = find("#sos-text", HTMLTextAreaElement);
  #people = find("#people", HTMLInputElement);
  #name = find("#name", HTMLInputElement);
  #position = find("#position", HTMLInputElement);
  #positionNote = find("#position-note", HTMLElement);

  /** @param {() => void} changed */
  constructor(changed) {
    this.#name.value = recall("localStorage", "name") ?? "";
    find("#details", HTMLElement).addEventListener("input", () => {
      remember("localStorage", "name", this.#name.value);
      this.#show();
      changed();
    });
    find("#locate", HTMLButtonElement).addEventListener("click", () => this.#locate());
    this.#show();
  }

  get name() {
    return this.#name.value.trim() || undefined;
  }

  get position() {
    return parsePosition(this.#position.value);
  }

  get people() {
    return /^\s*\d{1,4}\s*$/.test(this.#people.value) ? Number(this.#people.value) || undefined : undefined;
  }

  /** A field that cannot be read as a number never stops an SOS: it goes along as words. */
  get text() {
    const [people, position] = [this.#people.value.trim(), this.#position.value.trim()];
    const lines = [this.#text.value.trim(), !this.people && people && `People: ${people}`, !this.position && position && `Position: ${position}`];
    return lines.filter(Boolean).join("\n") || "SOS";
  }

  get body() {
    return encodeBody(this.text, { people: this.people, at: this.position, name: this.name });
  }

  get fits() {
    return countBytes(this.body) <= maxBodyBytes;
  }

  /** Keeps the name and the position, which are still true. */
  clear() {
    this.#text.value = this.#people.value = "";
    this.#show();
  }

  #show() {
    const { people, position } = this;
    showBytes(find("#sos-bytes", HTMLElement), this.body);
    const parts = [this.text !== "SOS" && "your text", people && count(people, "person", "people"), position && "position", this.name && "name"];
    setText(find("#sos-summary", HTMLElement), parts.some(Boolean) ? `With ${parts.filter(Boolean).join(", ")}` : "No details added");
    setText(find("#people-note", HTMLElement), !people && this.#people.value.trim() ? "That is not a number, so it will be sent as words." : "");
    setText(this.#positionNote, !position && this.#position.value.trim()
      ? "That will be sent as words. For distances, write degrees, such as 38.3140, -76.4210."
      : "It goes with your SOS, and gives you the distance to other calls.");
  }

  #locate() {
    setText(this.#positionNote, "Looking for your position…");
    navigator.geolocation.getCurrentPosition(({ coords }) => {
      this.#position.value = `${coords.latitude.toFixed(5)}, ${coords.longitude.toFixed(5)}`;
      this.#position.dispatchEvent(new Event("input", { bubbles: true }));
      setText(this.#positionNote, `Found, to within ${number(Math.ceil(coords.accuracy))} m.`);
    }, (error) => {
      const cause = error.code === error.PERMISSION_DENIED ? "The browser does not allow it." : "No position was found.";
      setText(this.#positionNote, `${cause} Type your position, or say where you are in words.`);
    }, { enableHighAccuracy: true, timeout: 60000 });
  }
}
