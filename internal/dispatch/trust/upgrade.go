package trust

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// upgradeName has a place in history, and a time in Unix seconds.
const upgradeName = "upgraded.txt"

// Upgraded says which claims a folder had before it first asked for grants. At that first start, now is all of them.
// A folder that cannot note it goes on, since that must not stop an SOS.
func Upgraded(dir string, now call.Upgrade) call.Upgrade {
	path := filepath.Join(filepath.Dir(Path(dir)), upgradeName)
	if text, err := os.ReadFile(path); err == nil {
		var end, seconds int64
		_, _ = fmt.Sscan(string(text), &end, &seconds) // a damaged note believes nobody
		return call.Upgrade{End: floodlight.Cursor(end), At: time.Unix(seconds+1, 0)}
	}
	text := "0 0\n" // the same in every new folder, so a restore finds no difference
	if now.End != floodlight.Start {
		text = fmt.Sprintf("%d %d\n", now.End, now.At.Unix())
	}
	if os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = os.WriteFile(path, []byte(text), 0o600)
	}
	return now
}
