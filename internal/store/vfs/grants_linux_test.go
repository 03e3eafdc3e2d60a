package vfs

import "testing"

func TestAskingForRoomLeavesNoFile(t *testing.T) {
	folder, err := Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	if folder.Grants(-1) {
		t.Error("it has granted a size that no file can have")
	}
	folder.Grants(1 << 20) // which not every file system can tell
	if sizes, err := folder.List(); err != nil || len(sizes) != 1 {
		t.Errorf("the folder has %v: %v", sizes, err)
	}
}
