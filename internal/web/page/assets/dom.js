// Builds elements. Strings only ever become text nodes.

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @param {ParentNode} [within]
 * @returns {T}
 */
export function find(selector, type, within = document) {
  const found = within.querySelector(selector);
  if (!(found instanceof type)) throw new Error(`no ${type.name} at ${selector}`);
  return found;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {string} className
 * @param {...(Node | string | false | undefined)} children
 * @returns {HTMLElementTagNameMap[K]}
 */
export function make(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

/**
 * @param {string} label
 * @param {string} className
 * @param {() => void} action
 */
export function button(label, className, action) {
  const element = make("button", className, label);
  element.type = "button";
  element.addEventListener("click", action);
  return element;
}

/**
 * Names an element, for patch to find it by.
 * @template {HTMLElement} E
 * @param {string} key
 * @param {E} element
 */
export function keyed(key, element) {
  element.dataset.key = key;
  return element;
}

/**
 * Leaves equal text alone, because a screen reader repeats whatever is rewritten.
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Makes parent's children equal to fresh, touching only what differs, so that focus, selections
 * and presses survive. A child that has a key is matched by it, and must hold only elements. A button
 * that stays keeps its first action.
 * @param {Element} parent
 * @param {(HTMLElement | false | undefined)[]} fresh
 */
export function patch(parent, fresh) {
  const old = [...parent.children];
  const wanted = fresh.filter((element) => element instanceof HTMLElement).map((element) => {
    const key = element.dataset.key;
    const twin = old.find((o) => (key ? o.getAttribute("data-key") === key : o.isEqualNode(element)));
    if (!twin) return element;
    old.splice(old.indexOf(twin), 1);
    if (key) {
      twin.className = element.className;
      patch(twin, [...element.children].filter((child) => child instanceof HTMLElement));
    }
    return twin;
  });
  for (const element of old) element.remove();
  wanted.forEach((element, i) => {
    if (parent.children[i] !== element) parent.insertBefore(element, parent.children[i] ?? null);
  });
}

/** @param {(string | false | undefined)[]} all */
export const lines = (...all) => all.filter(Boolean).join("\n");

/** @param {string} name that a stranger chose, for a sentence whose other words it must not reorder */
export const isolated = (name) => (/[^\0-\u058f]/.test(name) ? `\u2068${name.replace(/[\u2029\u202a-\u202e\u2066-\u2069]|\p{Cc}/gu, "")}\u2069` : name);

/** @param {string} text what a screen reader should say next */
export function announce(text) {
  find("#announcer", HTMLElement).textContent = text;
}

export const reactionMs = 700;
/** @type {WeakMap<Element, number>} */
const settling = new WeakMap();

/**
 * Ignores taps on an element that has just moved or changed, since they were aimed at what was there before.
 * @param {Element} element
 */
export function settle(element) {
  element.toggleAttribute("data-settling", true);
  clearTimeout(settling.get(element));
  settling.set(element, setTimeout(() => element.toggleAttribute("data-settling", false), reactionMs));
}

let changing = false;

/**
 * Makes a change, and settles each button that it has moved or made. So the second of two quick taps
 * never lands on whatever took the place of the first's.
 * @param {() => void} change
 */
export function steadily(change) {
  if (changing) return change(); // it is part of a larger one
  const tops = () => new Map([...document.querySelectorAll("#bars button, main button, aside button, #outbox button, #sheet button")].map((b) => [b, b.getBoundingClientRect().top]));
  const before = tops();
  changing = true;
  try {
    change();
  } finally {
    changing = false;
  }
  for (const [b, top] of tops()) if (Math.abs(top - (before.get(b) ?? Infinity)) > 4) settle(b);
}

/**
 * Makes a change that may grow an element upward. For a moment it then only lies over what was there, and lets taps
 * through, since they were aimed at that.
 * @param {HTMLElement} element
 * @param {() => void} change
 */
export function growLightly(element, change) {
  const before = element.offsetHeight;
  const overhang = element.hasAttribute("data-settling") ? parseFloat(element.style.getPropertyValue("--overhang")) : 0;
  change();
  element.style.setProperty("--overhang", `${Math.max(0, overhang + element.offsetHeight - before)}px`);
  if (element.offsetHeight > before) settle(element);
}
