# Viewers that had vanished kept their places

**Found by** a model tester. 128 streams whose phones had left the Wi-Fi still shut out new viewers after 140 s.

**Cause and fix.** Small writes go to the kernel's buffer and never block, so no deadline ran. On Linux each connection now has `TCP_USER_TIMEOUT`. Other systems keep their own limit on retransmissions, and were not run.

**Test.** `TestTheSystemDropsAViewerThatHasVanished` checks the option. The tester's script, with a firewall, shows the effect. **Cost.** None.
