# Never guess that an order has ended

## The problem

A relayed notice could only stand or end, so the code guessed: it stemmed the names of areas, paired translations, ordered alerts by clocks and by
the order of reading, and cut areas out of the issuer's text. Ten known wrong answers were open, four of which ended an order that held. The 44
`bugs/cap-*` files show each repair adding a guess. Doubt went to an exit code, which no resident sees.

A model-made study ran a plain rule on the 1,880 stories of the old tests. It ended no order that the old code kept, and kept and asked about one in 23%.
That rule is in `docs/county/notices.md`.

## Where the rule runs

| option | for | against |
| --- | --- | --- |
| At the desk, which sends withdrawals (the study's proposal; not built) | Phones stay simple. | Two desks that each read half never agree until one reads again. Commands in parallel must look again in a loop. Each fetches every record over HTTP. Phones need the places anyway, to keep other VTEC zones apart. |
| **On every node, from records** | What is sent depends on one alert alone, and the result on the set of messages. Order, interruption and parallel commands need no code. | Released phones cannot read records, so the desk still sends the withdrawals that its node implies. |

The study would send a Cancel as a notice in force with a new key. Released phones would then show it for ever. It goes as before, as a notice that is
withdrawn from the start, and the record says what it is about. No key was added.

Rule 3 goes by each notice of an alert, not the whole alert: blocks that expire apart are separate notices, and the evidence is as exact.

An alert counts only when its record and all of its text have arrived. That replaced the "opening" message, and lets the record go first, so that an
order that has already ended is never sent.

## What went wrong

- "VTEC alerts for other zones are not shown beside each other" hid a VTEC Cancel in other words with no zone code. The seeded test found it in 6 of 400 stories.
  An end is now set apart only if its places are known to the thread.
- The same test first took a zone that a VTEC update leaves out for ended. That was the model's error: by VTEC it goes on.
- The old checksum of an outline added up its points, and only an area's last circle was read. Neither is exact, so both were replaced.
- Putting the office's name in the page's digest gave the desk and residents different ones for no reason. They now differ only while there is a question.

A model-run trial with real nodes then found these:

- After two desks met, a released phone kept the order for good, and `notice update` on it did nothing. A desk's node now sends implied withdrawals itself. Their
  `seq` has no date, so a desk that is behind cannot undo a revival that it has not seen. Waiting 2 s spares a second copy of each ordinary withdrawal.
- A Cancel shares its withdrawal's `seq`, so a full phone took it for a replaced edition, and gave it up first. Alerts that are tied to an order in force, and have not
  been replaced, now rank just behind it. Keeping its whole thread was weighed and dropped: long threads would push out other notices' withdrawals.
- With a sender that refers only to its first alert, each expired update and all-clear stood beside the next order. And a word showed when a desk had read it,
  so an old all-clear could look newer than the order. The issuer's date now hides the first and marks the second. It still ends nothing.

For a Cancel that came before its order, `b099ad5` sent only a record of digests. The known bug's test had a form that it never sent, which running the release showed.
Every node now reads those records, and puts a doubt beside the order until the Cancel is read again. Its words are lost, so the doubt names no place.

## Numbers

1,000 VTEC alerts, in 250 threads of four, through `notice cap` on a busy 32-core VM. Both leave the same 63 in force, and the new rule asks nothing.

| | before | after |
| --- | --- | --- |
| CPU for each of the last 100, command and node | 226 ms | 81 ms |
| Messages in the mesh | 3,376 | 2,937 |

The rule, its records, the doubts and the relay are about 1,000 lines, in place of 1,786.

## Left as it is

The issuer's clock is also read for this: a Cancel of an unknown alert is not put beside orders dated after it, or it would follow its sender for ever. That ends nothing.
The page takes a short capitalised word before a full stop for an abbreviation. When that is wrong, an alert shows two sentences in place of one.

## The exact rules

This is how it stood at `7c5e9c0`.

The text for phones is `CMAMlongtext` or `CMAMtext`. `Evacuate`, `Shelter`, `AllClear` and `Exercise` are spelt out in English. VTEC codes are read from `VTEC` or `NWSVTEC`.

Floodlight never edits an alert's text, and never guesses that it has ended. Before it expires, its notice ends only if:

1. an `Update` refers to it that has no VTEC code, and is not just an all-clear in any of its languages;
2. a `Cancel` or an all-clear that names no area refers to it;
3. the Cancels, all-clears and VTEC alerts that refer to it together repeat each of its places. A Cancel that refers to one of those Cancels counts too; or
4. the desk says so.

An alert refers to others by sender, identifier and time, in `references` or `expiredReferences`. Its own sender is tried too, as real ones misname themselves.

A place is one name in `areaDesc`, between semicolons, ignoring only case and spacing. Where both alerts give geocodes or outlines, those must be equal too.
With a VTEC code, a place is a UGC zone. A block with no area is a place of its own, known by its words, unless `--language` leaves it out of an order that is sent. Past 4,000 places in an alert, rule 3 does not apply.

An `unordered` alert is marked `older` if its issuer dated it before the order. VTEC alerts for different zones do not stand beside each other, nor does an older alert that has expired.

Earlier releases show a Cancel as a withdrawn notice of its own. They learn of an end only from a running desk, which sends it within seconds of having both alerts.
Upgrade an office's desks together, and then read again the alerts in force, with all that refer to them or that they refer to.
A [full phone](../../docs/engineer/storage.md#a-full-disk) keeps orders longest, and then the words beside them. It marks an old order as possibly outdated.

## Three leads, tried

| lead | found | now |
| --- | --- | --- |
| Two cut-off desks each end the update that the other keeps | Each notice was "replaced" by the other, so both left every page. | Withdrawals that make a circle are void, both stand, and the office is asked again. Its answer is marked `follows`, or it would only close the circle again. To let the later withdrawal win at once was rejected: that is a guess by two desks' clocks. Earlier releases still show neither. |
| A fast phone, beside a fast desk's notice | The page took any notice's date as proof that its node was slow. | Only the dates of the desk that sent the order count. If that desk and the phone are both fast, the order says "Expired, by this phone's clock". |
| A full room for orders loses a Cancel | It does, after the orders in force. | The order was already marked as possibly replaced, at every step: `TestAFullPhoneWithNoRoomForACancelDoubtsItsOrder`. |
