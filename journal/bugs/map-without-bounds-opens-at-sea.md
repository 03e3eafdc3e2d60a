# A map with no bounds opened at 0,0

**Found by** a model tester (`map_without_bounds_opens_at_sea`).

**Cause.** The pages were given the header's bounds even if they were all zero.

**Fix.** The node takes them from the tiles that the file's root directory names. A first fix refused the file, which kept an upgraded node from starting, and so from taking SOS.

**Test.** `TestAFileWithNoBoundsOpensAtItsTiles`.

**Cost.** The root directory of a large file names only some of its tiles, so the first view can be smaller than the map.
