# `send --at` made a square of 1 km exact

**Found by** a model tester (`send_makes_coarse_grid_exact`).

**Cause.** It used the parser that drops the square's size.

**Fix.** It sends the size as `within_m`, as the page does.

**Test.** `TestSendKeepsTheSizeOfAGridSquare`.

**Cost.** None.
