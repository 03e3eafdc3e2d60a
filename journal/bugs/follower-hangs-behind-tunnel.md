# Followers hung behind a tunnel

**Found by** model testers (`follow_hangs_behind_tunnel`, and the same for `export`). After the node's machine lost power, they printed nothing more.

**Cause.** The tunnel kept the connection open, and no poll had a deadline.

**Fix.** The Go client gives up on a poll 30 s after its wait, and on an answer that stops for 90 s. `Take` and `Follow` then ask again. A resume has 10 minutes. A read that does not wait is repeated with twice the patience, since the node may be reading a long history.

**Test.** `TestFollowersOutlastTunnelsAndProxies`, `TestNoReadHangsOnASilentConnection`.

**Cost.** `Poll`, `Wait` and `Calls` fail with `ErrBroken` if the node is paused for that long.
