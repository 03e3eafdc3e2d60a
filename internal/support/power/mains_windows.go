package power

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

var powerStatus = windows.NewLazySystemDLL("kernel32.dll").NewProc("GetSystemPowerStatus")

func askSystem() Supply {
	var status struct {
		mains   byte // 0 for off, 1 for on, and 255 for unknown
		_       byte
		percent byte // 255 for unknown
		_       [2]uint32
	}
	ok, _, _ := powerStatus.Call(uintptr(unsafe.Pointer(&status)))
	return Of(int(status.percent), ok == 0 || status.mains != 0)
}
