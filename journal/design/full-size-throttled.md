# 40,000 real processes, with throttled nodes

## The question

At `d15e774e`, three slow machines of 256 [broke Reach](where-the-time-goes.md). On [a dozen machines](dozen-machines.md), throttled nodes now keep every promise with one machine slowed on purpose, where that release breaks them.
Does that hold at full size, where the slow machines are the host's own draw and the way across is 275 hops? And where does the time go now? A dozen machines have neither that depth nor that spread of speeds.

The run is `tidewater`, seed 20272, on 256 machines of 8 cores, one of which loses power at the peak.
