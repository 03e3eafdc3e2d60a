# Two `notice cap` at once left an ended order in force

**Found by** a model tester. The Cancel for Ash and the Update for Birch of one weather statement were read in parallel, as a watcher of a folder would. The first order stood in 7 of 10 runs, and both commands exited 0. `e3c66b8` did so too.

**Cause.** Each planned from the notices as they were before the other had sent, and narrowed the order to the same `seq`. One edition won.

**Fix.** After sending, the command looks again, until it has nothing to send. The last to send then sees the records of all. A lock would not have reached a command on another machine.

**Test.** `TestCAPAlertsThatAreReadAtOnceEndTheOrderBetweenThem`. The tester's script then gave 0 of 10.

**Cost.** An alert that sends anything reads the office's records twice. Two desks that read at the same moment are as if cut off for the time that their messages take.
