# Slow links are late at first, and a full network keeps dialling

**Status.** Open: late

**For users.** On a network of about 0.1 Mbit/s, a few calls take some seconds longer while nodes measure their links. Behind one overloaded queue, nodes keep remaking their links, and save less status than fits.

**Tests.** None. `bench/shaped` shows both.

**Notes.** [The figures](../../design/steady-load.md#real-nodes-behind-one-queue) are beside those of `d15e774e`.
