# A desk never asked some of 64 full phones

**Found by** a tester, which was a model, on real nodes (`desk_asks_only_32_full_phones`). Each phone held its own SOS, among thousands of keys that nobody held any more.
After 150 s a desk with room still lacked two or three. `b099ad5` had them all in 5 s.

**Cause.** An echo kept its best 32 sources and dropped the rest. A call's sample of 32 keys seldom hit one that anybody held, so the same 32 phones were best each time.

**Fix.** For a caller with room, a relay keeps the sources that its echo had no room for. The caller repeats the call once it has searched the first ones, and gets the next, until an echo is not full.
A full phone that brings an old message also pays off the searches that were in vain before it, as a neighbour does. And the caller remembers 65,536 searched sources, for 1,024.

**Tests.** `TestDeskGetsTheSOSOfEveryFullPhoneInACrowd` lacked 17 of 100 without the fix. `TestRepeatedCallGetsEverySourceOnce` checks the relay's part.
The script depends on luck, and passed once on the old code too.

**What failed.** At first a neighbour whose echoes were always full kept a round from ending. A round now stops asking for more once it has long brought nothing (`TestEchoesThatAreAlwaysFullDoNotHoldUpTheNextCall`).

**Not taken.** To send every source at once needs no state, but each call would then cost bytes for every phone of the mesh.

**Cost.** No record has changed. A relay keeps up to about 300 sources of each such call for a minute. In `long-split`, seeds 1 to 3, the desks had the backlog 30 to 40 s after the meeting, as before.

**What is left.** A relay of `8177236a` answers a repeated call with an empty echo, so it still passes on only 32 sources. Searches that bring nothing still get a hundredth of the radio,
so a lone holder among many hundreds of full phones is found only after minutes.
