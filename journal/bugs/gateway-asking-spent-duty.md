# Gateways spent their duty on asking, and had none left to answer

What can wait may use only 70% of a limited duty, but asking could use 98%. Two neighbours that each lacked something asked each other until neither might send it. On 45 of 3,000 random grounds the channel was still busy 80 minutes after the last call, and those that I looked at had packets of 51 or 100 bytes. Hand-made grounds had never shown it.

Asking and telling now have 30% of the duty. `TestAskingLeavesDutyForWhatCanWait` covers it, and `TestAnyGroundComesLevelAndRests` plays such random grounds.
