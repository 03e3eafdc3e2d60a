package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// patience ends a command that hangs, or a process that keeps its test waiting. It is far above what any of them needs.
const patience = 2 * time.Minute

var binaryDir string

func TestMain(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "floodlight"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	m.Run()
}

var buildBinary = sync.OnceValues(func() (string, error) {
	path := filepath.Join(binaryDir, "floodlight.exe")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, ".").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return path, nil
})

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// user runs the built binary in a home folder of its own.
type user struct {
	t    testing.TB
	home string
	env  []string
}

func newUser(t *testing.T) *user {
	t.Parallel()
	return newUserAlone(t)
}

// newUserAlone is for tests that need much of the machine.
func newUserAlone(t testing.TB) *user {
	home := t.TempDir()
	return &user{t, home, []string{"HOME=" + home, "XDG_CONFIG_HOME=" + home, "AppData=" + home, "FLOODLIGHT_API=unix:api.sock", "FLOODLIGHT_TOKEN=", "FLOODLIGHT_DATA="}}
}

func (u *user) command(args ...string) *exec.Cmd {
	u.t.Helper()
	binary, err := buildBinary()
	check(u.t, err)
	ctx, cancel := context.WithTimeout(u.t.Context(), patience)
	u.t.Cleanup(cancel)
	return u.atHome(exec.CommandContext(ctx, binary, args...))
}

// service is a command that may run for as long as its test does, such as a node. It ends shortly before
// go test would give up, so that a request which it never answers fails one test, and leaves no process behind.
func (u *user) service(args ...string) *exec.Cmd {
	u.t.Helper()
	binary, err := buildBinary()
	check(u.t, err)
	ctx := u.t.Context()
	if t, is := u.t.(*testing.T); is {
		if end, limited := t.Deadline(); limited {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, end.Add(-10*time.Second))
			t.Cleanup(cancel)
		}
	}
	return u.atHome(exec.CommandContext(ctx, binary, args...))
}

func (u *user) atHome(cmd *exec.Cmd) *exec.Cmd {
	cmd.Dir, cmd.Env = u.home, append(os.Environ(), u.env...)
	return cmd
}

// exits runs a command to its end, and checks its exit code.
func (u *user) exits(code int, args ...string) (stdout, stderr string) {
	u.t.Helper()
	var out, problems bytes.Buffer
	cmd := u.command(args...)
	cmd.Stdout, cmd.Stderr = &out, &problems
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		u.t.Fatalf("%q: %v, want exit code %d\n%s%s", args, err, code, &out, &problems)
	}
	return out.String(), problems.String()
}

func (u *user) run(args ...string) string {
	u.t.Helper()
	stdout, _ := u.exits(0, args...)
	return strings.TrimSuffix(stdout, "\n")
}

func (u *user) fails(code int, cause string, args ...string) {
	u.t.Helper()
	if stdout, stderr := u.exits(code, args...); stdout != "" || strings.Count(stderr, cause) != 1 {
		u.t.Errorf("%q printed %q and %q, want the cause %q once", args, stdout, stderr, cause)
	}
}

// process is a command that is still running.
type process struct {
	t     testing.TB
	cmd   *exec.Cmd
	lines *bufio.Scanner
}

func (u *user) start(args ...string) *process {
	u.t.Helper()
	return u.launch(u.service(args...))
}

func (u *user) launch(cmd *exec.Cmd) *process {
	u.t.Helper()
	cmd.Stderr = u.t.Output()
	out, err := cmd.StdoutPipe()
	check(u.t, err)
	check(u.t, cmd.Start())
	p := &process{u.t, cmd, bufio.NewScanner(out)}
	u.t.Cleanup(p.kill)
	return p
}

func (u *user) startNode(args ...string) (node *process, address string) {
	u.t.Helper()
	node = u.start(append([]string{"node", "--radio", "none"}, args...)...)
	return node, strings.TrimPrefix(node.expect("listening on "), "listening on ")
}

