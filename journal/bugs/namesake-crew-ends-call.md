# A crew with the name of a guest's device ended her call

Found by a model tester, with `namesake_crew_ends_call.py`. It came with [the lock](cancel-after-wipe-untold.md), and was never released.

**How it showed.** A guest's kiosk had the device `tablet-1`, and so had a boat's program at another node. The boat's `resolved` ended her call everywhere, as her own word.

**Cause.** Any speaker whose device gave the proof was taken for the caller, unless it said that it was a helper.

**Fix.** Only one who speaks as the caller uses the proof. A resident always does, and so does every `cancel`.

**Test.** `TestACrewElsewhereWithHerDevicesNameEndsNothing`.

**Cost.** After a wipe, a caller who is now in another role must give `"side": "caller"` with her `resolved`. One who guesses a short device can still end its calls from any node, where once he had to be at hers.
