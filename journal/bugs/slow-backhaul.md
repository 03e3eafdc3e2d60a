# A slow backhaul between fast radios never carried anything

**Found by** a model tester. At 64 kbit/s each link was closed as silent within seconds, 16 times in 90 s.

**Cause.** Both ends had measured 50 Mbit/s on other links. The first round of a search overflowed the path, and TCP took longer to recover than a fast link may be silent.

**Fix.** After two links to one phone have fallen silent before their first search ended, links to it begin as at 64 kbit/s for 10 minutes, and it is told so, until a link [proves wider](flaps-make-path-narrow.md). A small start for every link would have slowed each catch-up. The SOS took 0.6 s.

**Since then,** that rule has given way to [surveys](../design/paths.md). A link whose first answer is late starts with a small window.

**Test.** `TestSOSCrossANarrowLineThatStatusFillsAndItsLinkStaysUp`.

**Cost.** Two links are still lost first. Such a link is searched 256 keys a round trip, and its end is noticed up to 3 s later.
