// Package guest runs a test in a virtual machine with Debian's kernel and no network device, so that it can have
// simulated radios and nothing reaches real air. The test program runs itself there, beside the command floodlight.
package guest

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const variable = "FLOODLIGHT_TEST_GUEST"

const initScript = `#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /tmp /run
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mount -t debugfs debug /sys/kernel/debug
mkdir /dev/pts; mount -t devpts pts /dev/pts
ip link set lo up
for module in %s; do insmod $module; done
PATH=/bin:/usr/bin ` + variable + `=1 /bin/guest.test -test.v -test.timeout 1h -test.run "$run"
poweroff -f
`

// Machine is what a package's tests need in their guest.
type Machine struct {
	Modules  []string // of the kernel
	Tools    []string // of the host, beside busybox
	Packages string   // of Debian, which have those

	once sync.Once
	disk []byte // an initramfs, which every guest of a run shares
}

// Output panics if the command fails.
func Output(cmd *exec.Cmd) string {
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		panic(fmt.Sprintf("%v: %v: %s", cmd, err, &complaint))
	}
	return string(out)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// findKernel returns the version of an installed kernel that has the last of the modules.
func (m *Machine) findKernel() (version string, _ error) {
	for _, tool := range append([]string{"qemu-system-x86_64", "/sbin/modprobe", "busybox"}, m.Tools...) {
		if _, err := exec.LookPath(tool); err != nil {
			return "", err
		}
	}
	kernels, _ := filepath.Glob("/lib/modules/*-amd64") // the pattern is sound
	for _, path := range kernels {
		if exec.Command("/sbin/modprobe", "--show-depends", "-S", filepath.Base(path), m.Modules[len(m.Modules)-1]).Run() == nil {
			version = filepath.Base(path)
		}
	}
	if version == "" || runtime.GOARCH != "amd64" {
		return "", fmt.Errorf("no kernel for %s has %s", runtime.GOARCH, m.Modules[len(m.Modules)-1])
	}
	return version, nil
}

func (m *Machine) makeDisk(kernel string) []byte {
	root := must(os.MkdirTemp("", "guest"))
	defer os.RemoveAll(root)
	must(0, os.Chmod(root, 0o755))
	add := func(to string, data []byte) {
		must(0, os.MkdirAll(filepath.Dir(root+to), 0o755))
		must(0, os.WriteFile(root+to, data, 0o755))
	}
	paths := regexp.MustCompile(`/\S+`)
	var modules []string
	for _, module := range paths.FindAllString(Output(exec.Command("/sbin/modprobe", append([]string{"-a", "--show-depends", "-S", kernel}, m.Modules...)...)), -1) {
		if _, err := os.Stat(root + module); err != nil {
			add(module, must(os.ReadFile(module)))
			modules = append(modules, module)
		}
	}
	for _, tool := range append([]string{"busybox"}, m.Tools...) {
		add("/bin/"+filepath.Base(tool), must(os.ReadFile(must(exec.LookPath(tool)))))
		libraries, _ := exec.Command("ldd", must(exec.LookPath(tool))).Output() // it fails for a static program
		for _, library := range paths.FindAllString(string(libraries), -1) {
			add(library, must(os.ReadFile(library)))
		}
	}
	add("/init", fmt.Appendf(nil, initScript, strings.Join(modules, " ")))
	for _, args := range [][]string{
		{"test", "-c", "-tags=full", "-ldflags=-s", "-o", root + "/bin/guest.test"},
		{"build", "-ldflags=-s", "-buildvcs=false", "-o", root + "/bin/floodlight", "floodlight.example/floodlight/cmd/floodlight"},
	} {
		build := exec.Command("go", args...)
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
		Output(build)
	}
	pack := exec.Command("sh", "-c", "busybox find . | busybox cpio -o -H newc")
	pack.Dir = root
	return []byte(Output(pack))
}

// Enter reports whether this is the guest. If not, it runs the test in one, and takes over its result.
func (m *Machine) Enter(t *testing.T) bool {
	t.Helper()
	if os.Getenv(variable) != "" {
		return true
	} else if testing.Short() {
		t.Skip("a virtual machine takes many seconds")
	}
	kernel, err := m.findKernel()
	if err != nil {
		t.Fatalf("this needs Debian's qemu-system-x86, linux-image-amd64, busybox-static and %s: %v", m.Packages, err)
	}
	t.Parallel()
	m.once.Do(func() { m.disk = m.makeDisk(kernel) })
	disk := filepath.Join(t.TempDir(), "initramfs")
	must(0, os.WriteFile(disk, m.disk, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	defer cancel()
	// The guest's clock counts its instructions and skips its idle time. So a busy host cannot make it miss a
	// deadline, and waiting costs nothing.
	qemu := exec.CommandContext(ctx, "qemu-system-x86_64", "-accel", "tcg", "-icount", "shift=0,sleep=off", "-cpu", "qemu64,+rdrand",
		"-m", "768", "-nodefaults", "-nic", "none", "-display", "none", "-serial", "stdio", "-no-reboot",
		"-kernel", "/boot/vmlinuz-"+kernel, "-initrd", disk, "-append", "console=ttyS0 quiet panic=-1 mitigations=off run=^"+t.Name()+"$")
	qemu.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := qemu.CombinedOutput()
	t.Logf("the guest said:\n%s", out)
	if err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name()+" ")) || bytes.Contains(out, []byte("--- SKIP")) {
		t.Fatalf("the test did not pass whole in the guest: %v", err)
	}
	return false
}
