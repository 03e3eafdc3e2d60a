# The lint failed on a benchmark's list of checksums

**Found by** a full run of `.ci/run`.

**Cause.** A test of the root package began to import `internal/calls`, and so its JSON library. `bench/gossipsub` is a module of its own that imports the root package, and `go mod tidy` wants the sums of what that package's tests need.
The check before each merge linted only the root module, and a search of the log for "FAIL" does not show an untidy module.

**Fix.** `go mod tidy` there. **Test.** `.ci/run lint`. **Cost.** None.

**A wrong guess.** The log had been lost, and I took it for a test that fails now and then. About 700 runs of single packages, over half of them under the race detector, found none.
