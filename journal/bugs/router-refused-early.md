# A crowd behind one router is refused while there is room (open)

**Found by** a model tester (`router_crowd_refused_early`). With `--max-bytes 1MB`, phones behind one address saved 632 SOS, and 752 before [the last room was kept](one-address-fills-shelter.md). A node with no `--max-bytes` keeps none.

**Cause.** Nothing tells a router from a program that claims to be many phones.

**Not tried.** To lend that room slowly would give it to such a program too.

**Test.** `TestKnownBugACrowdBehindOneRouterIsRefusedWhileThereIsRoom`.
