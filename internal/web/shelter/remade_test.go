package shelter

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestATokenThatIsMadeAgainAfterDamageDoesNotLookChanged(t *testing.T) {
	cfg, made := Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, time.Unix(1e9, 0)
	path := filepath.Join(cfg.Dir, "https", "crew.token")
	if writeText(path, "?") != nil || os.Chtimes(path, made, made) != nil {
		t.Fatal("the file cannot be written")
	}
	Open(cfg)
	if info, err := os.Stat(path); err != nil || info.Size() < 16 || !info.ModTime().Equal(made) {
		t.Errorf("the file is %+v: %v", info, err)
	}
}
