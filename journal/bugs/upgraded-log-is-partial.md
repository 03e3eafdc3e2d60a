# An upgraded folder lost messages with a file of keys

**Found by** a model tester, who upgraded real nodes of `b099ad5` under load and then deleted files that they can make again.
Up to 61 messages left a history for good, own ones too, and `damaged` stayed 0.

**Cause.** An upgrade gives each message one file, so that the folder does not grow. So its logs have only others' status.
A replay took a segment's first and last numbers from its log, as if that had everything. And a start never missed a file of SOS, since a log would have them.
The model test begins with an empty folder, and the upgrade's tests did no harm after it had ended.

**Fix.** A replay reads such a segment as one with no log. A start counts its missing file of SOS as damage, unless it may have been given up.

**Tests.** `internal/store/upgrade/lost_test.go`.

**Mended later.** If such a segment was damaged and then lost its keys, `given_up` counted the damaged message (`TestDamageToAnUpgradedSegmentIsNotGivenUpThoughItsKeysAreLost`).
