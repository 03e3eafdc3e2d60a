//go:build !linux && !windows

package gate

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

const lsofTimeout = 20 * time.Second

// lookUps bounds the programs that a crowd of connections can start.
var lookUps = make(chan struct{}, 4)

// lookUpUser asks lsof, which macOS comes with. That shows other users' sockets only to root.
func lookUpUser(theirs, ours *net.TCPAddr) (name string, other bool) {
	lookUps <- struct{}{}
	defer func() { <-lookUps }()
	ctx, cancel := context.WithTimeout(context.Background(), lsofTimeout)
	defer cancel()
	program, err := exec.LookPath("lsof")
	if err != nil {
		program = "/usr/sbin/lsof" // which a service's PATH may lack
	}
	// It also fails when it finds nothing. Each process's line for its user comes before those for its sockets.
	listed, _ := exec.CommandContext(ctx, program, "-nPw", "-Fun", fmt.Sprint("-iTCP:", theirs.Port)).Output()
	for field := range strings.FieldsSeq(string(listed)) {
		if uid, isUser := strings.CutPrefix(field, "u"); isUser {
			name = uid
		} else if field == fmt.Sprint("n", theirs, "->", ours) {
			return name, name != "0" && name != strconv.Itoa(os.Geteuid())
		}
	}
	return unknownUser, true
}
