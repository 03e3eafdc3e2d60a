# A call that shared its short name could not be taken from a mixture

A mixture names its pieces by 16 bits. A gateway that had another live piece of the same name took the new one for known, and never opened a mixture that held it. Its neighbours went on mixing it, since they had other things to send. By count, about one run of the sparse county in 25 had such a pair. In the one that was traced, five gateways waited 350 s for a call that was sent to them 15 times.

Names now change with each packet's salt. `TestPieceWhoseNameIsTakenInOneMixtureComesOutOfTheNext` covers it.
