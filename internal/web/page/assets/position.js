// Reads positions as people write them. Where a text could mean two places, it gives both and guesses neither.

import { degreeMetres, linkPattern, readLink } from "./maplinks.js";

/** @import { Place } from "./node.js" */

/**
 * @typedef {object} Reading
 * @property {Place} [at] the one place that the text can mean
 * @property {number} [metres] how far off it may be
 * @property {boolean} [unsigned] it is east only because nothing says that it is west
 * @property {boolean} [unsignedNorth] it is north only because nothing says that it is south
 * @property {boolean} [far] it is asked about for being far from where the phone has been
 * @property {boolean} [deadLink] the text has a link that gives no place
 * @property {Place[]} choices the places to ask about, if there is no such one
 *
 * @typedef {object} Angle
 * @property {number} degrees without a sign
 * @property {string} sides the points of the compass that it may lie toward
 * @property {number} step in degrees, of its last digit
 * @property {boolean} doubtful
 *
 * @typedef {{at: Place, doubtful: boolean, metres: number, unsigned?: boolean, unsignedNorth?: boolean}} Found
 */

/** A position that may be further off than this is shown with its margin. */
export const coarseMetres = 100;
/** The middle of a wider view than this may be nowhere near her. */
const wideViewMetres = 2000;
const antarcticDegrees = -60;
/** A link may give one place twice, rounded in two ways. This is about 20 m. */
const sameDegrees = 0.0002;

