package gate

import (
	"encoding/binary"
	"net"
	"slices"
	"unsafe"

	"golang.org/x/sys/windows"
)

var getExtendedTCPTable = windows.NewLazySystemDLL("iphlpapi.dll").NewProc("GetExtendedTcpTable")

// tcpTable says where the rows of one address family have their fields.
type tcpTable struct {
	family                                      uintptr
	rowBytes, ip, port, peerIP, peerPort, owner int
	form                                        func(net.IP) net.IP
}

// These are MIB_TCPROW_OWNER_PID and MIB_TCP6ROW_OWNER_PID.
var tcpTables = []tcpTable{
	{windows.AF_INET, 24, 4, 8, 12, 16, 20, net.IP.To4},
	{windows.AF_INET6, 56, 0, 20, 24, 44, 52, net.IP.To16},
}

func lookUpUser(theirs, ours *net.TCPAddr) (name string, other bool) {
	for _, table := range tcpTables {
		for row := range slices.Chunk(table.rows(), table.rowBytes) {
			is := func(addr *net.TCPAddr, ip, port int) bool {
				want := table.form(addr.IP)
				return want != nil && want.Equal(row[ip:ip+len(want)]) && int(binary.BigEndian.Uint16(row[port:])) == addr.Port
			}
			if is(theirs, table.ip, table.port) && is(ours, table.peerIP, table.peerPort) {
				return userOf(binary.NativeEndian.Uint32(row[table.owner:]))
			}
		}
	}
	return unknownUser, true
}

func (t tcpTable) rows() []byte {
	const ownersOfAll, countBytes, spareRows = 5, 4, 64 // TCP_TABLE_OWNER_PID_ALL
	for size, try := uint32(countBytes), 0; try < 5 && getExtendedTCPTable.Find() == nil; try++ {
		size += uint32(spareRows * t.rowBytes)
		table := make([]byte, size)
		failure, _, _ := getExtendedTCPTable.Call(uintptr(unsafe.Pointer(&table[0])), uintptr(unsafe.Pointer(&size)), 0, t.family, ownersOfAll, 0)
		if failure == 0 {
			return table[countBytes:][:int(binary.NativeEndian.Uint32(table))*t.rowBytes]
		}
	}
	return nil
}

// userOf counts the system's own account as root. Windows hides the user of another user's process.
func userOf(pid uint32) (name string, other bool) {
	process, err := windows.OpenProcess(windows.PROCESS_QUERY_LIMITED_INFORMATION, false, pid)
	if err != nil {
		return unknownUser, true
	}
	defer windows.CloseHandle(process)
	var token windows.Token
	if windows.OpenProcessToken(process, windows.TOKEN_QUERY, &token) != nil {
		return unknownUser, true
	}
	defer token.Close()
	hers, err := token.GetTokenUser()
	own, ownErr := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil || ownErr != nil {
		return unknownUser, true
	}
	return hers.User.Sid.String(), !hers.User.Sid.Equals(own.User.Sid) && !hers.User.Sid.IsWellKnown(windows.WinLocalSystemSid)
}
