# Spam buries an SOS in a large mesh

**Status.** Open: abuse

**For users.** On a slow radio among over 250 nodes, an honest SOS may not arrive until spam ends. Short calls pass long spam.

**Tests.** `TestKnownBugSpamBuriesHonestSOSInALargeMeshOnASlowRadio`.

**Notes.** In a mesh of over 250 nodes on a slow radio, [an honest SOS may not arrive until spam ends](../sos-under-spam.md). To take any lasting flood for spam cured it, and made honest SOS late.
