# 40,000 real processes, with rounds

## The question

With [rounds](slow-relays.md), seven machines keep every promise and refuse nothing while one that spans the valley is 2.7 times as slow as the rest.
Does that hold 275 hops across, with the hosts' own draw of slow machines, and what do rounds add to an SOS along such a trunk? Seven machines have neither that depth nor that draw.

The run is `tidewater` on 256 machines of 8 cores, one of which loses power at the peak.
