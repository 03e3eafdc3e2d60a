# No link on a path under 1,280 bytes, where no end that dials ran Linux

**Found by** a model at `7fbccfa`, from the code.

**Cause.** Only the dialler can ask for smaller segments, and the driver can do so only on Linux. Small writes are not enough, since TCP joins those that wait.

**Fix.** After two probes that get no answer, such a dialler asks for a paced link (`radio/lan/paced.go`). Each end has one piece of 480 bytes under way at most, so there is nothing to join. That needs no socket option.
It is the third try and not the second, so that one stall of a sound network does not leave a slow link.

**Test.** The case of `TestBrokenNetworks` where neither can make its segments smaller. It runs on Linux with that turned off: no other system was at hand.

**Cost.** Such a link takes 4 s longer to make, and carries 480 bytes a round trip each way. The hello has a new purpose, which an earlier release hangs up on.
