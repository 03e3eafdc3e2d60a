package vfs

// WriteInPlace asks that an empty file's blocks be written over, where a file system would take new ones.
func WriteInPlace(file File) {
	if able, is := file.(interface{ WriteInPlace() }); is {
		able.WriteInPlace()
	}
}

// IsCopiedOnWrite reports whether a file takes new blocks for each write, and would not after WriteInPlace.
func IsCopiedOnWrite(folder Folder, name string) bool {
	file, err := folder.Read(name)
	if err != nil {
		return false
	}
	defer file.Close()
	able, is := file.(interface{ IsCopiedOnWrite() bool })
	return is && able.IsCopiedOnWrite()
}

// KeepsCutRoom reports whether a file that is cut shorter may free none of its room.
func KeepsCutRoom(folder Folder) bool {
	able, is := folder.(interface{ KeepsCutRoom() bool })
	return is && able.KeepsCutRoom()
}
