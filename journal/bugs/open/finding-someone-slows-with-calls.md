# Finding someone slows with the calls

**Status.** Open: speed

**For users.** **Find someone** slows with the number of calls, and of names that it finds. Give the whole name.

**Tests.** None, since it is a matter of speed.

**Notes.** A search of check-ins takes a pass over all calls' words for each different name that it finds. [The full account](../safe-beside-her-sos.md). Not timed past 20,000 calls. An index of callers' names would mend it.
