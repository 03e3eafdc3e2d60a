# Her SOS said "With position" and carried none

**Found by** a model tester. After a restore lost her move, every later SOS left the crew 12 km off. And a full phone that had given up her first message showed her call with no position, however often she pressed.

**Cause.** An update held only what differed from her last saved message, so each detail went once.

**Fix.** That message counts only while the node still has it. An update also repeats the call's other details as the node has them, with the position's own time, so it neither undoes a
program's correction nor makes an old position look fresh.

Her words are not repeated, as every press would then read as news. A full phone that has given up an address in words says that the first message is missing.

**Test.** `TestSOSGivesTheDetailsThatAMissingMessageHad`. **Cost.** About 70 bytes in an update.
