# A full hub with one link makes live SOS late

**Found by** a tester, which was a model, on real nodes (`ferry_live.py`). The hub had `--max-links 1 --max-bytes 300KB`, and seven dependants with room. One SOS was sent every 2 s.
The slowest took 32 to 40 s in four runs, also after the backlog had crossed. At `e3fcdc62` it took 12 to 18 s. At `8177236a`, and at a hub with room, it took 3 s. With five dependants it took 18 s.

**Cause,** by reading. It came with [the ferry](full-hub-with-one-link.md). Each message of any phone is loaded, even one that has crossed live, and each offer holds a turn for over a second.

**Open.** No fix was tried. The ferry stays, since without it most of a backlog never arrives.

**Test.** `TestKnownBugLiveSOSAreLateAtAFerryWithSevenDependants`. The simulated hub takes 66 s, and 35 s with the ferry taken out.
