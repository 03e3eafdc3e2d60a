// Tells the Android app whether the page has anything left to send. While it has and is out of sight, the app runs it in a second tab.

const { floodlightApp } = /** @type {{floodlightApp?: {setUnsent: (host: string, any: boolean) => void, offScreen: () => boolean}}} */ (globalThis);

/** This is the app's second tab, which nobody sees. */
export const offScreen = floodlightApp?.offScreen() ?? false;

/** @type {boolean | undefined} */
let told;
// The second tab may have had the last word meanwhile.
document.addEventListener("visibilitychange", () => (told = undefined));

/** @param {boolean} any */
export function tellUnsent(any) {
  if (any !== told) floodlightApp?.setUnsent(location.host, (told = any));
}
