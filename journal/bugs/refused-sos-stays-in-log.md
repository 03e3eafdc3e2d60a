# A refused SOS came back from the log alone

**Found by** a model tester (`refused_sos_stays_in_log`). It got 507, and was in history after a restart. `8177236a` has it too.

**Cause.** [The first fix](refused-sos-comes-back.md) looked only at the file of own messages. A start also takes a message that only the log has.

**Fix.** A sync with an own message, whose log cannot be cut back, also says that it may have been saved.

**Test.** `TestSendThatOnlyTheLogKeepsIsNotSaidToBeRefused`, which failed without the fix.

**Cost.** None.
