//go:build full

package modeltest

import (
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// A change to the store's calls on the disk gives a seed another life. If one of these stops showing its fault after
// such a change, the fault may still be there: run fresh lives, and pin one that shows it.

func showsInLife(t *testing.T, l *life, fault string, more ...step) {
	t.Helper()
	l.knownFault = fault
	knownbug.Shows(t, l.play(t, nil, more).symptom)
}

func TestKnownBugTinyFolderPassesItsLimitAtAStartAfterFailedSeals(t *testing.T) {
	showsInLife(t, newLife(65001584, false), "over its limit")
}

func TestKnownBugTinyFolderPassesItsLimitInABurstOfOwnSends(t *testing.T) {
	showsInLife(t, newLife(67000487, false), "over its limit")
}

// After an unpacking, a start adds a given-up message again and gives it up unseen. The model wants it counted twice.
func TestKnownBugModelAndStoreDisagreeOnAMessageGivenUpTwice(t *testing.T) {
	showsInLife(t, newLife(65001534, false), "has given_up")
}

// Starts whose syncs fail leave files under names that the head lacks, which pass for another history's.
func TestKnownBugReceiptIsRefusedAfterStartsWhoseSyncsFail(t *testing.T) {
	showsInLife(t, newLife(72100659, true), "receipt is refused")
}

// The model wakes the store only once a second, which may be all that makes this slow.
func TestKnownBugSmallFolderStaysOverItsLimitWhileItTakesInALargeHistory(t *testing.T) {
	showsInLife(t, newLife(72000345, true), "stays at")
}

func TestKnownBugBatchCountsOneTooManyAsGivenUpAfterRestoresAndDamage(t *testing.T) {
	showsInLife(t, newLife(72000816, true), "the batch has given_up")
}

// A dead sector takes the last copy. The model takes what a cleared reserve has left behind for a second one.
func TestKnownBugModelTakesAClearedReserveForASecondCopy(t *testing.T) {
	showsInLife(t, newLife(72100831, true), "is lost")
}

// The only logs left are the second copies of a file with a dead sector, on a disk that a quota has filled.
func TestKnownBugSOSWaitsForALogThatADeadSectorKeeps(t *testing.T) {
	showsInLife(t, newLife(82001249, false), "told for ever to wait", restoreSteps...)
}

// A start had written the message off after reads that failed. One with room takes it back, and a small folder does not.
func TestKnownBugRestoreOntoASmallFolderLeavesOutAMessageThatWasWrittenOff(t *testing.T) {
	showsInLife(t, newLife(82002129, false), "says that it has all since", restoreSteps...)
}

// After restores, a message is fetched again to a place that the model takes to have had no arrival.
func TestKnownBugModelAndStoreDisagreeOnThePlaceOfAMessageThatIsBack(t *testing.T) {
	showsInLife(t, newLife(82003331, false), "never arrived there", restoreSteps...)
}

func TestKnownBugTinyFolderTakesOneBlockTooMany(t *testing.T) {
	showsInLife(t, newLife(81002841, true), "blocks, with a limit")
}

// A failed sync loses a write that the next start reads from the cache. A later power cut shows the log to be short.
func TestKnownBugCursorIsRefusedAfterAFailedSyncAKillAndAPowerCut(t *testing.T) {
	showsInLife(t, newLife(90001671, false), "good cursor")
}

// A folder of 100 KB took a twin for new, since it had forgotten the first. A restore then brings the first back.
func TestKnownBugRestoreShowsAForgottenMessageBesideItsTwin(t *testing.T) {
	showsInLife(t, newLife(95003629, false), "and again later", restoreSteps...)
}
