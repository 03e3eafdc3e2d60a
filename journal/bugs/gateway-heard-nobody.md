# A gateway that had heard nobody held a call back

A gateway that starts on an idle channel greets, but neighbours that are level with it do not answer. It then knew of nobody who lacked its next call, and held that until their next sign of life, a minute or two later. Tests of real nodes showed it, by sometimes taking a minute.

It now sends its digest when it has news and no neighbours, ever less often. `TestGatewayThatHasHeardNobodyYetHoldsNoCallBack` took 55 to 71 s before.
