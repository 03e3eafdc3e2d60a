# A starved machine is late

**Status.** Open: late

**For users.** On a machine that is overloaded many times over, messages can be late, above all old ones that cross full relays. A copied folder can keep its key for seconds too long.

**Tests.** None.

**Notes.** [On a starved machine](../starved-catch-up-is-late.md), a backlog crosses two forgetful relays late, and the outside check then fails. It takes 10 to 19 CPU-seconds, so about a quarter of a core. Why slow syncs make the relays late is not known.
