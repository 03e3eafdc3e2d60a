package backup_test

import (
	"os"
	"testing"
)

// An upgrade finds the own messages of version 1 by the first key, which one release kept only as a former one.
func TestARestoreDoesNotHideTheFirstKeyOfTheBackupsNode(t *testing.T) {
	image := newNode(t).start().stop()
	desk, spare := image.clone().stop().each("identity.first", os.Remove), newNode(t).start().stop()
	if !spare.restore(desk.backUp()).start().stop().FirstIdentity().Equal(image.Identity().Public()) {
		t.Error("it has another")
	}
}
