// A call that came by telephone or radio.

import { asCall } from "../details.js";
import { find } from "../dom.js";
import { Form } from "../form.js";
import { Field } from "../storage.js";
import { say } from "../words.js";
import { picking, placeHint } from "./dialogs.js";

/**
 * @import { Outbox } from "../outbox.js"
 * @import { Dialogs } from "./dialogs.js"
 */

const form = new Form(["taken", "taken-people", "taken-position", "taken-life"]);
const who = new Field("taken-name");

/**
 * @param {Dialogs} dialogs
 * @param {Outbox} outbox
 * @param {string} [running] the exercise
 */
export function takeCall(dialogs, outbox, running) {
  /** @param {string} [exercise] */
  const send = (exercise) => {
    const { fields: { text: { name, typed } }, drafts } = form;
    const also = { ...drafts, [who.name]: who.typed };
    const { text, intent } = asCall(typed, form.parts(false).filter((part) => part.value && part.name !== "name"));
    outbox.send({ type: "separate", label: "The call that you took", text, intent: { ...intent, name: who.typed || undefined, for_other: true }, privacy: form.privacyOf(false), exercise, from: [name, typed], also });
    form.clear();
    who.put("");
  };
  dialogs.open("#taken", () => {
    form.show(placeHint);
    who.show();
    const disabled = !form.fits || form.blank;
    const practice = running ? [{ name: "practice", label: say.askPractice.send, disabled, pick: () => send(running) }] : [];
    const real = { name: "do", label: running ? say.askReal.send : "Save the call", primary: true, disabled, pick: () => send() };
    return { title: "Take a call", form: find("#taking", HTMLElement), subject: [], effect: "It goes to every desk and crew, as any SOS does.", choices: [...practice, real] };
  }, picking(form.place));
}
