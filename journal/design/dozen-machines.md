# Slow phones on a dozen machines

## The question

On 256 machines the median boat healed five times slower than simulated, while its machine was a quarter idle. How far may a starved node's credit for backlog rise before SOS slow down? And does [the design for throttled nodes](slow-phones.md) hold when one machine is slowed on purpose?

One host cannot say. Its single disk stalls for 3 to 20 s under 700 nodes, which spoilt four runs of six. So the drill is 1,850 phones on 12 machines of 8 cores, of which one may use only 6.
