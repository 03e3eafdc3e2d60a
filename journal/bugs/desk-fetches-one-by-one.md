# A desk fetched from full phones one by one

**Found by** a tester, which was a model, on real nodes (`desk_fetches_full_phones_one_by_one`). Over a round trip of 600 ms, the SOS of 28 full phones took 90 s. `b099ad5` took 14.

**Cause.** A round searched one source at a time, and dropped the others once one had brought anything. So each phone cost a call, a search and a window that starts small.

**Fix.** A caller with room goes on through the full phones of its echo, and searches up to six at once where it waits for round trips and not for the radio. They share one bound on their windows, and no key is asked of two.
A source with room is still searched alone and followed by a new call, since it is likely to have everything: [to go on there was slow](../design/pipe.md#each-step-on-long-split). The script now takes 19 s.

**Test.** `TestDeskFetchesFromSeveralFullPhonesAtOnceOverALongPath` lacked 1,009 messages after a minute without the fix.

**Cost.** It changes the timing of worlds that have both full phones and phones with room. [`long-split` heals as before](desk-asks-only-32-full-phones.md).
