package shelter

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCertificateAfterAClockIsSetOutlivesARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		running, _ := open(dir)
		running.ownCertificate(host)
		time.Sleep(3 * 365 * day)
		printed := running.ownCertificate(host).Leaf
		if restarted, _ := open(dir); !restarted.ownCertificate(host).Leaf.Equal(printed) {
			t.Error("the restart has changed the certificate")
		}
	})
}
