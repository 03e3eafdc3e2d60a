// Package knownbug marks the tests of bugs that are still open, each of which has a file in journal/bugs/open.
package knownbug

import "testing"

// Shows marks a test as expected to fail. The test runs, sets the bug off, and passes what went
// wrong as symptom, or nil if the product behaved rightly. That fails the test, so that a bug that
// is gone cannot stay on the list.
func Shows(t testing.TB, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Error("this known bug no longer shows: make its test an ordinary one, and move its file out of journal/bugs/open")
		return
	}
	t.Logf("known bug: %v", symptom)
}
