package trust

import (
	"encoding/hex"
	"errors"
	"os"
	"regexp"
	"slices"
)

// strikeOut turns the lines of some keys into comments where they stand, which takes no room on the disk.
func strikeOut(dir string, keys []Key) error {
	text, err := os.ReadFile(Path(dir))
	if err != nil {
		return err
	}
	file, err := os.OpenFile(Path(dir), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, key := range keys {
		for _, found := range regexp.MustCompile("(?i)"+hex.EncodeToString(key[:])).FindAllIndex(text, -1) {
			_, writeErr := file.WriteAt([]byte("#"), int64(found[0]))
			err = errors.Join(err, writeErr)
		}
	}
	left, _ := Load(dir) // which has the sound lines in any case
	if slices.ContainsFunc(keys, func(key Key) bool { return left[key] != "" }) {
		err = errors.Join(err, errors.New("the list cannot be changed where it stands"))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
