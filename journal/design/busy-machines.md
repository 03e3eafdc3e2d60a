# Less to do on a busy machine

## The question

At full size a hand-over cost 116 µs on the median machine and 255 on the worst, where a saturated relay needs 50.
What does a node pay for among 155 on 8 cores, and why does it not get cheaper when its machine is full?

One host cannot say: it has no mesh that is deep and has side lanes, its one disk stalls, and its own host takes back a third of the time.
So the trials are 1,850 phones on 12 machines of 8 cores, of which one or two may use only two or three.
