// Package operate_test uses the operator's commands as a person or a script does, on real clusters.
package operate_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

const patience, tick = time.Minute, 50 * time.Millisecond

// process is one kedge command.
type process struct {
	t        *testing.T
	cmd      *exec.Cmd
	out, err testenv.Buffer
}

func command(t *testing.T, args ...string) *process {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	p := &process{t: t, cmd: exec.CommandContext(ctx, localtest.Binary(t), args...)}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.Env = &p.out, &p.err, append(os.Environ(), "KEDGE_STORE=")
	return p
}

func (p *process) start() *process {
	require.NoError(p.t, p.cmd.Start())
	return p
}

// exits waits for the command, and requires its exit status.
func (p *process) exits(status int) *process {
	p.t.Helper()
	if p.cmd.Process == nil {
		p.start()
	}
	err := p.cmd.Wait()
	require.Equal(p.t, status, p.cmd.ProcessState.ExitCode(), "%v: %v\n%s%s", p.cmd.Args, err, &p.out, &p.err)
	return p
}

func (p *process) interrupt() *process {
	require.NoError(p.t, p.cmd.Process.Signal(syscall.SIGINT))
	return p
}

func (p *process) await(o *testenv.Buffer, text string) *process {
	p.t.Helper()
	require.Eventually(p.t, func() bool { return strings.Contains(o.String(), text) }, patience, tick, "%q is not in:\n%s%s", text, &p.out, &p.err)
	return p
}

// onTerminal starts the command on a pseudo-terminal, whose screen is p.out, and returns its keyboard.
func (p *process) onTerminal() io.Writer {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { master.Close() })
	fd := int(master.Fd())
	require.NoError(p.t, unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))
	require.NoError(p.t, unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &unix.Winsize{Row: 30, Col: 100}))
	number, err := unix.IoctlGetUint32(fd, unix.TIOCGPTN)
	require.NoError(p.t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(p.t, err)
	defer terminal.Close()
	p.cmd.Stdin, p.cmd.Stdout, p.cmd.Stderr = terminal, terminal, terminal
	p.start()
	go io.Copy(&p.out, master) //nolint:errcheck // it ends with an error when the command does
	return master
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

type checkpoint struct {
	ID     uint64
	Step   int64
	State  string
	Pinned bool
}

func (k checkpoint) id() string { return fmt.Sprint(k.ID) }

// site is a cluster of 4 nodes in 4 racks, unless a test says otherwise.
type site struct {
	*local.Cluster
	t *testing.T
}

func up(t *testing.T, cfg local.Config) site {
	t.Parallel()
	return site{localtest.Up(t, cfg), t}
}

func (s site) kedge(args ...string) *process {
	return command(s.t, append([]string{"local", "exec", "--dir", s.Dir(), "--", s.Binary()}, args...)...)
}

// says returns the output of a command that must succeed.
func (s site) says(args ...string) string {
	s.t.Helper()
	return s.kedge(args...).exits(0).out.String()
}

func (s site) list() []checkpoint { return decode[[]checkpoint](s.t, s.says("list", "--json")) }

func (s site) newest() checkpoint {
	all := s.list()
	require.NotEmpty(s.t, all)
	return all[len(all)-1]
}

func model(steps int64) ocean.Config {
	cfg := ocean.Defaults()
	cfg.Width, cfg.Height, cfg.Steps, cfg.Every = 128, 256, steps, 10
	return cfg
}

// runTo runs the model up to a step, and returns the step from which it started.
func (s site) runTo(step int64) int64 {
	cfg := model(1000)
	cfg.StopAt, cfg.Every = step, 1000
	log, err := ocean.RunOn(s.t.Context(), s.Cluster, s.Placement(4, 0), cfg)
	require.NoError(s.t, err)
	return log.Last(ocean.Started).Step
}

// files returns the paths that match a pattern, of which there must be some.
func (s site) files(pattern ...string) []string {
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(s.t, err)
	require.NotEmpty(s.t, paths, pattern)
	return paths
}

// damage flips a bit in the middle of a file.
func (s site) damage(path string) {
	data, err := os.ReadFile(path)
	require.NoError(s.t, err)
	data[len(data)/2] ^= 1
	require.NoError(s.t, os.WriteFile(path, data, 0o600))
}
