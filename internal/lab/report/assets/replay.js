// Replays a finished run. The shapes are those of movie.go.

import { colourAlone, colourHostile, colourLargest, colourOff } from "./draw.js";
import { MeshMap, commas, describe, element, unpack } from "./map.js";

/**
 * @typedef {{title: string, origin: number, sent_s: number, took_s: number, delays_ms: number[]}} Story
 *
 * @typedef {object} Movie
 * @property {number} duration_s
 * @property {number} metres
 * @property {number[]} numbers
 * @property {string[]} labels
 * @property {number[]} broken
 * @property {{box: number[], from_s: number, to_s: number, at_s: number, gap?: [number, number]}[]} areas
 * @property {{ends: [number, number], from_s: number, to_s: number}[]} long_links
 * @property {string} places
 * @property {number[]} movers
 * @property {{at_s: number, on: number, clusters: number, largest: number, colours: string, places: string | null}[]} frames
 * @property {[number, number, number, number][]} links
 * @property {Story[]} stories
 * @property {{ends: [number, number], metres: number, at_s: number}[]} gaps
 * @property {{step_s: number, side: number, posts: number[][], loads: string[]} | null} air
 */

const playMs = { run: 20000, story: 7000 };
const states = new Map([[colourOff, "off the air"], [colourAlone, "linked to nobody"], [colourLargest, "in the main cluster"], [colourHostile, "hostile"]]);

/** @type {Movie} */
const movie = JSON.parse(element("#movie", HTMLScriptElement).text);
const places = Float32Array.from(new Uint16Array(unpack(movie.places).buffer));
const reel = movie.frames.map((f) => ({ ...f, colours: unpack(f.colours), places: new Uint16Array(unpack(f.places).buffer) }));
const map = new MeshMap(movie.metres, 5, (phone) => {
  map.picked = phone;
  show();
});
map.include(places);
for (const frame of reel) map.include(frame.places);

const chooser = element("#story", HTMLSelectElement);
const slider = element("#time", HTMLInputElement);
const playButton = element("#play", HTMLButtonElement);
for (const { title, origin, sent_s } of movie.stories) {
  chooser.add(new Option(`${title}: phone ${movie.numbers[origin]} at ${sent_s.toFixed(1)} s`));
}

/** @returns {Story | undefined} */
const chosenStory = () => movie.stories[chooser.selectedIndex - 1];

/** The time on show, as a share of the slider, whose own steps can be longer than a stretch. */
let share = 0;
/** More than a time loses by being turned into a share and back. */
const slackS = 1e-7;

/** @param {number} to a share of the slider */
function seek(to) {
  slider.valueAsNumber = share = Math.min(1, to);
  show();
}

const airLoads = movie.air?.loads.map(unpack) ?? [];

/**
 * Says how full the air is at a time, and returns it for the map.
 * @param {number} nowS
 */
function showAir(nowS) {
  if (!movie.air) return undefined;
  const step = Math.min(Math.floor(nowS / movie.air.step_s), airLoads.length - 1);
  const loads = airLoads[step] ?? [];
  const [fromS, toS] = [step * movie.air.step_s, Math.min((step + 1) * movie.air.step_s, movie.duration_s)];
  element("#air", HTMLElement).textContent = `From ${fromS} to ${toS} s, the air was ${Math.max(0, ...loads)}% full in the busiest place.`;
  return { ...movie.air, loads };
}

