package helppoint

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

const (
	patience  = 30 * time.Second
	lastLines = 6 // of a program's output, which say why it failed
)

var packageOf = map[string]string{"hostapd": "hostapd", "dnsmasq": "dnsmasq-base", "iw": "iw", "ip": "iproute2"}

func explain(program string, err error, said string) error {
	if errors.Is(err, exec.ErrNotFound) && packageOf[program] != "" {
		return fmt.Errorf("a help point needs the program %s, and root; on Debian: sudo apt install %s", program, packageOf[program])
	}
	return fmt.Errorf("%s: %w: %s", program, err, said)
}

func command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), "LC_ALL=C")
	return cmd
}

func output(ctx context.Context, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	out, err := command(ctx, program, args...).CombinedOutput()
	said := strings.TrimSpace(string(out))
	if err != nil {
		return "", explain(program, err, said)
	}
	return said, nil
}

// launch starts a program that runs until the session ends, and waits for it to say that it is ready.
func (s *session) launch(ctx context.Context, ready, program string, args ...string) error {
	cmd := command(context.WithoutCancel(ctx), program, args...)
	out, err := cmd.StdoutPipe()
	if cmd.Stderr = cmd.Stdout; err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return explain(program, err, "")
	}
	const stop = `kill $0; for i in $(seq 50); do kill -0 $0 || exit; sleep 0.1; done; kill -9 $0`
	s.later("sh", "-c", stop, strconv.Itoa(cmd.Process.Pid))
	running := make(chan struct{}, 1)
	go func() {
		var said []string
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if said = append(said[max(len(said)-lastLines+1, 0):], lines.Text()); strings.Contains(lines.Text(), ready) && len(running) == 0 {
				running <- struct{}{}
			}
		}
		s.failed <- explain(program, cmp.Or(cmd.Wait(), errors.New("it has ended")), strings.Join(said, "; "))
	}()
	select {
	case <-running:
		return nil
	case err := <-s.failed:
		return err
	case <-time.After(patience):
		return fmt.Errorf("%s has not started in %v", program, patience)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// janitor is a shell that undoes each step, the last first, once its input ends. So it does that even if the node is killed.
type janitor struct {
	shell *exec.Cmd
	steps io.WriteCloser
	gone  chan struct{}
}

func hireJanitor() (j *janitor, err error) {
	const script = `trap '' HUP INT QUIT TERM; undo=; while IFS= read -r step; do undo="$step; $undo"; done; eval "$undo"`
	j = &janitor{shell: command(context.Background(), "sh", "-c", script), gone: make(chan struct{})}
	if j.steps, err = j.shell.StdinPipe(); err != nil {
		return nil, err
	}
	return j, j.shell.Start()
}

func (j *janitor) later(words ...string) {
	var line strings.Builder
	for _, word := range words {
		line.WriteString(" '" + strings.ReplaceAll(word, "'", `'\''`) + "'")
	}
	_, _ = fmt.Fprintln(j.steps, line.String()) // only root could have killed it
}

func (j *janitor) end() {
	close(j.gone)
	_, _ = j.steps.Close(), j.shell.Wait() // a step fails if its adapter has gone
}
