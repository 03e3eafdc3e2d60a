# A level gateway surveyed nine times on an idle channel

A neighbour's digest had shown one piece more than the gateway had. That piece then came, but dated later than the digest, so the difference was never taken off. The gateway asked until its patience ran out, and the neighbour, with nothing to send, said nothing. One seed of the sparse county showed the surveys, and gateways alone the cause.

The checksum now names the piece that settles a difference, whatever its date, and one who is asked in vain answers with its digest. `TestItDoesNotAskForWhatHasComeAnotherWay` and `TestOneWhoAsksInVainIsTold` cover those.

That answer at first made a loop of its own. A gateway with one fragment of a fleeting message, which its sender had since forgotten, asked every 4 s, and each answer renewed its patience. A level digest now ends the asking for a fragment: `TestItStopsAskingForTheRestOfAMessageThatItsSenderHasForgotten`.
