// The calls that this phone sent or answered, which stay above the list however many others arrive.
// One that closes stays until it is dismissed: a crew on its way must see that the call was cancelled,
// and a sender must see whether the cancel has left the phone.

import { announce, button, find, make, patch } from "./dom.js";
import * as words from "./words.js";

/** @import { Board, Call } from "./node.js" */

const mostClosed = 3;

export class Pins {
  /** @type {Call[]} */
  shown = [];
  #draw;

  /** @param {(call: Call) => HTMLElement} draw */
  constructor(draw) {
    this.#draw = draw;
  }

  /** @param {Board} board */
  update(board) {
    const fresh = [...board.my_calls, ...board.calls, ...board.shown];
    const closed = [];
    for (const old of this.shown) {
      const call = fresh.find(({ id }) => id === old.id);
      if (!call) continue;
      if (call.state !== "open") closed.push(call);
      if (call.mine && call.coming > old.coming) announce(`Your SOS has been answered: ${words.number(call.coming)} on the way.`);
      if (!call.mine && call.state !== old.state) announce(`A call that you answered has closed. ${words.callState(call)}.`);
    }
    this.shown = [...board.my_calls, ...closed.slice(0, mostClosed)];
    this.#show();
  }

  #show() {
    patch(find("#my-calls", HTMLElement), this.shown.map((call) => {
      const card = this.#draw(call);
      if (call.state !== "open") card.append(make("div", "actions", button("Dismiss", "dismiss", () => this.#dismiss(call.id))));
      return card;
    }));
  }

  /** @param {string} dismissed */
  #dismiss(dismissed) {
    this.shown = this.shown.filter(({ id }) => id !== dismissed);
    this.#show();
  }
}
