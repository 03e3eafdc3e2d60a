# One run as root stopped the service for good

**Found by** a model tester (`run_as_root_locks_service_out`).

**Cause.** Root's node wrote files that the service's user could not read. Other commands checked for that, and `node` did not.

**Fix.** Root is refused a folder that holds a store and no file of root's. To hand the files over at a stop would not outlast a kill, and to drop root's rights would lose Bluetooth and low ports.

**Test.** `TestRootDoesNotRunTheNodeOfAnotherUser`, which failed without it. **Cost.** Whoever ran one folder as herself and as root in turn must choose. The test checks this only where it runs as root.
