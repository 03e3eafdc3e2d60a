# One address filled a small shelter, which then refused SOS

**Found by** a model, by arithmetic, and shown with a 1 MB folder.

**Cause.** An address's rations are sized for a crowd behind a router, and they bound a rate. A node never gives up its guests' messages.

**Fix.** An address must leave free a sixth of what it has sent itself, up to the room of 64 SOS of the largest size (160 KB).

**Not taken.** A fixed share for each address: a router may have the whole shelter behind it.

**Test.** `TestOneAddressLeavesRoomInASmallShelter`.

**Cost.** A crowd behind one router is refused up to 160 KB early. The counts start afresh with the node. Nothing tells a hog from the residents behind its own router, and one that takes many addresses gets many shares.