function show() {
  const story = chosenStory();
  const lengthS = story ? story.took_s * 1.1 : movie.duration_s;
  const elapsedS = share * lengthS;
  const nowS = (story?.sent_s ?? 0) + elapsedS;
  const index = reel.filter((f) => f.at_s <= nowS + slackS).length - 1;
  const frame = reel[index];
  if (!frame) return;
  const next = reel[index + 1] ?? frame;
  const along = next === frame ? 0 : (nowS - frame.at_s) / (next.at_s - frame.at_s);
  frame.places.forEach((from, i) => {
    places[2 * (movie.movers[i >> 1] ?? 0) + (i & 1)] = from + ((next.places[i] ?? from) - from) * along;
  });
  const glow = story?.delays_ms.map((ms) => (ms < 0 || ms > elapsedS * 1000 ? -1 : Math.max(0, 1 - (elapsedS - ms / 1000) / (lengthS / 12))));
  const links = movie.links.filter(([, , first, last]) => first <= index && index <= last);
  const isNow = (/** @type {{from_s: number, to_s: number}} */ { from_s, to_s }) => from_s - slackS <= nowS && nowS <= to_s + slackS;
  const areas = movie.areas.map((area) => ({ box: area.box, now: isNow(area) }));
  const longLinks = movie.long_links.map((link) => ({ ends: link.ends, now: isNow(link) }));
  const gaps = movie.gaps.filter((gap) => Math.abs(gap.at_s - nowS) <= slackS);
  map.draw({ places, colours: frame.colours, links, longLinks, glow, origin: story?.origin, broken: movie.broken, areas, gaps, air: showAir(nowS) });
  if (map.picked >= 0) {
    const state = states.get(frame.colours[map.picked] ?? colourOff) ?? "in a cluster apart from the main one";
    element("#pointed", HTMLElement).textContent = `Phone ${movie.numbers[map.picked]} is ${state}. ${movie.labels[map.picked]}`;
  }

  const clock = story ? `+${elapsedS.toFixed(2)} s` : `${elapsedS.toFixed(1)} s`;
  element("#clock", HTMLElement).textContent = clock;
  slider.setAttribute("aria-valuetext", clock);
  element("#census", HTMLElement).textContent = glow
    ? `${commas(glow.filter((g) => g >= 0).length)} of the ${commas(glow.length)} phones drawn have it. A red ring marks the sender.`
    : describe(frame);
}

let animation = 0;

function pause() {
  cancelAnimationFrame(animation);
  animation = 0;
  playButton.textContent = "Play";
}

/** @param {number} from a share of the slider */
function play(from) {
  pause();
  playButton.textContent = "Pause";
  const started = performance.now();
  const step = () => {
    seek(from + (performance.now() - started) / (chosenStory() ? playMs.story : playMs.run));
    if (share < 1) animation = requestAnimationFrame(step);
    else pause();
  };
  step();
}

function begin() {
  if (!matchMedia("(prefers-reduced-motion: reduce)").matches) return play(0);
  pause();
  seek(1);
}

/**
 * Stops the replay at a time, and zooms to a place.
 * @param {number} timeS
 * @param {() => number[]} where the area, once the phones stand where they do then
 */
function goTo(timeS, where) {
  pause();
  chooser.selectedIndex = 0;
  seek(timeS / movie.duration_s);
  map.focus(where());
  show();
}

/** @param {number[]} phones */
function around(phones) {
  const along = (/** @type {number} */ axis) => phones.map((phone) => places[2 * phone + axis] ?? 0);
  return [Math.min, Math.max].flatMap((end) => [end(...along(0)), end(...along(1))]);
}

/** @param {number[]} box */
const across = ([left = 0, bottom = 0, right = 0, top = 0]) => Math.hypot(right - left, top - bottom);

/** @param {Movie["areas"][number]} area is shown whole, unless its gap would then be too small to see */
const viewOf = ({ box, gap }) => (gap && across(box) > 8 * across(around(gap)) ? around(gap) : box);

const invitation = element("#pointed", HTMLElement).textContent;
document.querySelectorAll("#stretches button").forEach((button, i) => {
  const area = movie.areas[i];
  if (!area) return;
  button.addEventListener("click", () => {
    map.picked = area.gap?.[0] ?? -1;
    element("#pointed", HTMLElement).textContent = invitation;
    goTo(area.at_s, () => viewOf(area));
  });
});
for (const button of document.querySelectorAll("button[data-phone]")) {
  const drawn = (/** @type {string} */ name) => movie.numbers.indexOf(Number(button.getAttribute(name) ?? button.getAttribute("data-phone")));
  const phones = [drawn("data-phone"), drawn("data-other")];
  button.addEventListener("click", () => {
    map.picked = drawn("data-phone");
    goTo(Number(button.getAttribute("data-at")), () => around(phones));
  });
}
playButton.addEventListener("click", () => (animation ? pause() : play(share % 1)));
slider.addEventListener("input", () => {
  pause();
  seek(slider.valueAsNumber);
});
chooser.addEventListener("change", begin);
begin();
