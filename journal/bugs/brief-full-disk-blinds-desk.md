# After a briefly full disk, a young desk took no SOS for a minute

**Found by** a model tester (`brief_full_disk_blinds_desk`). [Another bug](brief-full-disk-drops-calls.md) has its cause, its fix and its test.
