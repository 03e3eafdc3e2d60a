# An old address went out as her latest news

**Found by** a model tester. She had "12 Mill Lane" in Position, and wrote that she had moved. Her next press of SOS told the crew "Position: 12 Mill Lane".

**Cause.** Details in words were added to every message, changed or not.

**Fix.** They are news only if they differ from her last message to that call. A new call does not put them after the words that it repeats.

**Tried first.** That alone. A model tester showed that after long news the address, being oldest, was cut from what is repeated. It now stays, in front, and only it: a later address keeps its place (`TestNewCallEndsWithHerPresentAddress`).
A new address also left the 20 updates that nodes keep. Its update now counts as giving the position, and a line that the call has lost is sent again.

**Tests.** `TestAddressInWordsIsNewsOnlyOnce`, `TestAddressInWordsOutlastsLongNews`, `TestNewAddressInWordsStaysWithTheCall`. **Cost.** None.
