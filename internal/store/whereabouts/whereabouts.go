// Package whereabouts tells a data folder from its copies, by where it is.
//
// A copy has every byte of its original, so nothing in the folder can. There are two questions, and a wrong
// answer costs them differently. Bind must differ between any two folders that run at once, and may change for
// one. A Place must stay the same for one folder, and may fail to tell a copy.
package whereabouts

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// Bind derives from a folder's secret another, which only the folder at this path on this running machine has.
// It changes when Linux boots, so bind only what is cheap to replace.
func Bind(secret []byte, dir string) []byte {
	// Whatever a system does not have or show counts as empty. Copies of a whole machine, or of a container,
	// may differ in nothing but their boots or their namespaces.
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, _ := os.Readlink("/proc/self/ns/net")
	mounts, _ := os.Readlink("/proc/self/ns/mnt")
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "%q", append([]string{absolute(dir), host, machineID(), string(boot), network, mounts}, builtInAddresses()...))
	return mac.Sum(nil)
}

// Digest is the form in which earlier releases noted a folder's place. Any change of path, host or cards changes it.
func Digest(dir string) []byte {
	host, _ := os.Hostname()
	mac := hmac.New(sha256.New, nil)
	fmt.Fprintf(mac, "%q %q %q %q", absolute(dir), host, machineID(), builtInAddresses())
	return mac.Sum(nil)
}

// A mark is the digest of one fact, or zero if the system does not show it.
type mark [8]byte

func markOf(fact string) mark {
	if sum := sha256.Sum256([]byte(fact)); fact != "" {
		return mark(sum[:])
	}
	return mark{}
}

// Place is where a folder is. It is of fixed size, for encoding/binary.
type Place struct {
	Machine mark
	Cards   [8]mark
	Path    mark // with the host's name
	File    mark // the folder itself, which a rename leaves the same
}

// Of returns a folder's place.
func Of(dir string) Place {
	host, _ := os.Hostname()
	p := Place{Machine: markOf(machineID()), Path: markOf(host + "\x00" + absolute(dir)), File: markOf(fileID(dir))}
	cards := builtInAddresses()
	for i := range min(len(cards), len(p.Cards)) {
		p.Cards[i] = markOf(cards[i])
	}
	return p
}

// Same reports whether a folder at one place may be the very one that was at the other: on the same machine,
// and either renamed, with the host or by itself, or restored where it was.
func (p Place) Same(other Place) bool {
	// Adapters come and go, so any card in common will do.
	shared := func(card mark) bool { return card != mark{} && slices.Contains(other.Cards[:], card) }
	cards := p.Cards[0] == mark{} || other.Cards[0] == mark{} || slices.ContainsFunc(p.Cards[:], shared)
	return p.Machine == other.Machine && cards && (p.Path == other.Path || p.File == other.File && p.File != mark{})
}

// Life stands for a file and its folder until a backup is put in the place of either. A snapshot of hard links
// leaves it the same. It is zero if the system does not show that.
func Life(path string) [8]byte {
	dir := filepath.Dir(path)
	return markOf(fileID(path) + birth(path) + fileID(dir) + birth(dir))
}

func absolute(dir string) string {
	if path, err := filepath.Abs(dir); err == nil {
		return path
	}
	return dir
}

func machineID() string {
	id, _ := os.ReadFile("/etc/machine-id")
	return string(id)
}

// builtInAddresses lists the permanent addresses of Linux's network cards, which differ between machines
// that boot from copies of one disk image.
func builtInAddresses() (addresses []string) {
	devices, _ := filepath.Glob("/sys/class/net/*/device")
	for _, device := range devices {
		card := filepath.Dir(device)
		if origin, _ := os.ReadFile(filepath.Join(card, "addr_assign_type")); string(origin) == "0\n" {
			address, _ := os.ReadFile(filepath.Join(card, "address"))
			addresses = append(addresses, string(address))
		}
	}
	return addresses
}
