# A crowd behind one router is refused early

**Status.** Open: abuse

**For users.** A shelter that has nearly reached its `--max-bytes` refuses a crowd behind one router up to 160 KB early. Raise the limit.

**Tests.** `TestKnownBugACrowdBehindOneRouterIsRefusedWhileThereIsRoom`.

**Notes.** [The full account](../router-refused-early.md).
