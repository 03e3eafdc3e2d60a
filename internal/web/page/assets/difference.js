// What an edition of a notice changes, in whole sentences.

/** Stands for a part that has not arrived. */
const gap = "[…]";
/** "U.S.", "a.m.", "St.", "Blvd.", "1." and the like. To take a short name for one only makes a sentence longer. */
const abbreviation = /^["'“«(]?(?:\p{Lu}\p{L}{0,3}|\p{L}|(?:\p{L}+\.)+\p{L}+|\d{1,2}|ap?prox|etc|vs|n[oú]m?|mi|ft|km|hwy|[^\P{Ll}aeiouáéíóúy]+)\.$/u;

/**
 * A line break alone ends none, since weather services wrap their lines, and a list means nothing without its heading.
 * @param {string} text
 */
function sentences(text) {
  return text.split(/\n\s*\n/).flatMap((paragraph) => {
    /** @type {string[][]} */
    const all = [];
    let last = "";
    for (const word of paragraph.match(/[^\s。]+。?/g) ?? []) {
      const ends = /[.!?]["'”»)]?$/.test(last) && !abbreviation.test(last) && /^["'“«(]?[\p{Lu}\p{Lo}¿¡[*]/u.test(word);
      if (ends || last === "" || last.endsWith("。")) all.push([]);
      all[all.length - 1]?.push((last = word));
    }
    return all.map((words) => words.join(" "));
  });
}

/**
 * @param {string} before
 * @param {string} now
 * @returns {{added: string, dropped: string}} nothing counts as dropped that a missing part may hold
 */
export function difference(before, now) {
  const [was, is] = [sentences(before), sentences(now)];
  const [earlier, later] = [new Set(was), new Set(is)];
  // A sentence that is moved or repeated may now be meant for other people, so only the whole says what has changed.
  const rearranged = was.filter((sentence) => later.has(sentence)).join("\n") !== is.filter((sentence) => earlier.has(sentence)).join("\n");
  const added = [...later].filter((sentence) => !earlier.has(sentence) && sentence !== gap);
  const dropped = [...earlier].filter((sentence) => !later.has(sentence) && !sentence.includes(gap) && !now.includes(gap));
  return { added: rearranged ? now : added.join("\n"), dropped: dropped.join(" ") };
}
