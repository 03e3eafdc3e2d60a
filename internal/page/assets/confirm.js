// Asks before sending, so that a tap on the wrong card, or in a pocket, does nothing.

import { find, make, setText } from "./dom.js";
import { showBytes } from "./form.js";

const dialog = find("#confirm", HTMLDialogElement);
const note = find("#confirm-note", HTMLInputElement);
const yes = find("#confirm-yes", HTMLButtonElement);
find("#confirm-no", HTMLButtonElement).addEventListener("click", () => dialog.close());

/**
 * @param {object} question
 * @param {string} question.title
 * @param {(Node | false | undefined)[]} question.subject
 * @param {string} question.effect
 * @param {string} question.yes
 * @param {(note: string) => string} [question.bodyWith] offers a note, and gives the body that it would make
 * @param {(note: string) => void} agreed
 */
export function confirm(question, agreed) {
  const { bodyWith } = question;
  setText(find("#confirm-title", HTMLElement), question.title);
  setText(find("#confirm-effect", HTMLElement), question.effect);
  setText(yes, question.yes);
  find("#confirm-subject", HTMLElement).replaceChildren(make("div", "", ...question.subject));
  find("#confirm-note-row", HTMLElement).hidden = !bodyWith;
  const check = () => {
    yes.disabled = bodyWith !== undefined && !showBytes(find("#confirm-bytes", HTMLElement), bodyWith(note.value));
  };
  note.value = "";
  note.oninput = check;
  check();
  yes.onclick = () => {
    dialog.close();
    agreed(note.value);
  };
  dialog.showModal();
}
