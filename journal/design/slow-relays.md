# A slow machine that spans the valley

## The question

[At full size](full-size-gathering.md) one machine with half of its cores lay across the valley, and passed 135 messages a second of the 200 that were due.
What does such a machine spend its time on, and can it be made to keep up, with nothing refused?

One host cannot say, for the reasons in [the last trials](busy-machines.md). So these are on two fleets of 7 machines of 8 cores, each with 155 phones. One machine of each may use only some of its cores.
