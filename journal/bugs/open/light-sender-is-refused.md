# A light sender is refused

**Status.** Open: late

**For users.** While others overload the phones' radios, a light sender's status can be refused too. Send it again.

**Tests.** `TestKnownBugLightSenderIsRefusedWhileOthersOverloadTheRadios`.

**Notes.** While others overload the phones' own radios, a light sender's status can be refused too. It came with [one admission](../../design/one-admission.md): the fair rate saved all four at once. The rig's other origins never yield. In the model of `credit`, 100 modest senders beside two runaways still save 95%.