/** @type {[RegExp, string][]} */
const spellings = [
  [/[−–—]/g, "-"],
  [/[″“”]|[′’‘´']{2}/g, '"'],
  [/[′’‘´]/g, "'"],
  [/[º˚]|DEG(?:REES?)?|GRADOS?/g, "°"],
  [/NORT[HE]/g, "N"],
  [/SOUTH|SUR/g, "S"],
  [/WEST|OESTE/g, "W"],
  [/EAST|ESTE/g, "E"],
  [/(?:LAT(?:ITUDE?)?|LNG|LON(?:G(?:ITUDE?)?)?)\.?|[:=()[\]\u200e\u200f\u202a-\u202e]/g, " "],
  [/[;/]/g, " , "],
];

const part = String.raw`(\d+(?:\.\d+)?)`;
const anglePattern = new RegExp(String.raw`^(?:([NSEWO]) )?(?:([-+]) )?${part} (?:° )?(?:${part} (?:' )?(?:${part} (?:" )?)?)?(?:([NSEWO]) )?$`);

/**
 * @param {string[]} tokens
 * @param {string} usual the two sides of the axis that is usual at this place in a position, the positive one first
 * @returns {Angle | undefined}
 */
function readAngle(tokens, usual) {
  const [, before, sign, ...rest] = anglePattern.exec(`${tokens.join(" ")} `) ?? [];
  const [after, parts] = [rest.pop(), rest.filter((text) => text !== undefined)];
  const [degrees, minutes = 0, seconds = 0] = parts.map(Number);
  if (degrees === undefined || (before && after) || minutes >= 60 || seconds >= 60 || parts.slice(0, -1).join().includes(".")) return undefined;
  const letter = before ?? after;
  // O is west in Spanish and east in German. A minus beside N or E contradicts it.
  const named = letter === "O" ? "WE" : sign === "-" && letter === "N" ? "NS" : sign === "-" && letter === "E" ? "EW" : letter;
  // Only decimal degrees are written with no sign for north and east.
  const sides = named ?? (sign === "-" ? usual.charAt(1) : sign || parts.length === 1 ? usual.charAt(0) : usual);
  const whole = parts.length === 1 && !parts.join().includes("."); // 100 km wide: more likely half of a number, or a house's
  const step = 10 ** -(parts.join().split(".")[1]?.length ?? 0) / 60 ** (parts.length - 1);
  return { degrees: degrees + minutes / 60 + seconds / 3600, sides, step, doubtful: whole };
}

/**
 * @param {Angle} a
 * @param {Angle} b
 */
function places(a, b) {
  const round = (/** @type {number} */ degrees) => Number(degrees.toFixed(6));
  return [...a.sides].flatMap((aSide) => [...b.sides].flatMap((bSide) => {
    const by = { [aSide]: a.degrees, [bSide]: b.degrees };
    const [lat, lon] = [by.N ?? -(by.S ?? NaN), by.E ?? -(by.W ?? NaN)];
    return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? [{ lat: round(lat), lon: round(lon) }] : [];
  }));
}

/**
 * Tries each way to cut a text into two angles.
 * @param {string} text
 * @param {[string, string]} axes in the order in which they are expected
 */
function readPairs(text, [first, second]) {
  /** @type {string[]} */
  const tokens = text.match(/\d+(?:\.\d+)?|\S/g) ?? [];
  const lettered = tokens.filter((token) => /^[NSEWO]$/.test(token)).length;
  return tokens.flatMap((token, cut) => {
    const a = readAngle(tokens.slice(0, cut), first);
    const b = readAngle(tokens.slice(token === "," ? cut + 1 : cut), second);
    if (!a || !b) return [];
    // Beside an angle that has a letter, one with neither letter nor sign may have lost its own.
    const either = (/** @type {Angle} */ angle, /** @type {string[]} */ own, /** @type {string} */ usual) =>
      lettered === 1 && !own.some((t) => /^[-+NSEWO]$/.test(t)) ? { ...angle, sides: usual } : angle;
    const metres = Math.min(a.step, b.step) * degreeMetres / 2;
    return places(either(a, tokens.slice(0, cut), first), either(b, tokens.slice(cut), second))
      .map((at) => ({ at, metres, doubtful: a.doubtful || b.doubtful, unsigned: at.lon > 0 && !/[+E]/.test(text), unsignedNorth: at.lat > 0 && !/[+N]/.test(text) }));
  });
}

/**
 * @param {string} written
 * @param {boolean} spanish so that O is west
 * @param {boolean} ordered the latitude is known to come first
 * @returns {Found[]}
 */
function readDegrees(written, spanish, ordered) {
  const upper = written.slice(0, 200).toUpperCase();
  let text = spellings.reduce((t, [pattern, plain]) => t.replace(pattern, plain), upper);
  if (spanish || writtenOut.test(written)) text = text.replace(/O/g, "W");
  const texts = (text.includes(".") ? [text] : [text, text.replace(/(\d+),(\d+)/g, "$1.$2")])
    .flatMap((t) => [t, t.replace(/([\d°'"NS])(?:\s*-\s+|-)(?=\d)/, "$1 , ")]); // a dash may be no minus
  const read = (/** @type {[string, string]} */ axes) => texts.flatMap((t) => readPairs(t, axes));

  const lonFirst = /(?:LON|LNG).*LAT|^\W*(?:LON|LNG)/.test(upper);
  const found = read(lonFirst ? ["EW", "NS"] : ["NS", "EW"]);
  // A lone label that does not come first may be of the number before it, or after it.
  const loneLabel = /LAT/.test(upper) !== /LON|LNG/.test(upper);
  // Some programs put the longitude first. Read as a latitude, that of the eastern Americas is in Antarctica.
  const bare = loneLabel || (!ordered && !/[A-Z]/.test(upper));
  const unsure = (loneLabel && /\d.*(?:LAT|LON|LNG)/.test(upper)) || found.every(({ at }) => bare && at.lat < antarcticDegrees);
  return unsure ? [...found, ...read(lonFirst ? ["NS", "EW"] : ["EW", "NS"]).map((other) => ({ ...other, doubtful: true }))] : found;
}

/**
 * The view counts only where there is no pin, and is doubtful if it is wide, or the link names a place, which may be anywhere in it.
 * @param {string} link
 * @returns {Found[]}
 */
function readLinked(link) {
  const { pins, views, known, metres: given = 0, viewMetres = 0 } = readLink(link);
  const read = (/** @type {string[]} */ texts) => texts.flatMap((text) => readDegrees(text, false, true));
  const pinned = read(pins);
  const [found, width] = pinned.length > 0 ? [pinned, 0] : [read(views), viewMetres];
  const vague = !known || width > wideViewMetres || (pinned.length === 0 && pins.length > 0);
  return found.flatMap(({ at, doubtful, metres }) => [at, ...(!known && Math.abs(at.lon) <= 90 ? [{ lat: at.lon, lon: at.lat }] : [])]
    .map((place) => ({ at: place, doubtful: doubtful || vague, metres: given || Math.max(metres, width) })));
}

/**
 * A link may have a space after the comma between its numbers. A number that it does not need, and that is no longitude by its look,
 * begins her own words, as a house's does.
 * @param {string} written
 */
function tightened(written) {
  const lastLink = (/** @type {string} */ text) => readLinked(text.match(linkPattern)?.pop() ?? "");
  const [start = "", ...pieces] = written.split(/(,\s+)/);
  let text = start;
  for (let i = 0; i < pieces.length; i += 2) {
    const [gap = "", rest = ""] = pieces.slice(i);
    const split = /[=:@/][-+−]?[NS]?[\d.°'"′″]+[NS]?$/i.test(text) && /^[-+−]?[EW]?\d/i.test(rest);
    const needed = () => !lastLink(text).some(({ doubtful }) => !doubtful) &&
      JSON.stringify(lastLink(text)) !== JSON.stringify(lastLink(`${text},${rest.split(/\s/)[0]}`));
    text += (split && (/^\S?\d+\.\d{3}|^[-−]\d/.test(rest) || needed()) ? "," : gap) + rest;
  }
  return text;
}

const writtenOut = /^\d+\.\d{5}° [NS], \d+\.\d{5}° [EWO]$/;
const mostWords = 40;

/**
 * Finds the longest run of words that reads as degrees. Among other words, whole numbers are a house's or a road's.
 * @param {string} written
 * @param {boolean} spanish
 */
function longestDegrees(written, spanish) {
  const whole = written.trim().replace(/[\s.,;!?]+$/, "");
  if (readDegrees(whole, spanish, false).length > 0) return whole;
  if (!/\p{L}{2}| · /u.test(whole)) return ""; // the page puts that dot between a fix and her address
  const pieces = whole.split(/(\s+)/, 2 * mostWords);
  const runs = pieces.flatMap((_, from) => (from % 2 ? [] : pieces.slice(from, from + 15).map((_, more) => pieces.slice(from, from + more + 1).join(""))));
  return runs.map((run) => run.replace(/[\s.,;!?]+$/, "")).filter((run) => /\d(?:[.,]\d|\s*[°º]).*\d(?:[.,]\d|\s*[°º])/.test(run))
    .sort((a, b) => b.length - a.length).find((run) => readDegrees(run, spanish, false).length > 0) ?? "";
}

/** @param {string[]} parts */
const hasWords = (parts) => /[\p{L}\p{N}]/u.test(parts.join(""));

/** @type {(a: Place, b: Place) => boolean} */
export const samePlace = (a, b) => Math.hypot(a.lat - b.lat, a.lon - b.lon) < sameDegrees;

/**
 * A point of the compass beside numbers that have none may belong to her words, as in "south side" or "N Main St".
 * @param {string} written
 * @param {boolean} spanish
 * @returns {{degrees: string, found: Found[]}} the part of the text that gives a position, and what it may mean, the likeliest first
 */
function findDegrees(written, spanish) {
  const run = longestDegrees(written, spanish);
  const [, before, bare = "", after] = /^(\p{L}+\s+)?([^\p{L}]*?)(\s+\p{L}+)?$/u.exec(run) ?? [];
  const [found, plain] = [readDegrees(run, spanish, false), readDegrees(bare, spanish, false)];
  // After a word, whole numbers before two decimal ones are more likely a road's or a floor's than the degrees of the first.
  const decimals = /^(?:\p{L}+\s+)?(?:\d+\s+){1,2}(\d+[.,]\d+[^\d'′]+\d+[.,]\d+\D*)$/u.exec(run)?.[1];
  const shorter = decimals ? findDegrees(written.replace(run, `at ${decimals}`), spanish) : undefined;
  if (shorter?.degrees && /^\s*\d/.test(written) && written.trim().startsWith(run)) return { degrees: run, found: [...found, ...shorter.found] };
  if (shorter?.degrees) return { ...shorter, found: [...shorter.found, ...found] };
  const [among, signed] = [hasWords(written.split(run)), /[-−]\d/.test(bare)];
  const agreed = plain.filter(({ at }) => found.some((other) => samePlace(at, other.at)));
  const hers = (among && !(before && after)) || (signed && agreed.length === 0);
  if (plain.length === 0 || !hers || /LAT|LON|LNG/i.test(run)) return { degrees: run, found };
  if (signed) return { degrees: bare, found: [...agreed, ...plain] };
  if (after && after.trim().length > 1 && /^\s+\p{L}/u.test(written.split(run)[1] ?? "")) return { degrees: bare, found: [...plain, ...found] };
  // Numbers with no sign need a hemisphere, but hardly one that comes last and makes the second their latitude.
  if (after && !found.some(({ at }) => plain.some((other) => Math.abs(at.lat) === Math.abs(other.at.lat)))) return { degrees: bare, found: [...plain, ...found] };
  return { degrees: (before ?? after)?.trim().length === 1 ? run : bare, found: [...found, ...plain] };
}

/** @param {string} written gives its links, unless none of them gives a place */
function placedLinks(written) {
  const links = tightened(written).match(linkPattern);
  return links?.some((link) => readLinked(link).length > 0) ? links : undefined;
}

/**
 * The words that stand beside a link or degrees, if there are any, with the place written out among them.
 * @param {string} written
 * @param {string} place
 */
export function besidePlace(written, place, spanish = false) {
  const linked = tightened(written).split(linkPattern);
  const degrees = !placedLinks(written) && findDegrees(linked.join(" link "), spanish).degrees;
  const parts = degrees ? written.split(degrees) : linked;
  return parts.length > 1 && hasWords(parts) ? parts.join(place) : "";
}

/**
 * Degrees among words may be of a landmark, so they are doubtful until the page has written them out.
 * @param {string} written
 * @param {boolean} spanish
 * @returns {Found[]}
 */
function readTyped(written, spanish) {
  const { degrees, found } = findDegrees(written, spanish);
  if (!degrees) return [];
  const rest = written.split(degrees);
  const among = hasWords(rest) && !writtenOut.test(degrees);
  return [...found, ...findDegrees(rest.join(" "), spanish).found].map((one) => ({ ...one, doubtful: one.doubtful || among }));
}

/**
 * @param {string} written
 * @param {boolean} spanish so that O is west
 * @returns {Reading}
 */
export function readPosition(written, spanish) {
  const links = tightened(written).match(linkPattern);
  const found = placedLinks(written)?.flatMap(readLinked) ?? readTyped(links ? tightened(written).replace(linkPattern, " link ") : written, spanish);
  const sure = !found.some(({ doubtful }) => doubtful);
  const choices = found.map(({ at }) => at).filter((at, i, all) => all.findIndex((other) => samePlace(at, other)) === i);
  const widest = Math.round(Math.max(...found.map(({ metres }) => metres)));
  const metres = widest > coarseMetres ? widest : undefined;
  const { unsigned, unsignedNorth } = found[0] ?? {};
  if (choices.length === 1 && sure) return { at: choices[0], metres, unsigned, unsignedNorth, choices: [] };
  return { metres, choices, unsigned, unsignedNorth, deadLink: links !== null && choices.length === 0 };
}

/**
 * Writes a place so that it reads back with no doubt.
 * @param {Place} at
 * @param {boolean} spanish
 */
export function writePosition({ lat, lon }, spanish) {
  return `${Math.abs(lat).toFixed(5)}° ${lat < 0 ? "S" : "N"}, ${Math.abs(lon).toFixed(5)}° ${lon < 0 ? (spanish ? "O" : "W") : "E"}`;
}
