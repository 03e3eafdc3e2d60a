# News from a phone that had lost her cancel reached no crew

**Found by** a model tester, with an app and a desk as real processes.

**How it shows.** She cancels, and the phone is restored from before that. Before it has caught up she sends `ActUpdate`, which returns an id. Then the cancel comes back, and no open call has her words.
The app does show the call as cancelled, and her next update makes a new one.

**Cause.** The phone took the call for open. The page sends such news again once it sees the end, and `mobile` does not.

**One attempt failed.** Each read of the calls sent a new call for an own update that was numbered after its call's end, with the update's id as the idempotency key. On real processes her plea then reached the desk. But it raised calls that nobody had made:

- Where one thread cancelled while another sent a position, 4 calls of 40 were open after she had cancelled every id that she was given. The app is never told the new id.
- After an upgrade, "thanks, all safe", which `a28b1ab` had sent after a cancel, became an open SOS.

**Left to try.** Give the app the new id, which needs a new call in the binding, and note on disk which updates were sent to a call that seemed open.

**Fixed** by [the new model of calls](../design/calls.md). The test is `TestAnUpdateFromAPhoneThatHasLostItsCancelOpensTheCallAgain`.
