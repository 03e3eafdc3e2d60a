# The last messages behind two full relays came a minute late

**Found by** one run of the outside check's act `boat`. The town had all but 31 of 2,500 messages after 16 s, and those 59 s later. A relay had once held each of them.

**Cause.** Inferred from that record, and from a logged run whose fetch lasted 40 s and ended with 29 wants unanswered. A relay that gives up a message after taking a want for it sends nothing. The caller then waits for four times the delay of the last message that came. If that is one of the dropped ones, come by another way, its delay is the length of the whole fetch: 14 s here. The code is the same in `8177236a`.

**Wrong guesses.** The cap on a link's open calls, and the debt for vain calls, both of which also last about a minute. The new ferry.

**Fix.** A message that later ones have overtaken does not set the wait.

**Test.** `TestAStragglerDoesNotLengthenTheWaitForASilentSource`, which failed without it. The act did not break reach again in 126 runs before the fix, so no run of it can show the cure.

**Cost.** None measured.
