# Another program on UDP 4746 kept the node from starting

**Found by** a model tester. The node exited, so no SOS could be saved.

**Cause.** A failure to listen for beacons ended the radio's start.

**Fix.** The radio warns, and goes on sending beacons and taking links, so that others find it. It still listens in the other version of IP if that port is free.

**Test.** `TestRadioIsFoundThoughTheBeaconPortIsTaken`, with the port taken in both versions. Without the fix the node does not start.

**Cost.** None. Two machines that both have the port taken in both versions need `--peer`.
