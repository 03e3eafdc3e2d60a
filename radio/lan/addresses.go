package lan

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
)

// addressesFile has a line for each peer that is named by a host name: that name, and the address at which it last
// answered. It is only a hint, so a line that cannot be read or written costs no more than a wait for the name server.
const addressesFile = "radio.peers"

func (r *Radio) loadAddresses() {
	text, _ := os.ReadFile(filepath.Join(r.cfg.Dir, addressesFile))
	for line := range strings.Lines(string(text)) {
		host, address, _ := strings.Cut(strings.TrimSpace(line), " ")
		ip, err := netip.ParseAddr(address)
		for _, peer := range r.named {
			if err == nil && peer.host == host && !peer.literal {
				peer.answered, peer.stored = ip, ip
				peer.setAddresses(nil)
			}
		}
	}
}

// storeAddresses writes the file if a peer has answered at a new address.
func (r *Radio) storeAddresses() {
	r.storing.Lock()
	defer r.storing.Unlock()
	var text []byte
	changed := false
	for _, peer := range r.named {
		if ip := peer.lastAnswered(); ip.IsValid() && !peer.literal {
			text = fmt.Appendf(text, "%s %s\n", peer.host, ip)
			changed, peer.stored = changed || ip != peer.stored, ip
		}
	}
	if !changed {
		return
	}
	if err := os.WriteFile(filepath.Join(r.cfg.Dir, addressesFile), text, 0o600); err != nil {
		r.cfg.Logger.Warn("cannot note a peer's address, so after a restart it will need the name server", "error", err)
	}
}
