package trust

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
)

func TestAFaultOfTheListShowsAndGoesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // in which no read is slow
		dir := t.TempDir()
		listOf(t, dir, Format(county))
		w := NewWatch(dir, slog.New(slog.DiscardHandler))
		for _, more := range []string{"oops\n", ""} {
			if err := os.WriteFile(Path(dir), []byte(Format(county)+more), 0o600); err != nil {
				t.Fatal(err)
			} else if (w.Fault() != nil) != (more != "") {
				t.Errorf("with %q in the list, the fault is %v", more, w.Fault())
			}
		}
	})
}
