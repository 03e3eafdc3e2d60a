# "Passed" after a pause of over 65 s

**Found by** a model tester. 12 of 32 paused senders said it of an SOS that had never left.

**Cause.** An advert that waited in the socket echoed a 16-bit clock, which had wrapped.

**Fix.** An echo is no proof any more. See [the fuller entry](passed-nobody-has-it.md).

**Test.** `TestEchoesAndAnnouncementsAreNoProof`.

**Cost.** As there.
