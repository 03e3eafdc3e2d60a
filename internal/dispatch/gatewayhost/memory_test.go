package gatewayhost

import (
	"log/slog"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
)

func TestShortenedListOfWhatIsCarriedOutlastsARestart(t *testing.T) {
	dir, logger := t.TempDir(), slog.New(slog.NewTextHandler(t.Output(), nil))
	m := recall(dir, logger)
	for stamp := range uint64(5) {
		m.carry(message.Key{Stamp: stamp})
	}
	m.keepOnly(func(key message.Key) bool { return key.Stamp >= 3 })
	m.carry(message.Key{Stamp: 9})
	if got, want := recall(dir, logger).carried(), []message.Key{{Stamp: 3}, {Stamp: 4}, {Stamp: 9}}; !slices.Equal(got, want) {
		t.Errorf("it carries %v", got)
	}
}
