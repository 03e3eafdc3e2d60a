# `tak` refused FreeTAKServer's certificate

**Found by** a model tester (`tak_refuses_common_name`).

**Cause.** The certificate has a common name and no alternative one, and Go refuses those.

**Fix.** With `--ca`, the chain is checked as before, and the common name counts where there is no other. The system's authorities get no such leave.

**Test.** `TestTAKTakesACommonNameOnlyFromItsOwnAuthority`.

**Cost.** None.
