// Tells the Android app whether the page has anything left to send. While it has and is out of sight, the app runs it in a second tab.

const { floodlightApp } = /** @type {{floodlightApp?: {setUnsent: (host: string, any: boolean) => void}}} */ (globalThis);

/** @type {boolean | undefined} */
let told;

/** @param {boolean} any */
export function tellUnsent(any) {
  if (any !== told) floodlightApp?.setUnsent(location.host, (told = any));
}
