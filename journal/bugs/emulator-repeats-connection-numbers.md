# The emulated adapters gave two connections one number

`TestRealAdapters/SuchNodesMakeOneMesh` failed in 2 runs of 18: after one of four nodes was killed, the others lacked an SOS for a minute.
It had not failed in 14 runs at `b099ad5`, so the first guess was the split of the node. That was wrong.

A trace of the commands and events between the kernel and BlueZ 5.66's `btvirt` showed the cause. `btvirt` tells a called adapter the
*caller's* number for the new connection, but uses another itself. In 5 runs of 6, some adapter held two live connections numbered 42, which
Bluetooth does not allow. Its data then went to the wrong neighbour, a hang-up ended another connection, and the kernel kept connections
that the controller had dropped. The driver mostly got out by switching the adapter off and on, which it does once in five minutes.

So the test's rig was at fault. Its serial lines now give a called adapter the number that `btvirt` really uses, and carry data by
connection, where they went by neighbour. The test's steps and limits are unchanged.

| | runs | with the kernel's complaint of a number used twice | in which an adapter was restarted |
| --- | --- | --- | --- |
| before | 6 | 5 | at least 2 |
| after | 16 | 0 | 1 |

The longest wait for messages after the fix was 26 s, of the 60 allowed. Adapters that are not on a serial line talk to `btvirt` directly, and still have its fault.
