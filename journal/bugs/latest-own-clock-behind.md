# A node whose clock was behind gave the oldest messages as the latest

**Found by** a model tester. With its clock 10 minutes behind, `Latest(20)` gave the oldest of a catch-up of 6,000.

**Cause and fix.** A message dated after its arrival was placed by the arrival, and a catch-up comes newest first. The node now estimates how far it is behind, as the greatest lead on which two senders agree, and no more than others' live messages have had since, and believes that much. (Live messages alone decided at first, and a second model tester showed that one fast neighbour then buried newer SOS.) A sender beyond that is still capped, and keeps its own order. Keeping only each sender's order would not do, as most senders have one message.

**Test.** `TestACatchUpKeepsItsOrderWhenTheNodesClockIsBehind`, `TestAClockThatStandsOutIsNotBelieved`. **Cost.** Two senders whose clocks are equally fast lead a catch-up until a live message comes.
