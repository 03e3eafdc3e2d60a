# A desk is slow during a long catch-up

**Status.** Open: speed

**For users.** While a desk takes in millions of messages over a fast network, a new call can take 3 s to show, and an act 5 s.

**Tests.** None; `bench/desk catchup`.

**Notes.** While a desk takes in 10 million messages, [its slowest triage](../../design/long-history.md#why-a-triage-waits) takes 1.8 to 4.4 s for an aim of 1, and a live SOS 2.3 to 2.9 s for 2. The whole takes 340 s, for 275. Shorter turns of the index, and one unpacking of each message.
