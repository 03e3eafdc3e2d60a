# Scanning another sheet took away the phone's own call

**Found by** a model tester. Her news made a second call, and she could not end the first.

**Cause.** A guest's messages carry a hash of her device, and the desk's the device itself. The page looked only for the present role's.

**Fix.** The desk's page looks for both, and carries a call or a claim on under the one that began it.

The reverse needs proof, since the desk's device is public, and to believe a guest who names it would let any resident end the call. So the desk's page is given a pass: a MAC of its device under the desk's token
(`internal/api/pass.go`). A guest who shows it may update and end the calls that this device made here, and nothing else. Her answers to other calls stay a guest's, so she cannot undo a close.

**Weighed.** A hash in the calls of every role. The desk's answers would still publish the secret behind it, calls that have been sent would stay lost, and the page cannot hash without HTTPS.

**Tests.** `TestResidentWhoJoinsTheDeskKeepsHerCall`, `TestDeskThatBecomesAGuestKeepsItsCall`, `TestAPassSpeaksOnlyForTheCallsOfItsDevice`.

**Cost.** No change to messages. Her later words on such a call are shown as verified, as the call is. A new token for the desk voids every pass, as it is meant to end all that the old one gave: the desk must then close the call.
A claim that she made as the desk lapses after its hour, and she cannot take it back as a guest.