// awaited kills the process, and fails the test, unless done is called within patience.
func (p *process) awaited() (done func()) {
	timer := time.AfterFunc(patience, func() { _ = p.cmd.Process.Kill() }) // it may have ended already
	return func() {
		if !timer.Stop() {
			p.t.Errorf("%q kept the test waiting for %v, and was killed", p.cmd.Args[1:], patience)
		}
	}
}

// expect checks the very next line.
func (p *process) expect(text string) string {
	p.t.Helper()
	defer p.awaited()()
	if !p.lines.Scan() || !strings.Contains(p.lines.Text(), text) {
		p.t.Fatalf("%q printed %q, want %q", p.cmd.Args[1:], p.lines.Text(), text)
	}
	return p.lines.Text()
}

func (p *process) stop(signal os.Signal) {
	p.t.Helper()
	defer p.awaited()()
	check(p.t, p.cmd.Process.Signal(signal))
	check(p.t, p.cmd.Wait())
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // it may have ended already
	_ = p.cmd.Wait()
}

func TestCommandLineMistakes(t *testing.T) {
	u := newUser(t)
	u.fails(exitUsage, "unknown command", "sned")
	for _, group := range []string{"notice", "trust", "exercise", "scenario"} {
		u.fails(exitUsage, "unknown command", group, "delete", "it")
	}
	u.fails(exitUsage, "unknown flag", "status", "--jsno")
	u.fails(exitUsage, "none of the others", "send", "--sos", "--kind", "status", "x")
	u.fails(exitUsage, "add --sos", "send", "sos", "on the roof")
	for _, text := range []string{"SOS two on the roof", "sos: roof", "¡S.O.S.!"} {
		u.fails(exitUsage, "add --sos", "send", text)
	}
	u.fails(exitNoNode, "floodlight node", "send", "Sosúa is dry")
	u.fails(exitUsage, "decimal point", "node", "--radio", "none", "--max-bytes", "1,5GB")
	u.fails(exitUsage, "text, or --file", "send")
	u.fails(exitUsage, "UTF-8", "send", "caf\xe9")
	u.fails(exitUsage, "HOST:PORT, http", "status", "--api", "7911")
	u.fails(exitUsage, `"lan" "ble" "lan,ble" "none"`, "node", "--radio", "lora")
	u.fails(exitUsage, "500MB", "node", "--radio", "none", "--max-bytes", "lots")
	u.fails(exitUsage, "needs a token", "node", "--radio", "none", "--api", "192.0.2.1:0")
	for _, args := range [][]string{{"send", "x"}, {"inbox"}, {"history", "-f"}, {"status"}} {
		u.fails(exitNoNode, "floodlight node", args...)
	}
}

func TestMisspeltTopicOrShellIsAUsageError(t *testing.T) {
	u := newUser(t)
	for _, args := range [][]string{{"completion", "bsh"}, {"help", "notce"}, {"help", "notice", "cpa"}} {
		u.fails(exitUsage, "unknown command", args...)
	}
	for _, args := range [][]string{{"completion", "bash"}, {"help"}, {"help", "notice", "cap"}} {
		if u.run(args...) == "" {
			t.Errorf("%q prints nothing", args)
		}
	}
}

func TestHelpVersionAndCompletion(t *testing.T) {
	u := newUser(t)
	for _, cmd := range commands() {
		if !cmd.HasSubCommands() && !cmd.Hidden && !strings.Contains(u.run(cmd.Name(), "--help"), "Examples:") {
			t.Errorf("the help of %s has no examples", cmd.Name())
		}
	}
	if got := u.run("--version"); !strings.HasPrefix(got, "floodlight version ") {
		t.Errorf("the version is %q", got)
	}
	if got := u.run("__complete", "send", "--kind", ""); !strings.HasPrefix(got, "sos\nstatus\n") {
		t.Errorf("--kind completes to %q", got)
	}
}
