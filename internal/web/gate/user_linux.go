package gate

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
)

func otherUserAt(theirs, ours *net.TCPAddr) (name string, other bool) {
	uid, err := userAt(theirs, ours)
	if err != nil {
		return unknownUser, !errors.Is(err, errors.ErrUnsupported)
	}
	return strconv.Itoa(uid), uid != 0 && uid != os.Geteuid()
}

// userAt returns who has the other end of a connection within this machine.
func userAt(theirs, ours *net.TCPAddr) (uid int, err error) {
	if uid, found := askKernel(theirs, ours); found {
		return uid, nil
	}
	for range 3 { // a table that changes while it is read can skip a row
		if uid, err = findSocket("/proc/net/tcp", socketName(theirs.IP.To4(), theirs.Port), socketName(ours.IP.To4(), ours.Port)); err == nil {
			return uid, nil
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			return 0, errors.ErrUnsupported
		}
		if uid, err = findSocket("/proc/net/tcp6", socketName(theirs.IP.To16(), theirs.Port), socketName(ours.IP.To16(), ours.Port)); err == nil {
			break
		}
	}
	return uid, err
}

func socketName(ip net.IP, port int) string {
	var name []byte
	for word := range slices.Chunk(ip, 4) {
		name = fmt.Appendf(name, "%08X", binary.NativeEndian.Uint32(word))
	}
	return fmt.Sprintf("%s:%04X", name, port)
}

func findSocket(table, from, to string) (uid int, err error) {
	const uidColumn, inodeColumn = 7, 9
	file, err := os.Open(table)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for rows := bufio.NewScanner(file); rows.Scan(); {
		// A socket that its program has closed has no inode, and is listed as root's.
		if row := strings.Fields(rows.Text()); len(row) > inodeColumn && row[1] == from && row[2] == to && row[inodeColumn] != "0" {
			return strconv.Atoi(row[uidColumn])
		}
	}
	return 0, net.ErrClosed
}
