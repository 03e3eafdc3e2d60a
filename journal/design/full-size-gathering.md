# 40,000 real processes, with gathering and one admission

## The question

[The last run](full-size-throttled.md) broke Reach and refused 17% of status. Since then [a busy node does less](busy-machines.md), a processor reports room only as the only way, and [all status goes by credit](one-admission.md).
A dozen machines keep every promise with one that is 2.7 times as slow. Does that hold 275 hops across, with the hosts' own draw of slow machines? And does credit refuse anything where the radios have room? A dozen machines have neither that depth nor that lag.

The run is `tidewater`, seed 20273, on 256 machines of 8 cores, one of which loses power at the peak.
