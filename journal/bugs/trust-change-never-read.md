# A removed key stayed trusted after one failed read

**Found by** a model tester.

**How it showed.** After `sudo trust remove` and a `chown`, the key's notice still stood.

**Cause.** The command has since come to refuse root on another user's folder. But the node still tried each version of the file once, so a passing failure kept the old keys for good.

**Fix.** A file that could not be opened or read is tried again each time.

**Test.** `TestARemovedKeyGoesThoughTheFirstReadOfTheListFails`.

**Cost.** None.
