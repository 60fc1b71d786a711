package snapshot

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
)

const mib = 1 << 20

// programs is where the C programs are built. Every user can run them there.
var programs string

func TestMain(m *testing.M) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "KEDGE_") {
			os.Unsetenv(name)
		}
	}
	if programs = os.Getenv("SNAPSHOT_TEST_PROGRAMS"); programs != "" {
		m.Run()
		return
	}
	var err error
	if programs, err = os.MkdirTemp("", "kedge-snapshot"); err != nil || os.Chmod(programs, 0o755) != nil {
		panic(err)
	}
	defer os.RemoveAll(programs)
	m.Run()
}

// compile builds a program of testdata with the client core, unless it is built.
func compile(compiler, name string) (string, error) {
	program := filepath.Join(programs, name)
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	out, err := exec.Command(compiler, "-O2", "-Wall", "-Wextra", "-Werror", "-pthread", "-I../../../client/c", "-o", program,
		"../../../client/core.c", "testdata/"+name+".c").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return program, nil
}

var rankProgram = sync.OnceValues(func() (string, error) { return compile("cc", "rank") })

// puppet is a process of testdata/rank.c.
type puppet struct {
	*exec.Cmd
	t   testing.TB
	in  io.Writer
	out *bufio.Reader
}

func newPuppet(h *fakeHost, env ...string) *puppet {
	program, err := rankProgram()
	require.NoError(h.t, err)
	p := &puppet{Cmd: exec.Command(program), t: h.t}
	p.Env = append([]string{"KEDGE_SOCKET=" + h.socket, "KEDGE_MAX_STALL=60", "PATH=" + os.Getenv("PATH")}, env...)
	p.Stderr = os.Stderr
	return p
}

func (p *puppet) start() *puppet {
	in, err := p.StdinPipe()
	require.NoError(p.t, err)
	out, err := p.StdoutPipe()
	require.NoError(p.t, err)
	p.in, p.out = in, bufio.NewReader(out)
	require.NoError(p.t, p.Start())
	p.t.Cleanup(func() {
		_ = p.Process.Kill() // it may have gone already
		_ = p.Wait()
	})
	return p
}

// startRank starts a process that has opened its handle.
func startRank(h *fakeHost, env ...string) *puppet {
	p := newPuppet(h, env...).start()
	p.do("open")
	return p
}

func (p *puppet) tell(command ...any) { fmt.Fprintln(p.in, command...) }

func (p *puppet) answer() (client.Code, string) {
	p.t.Helper()
	hung := time.AfterFunc(patience, func() { _ = p.Process.Kill() })
	defer hung.Stop()
	line, err := p.out.ReadString('\n')
	require.NoError(p.t, err, "the rank crashed or hung")
	number, text, _ := strings.Cut(strings.TrimSpace(line), " ")
	code, err := strconv.Atoi(number)
	require.NoError(p.t, err)
	return client.Code(code), text
}

// expect runs a command, which must have this result, and returns its text.
func (p *puppet) expect(want client.Code, command ...any) string {
	p.t.Helper()
	p.tell(command...)
	code, text := p.answer()
	require.Equal(p.t, want, code, "%v: %s", command, text)
	return text
}

func (p *puppet) do(command ...any) string {
	p.t.Helper()
	return p.expect(0, command...)
}

// generation is what the fill command writes.
func generation(g uint64, size int) []byte {
	words := make([]uint64, size/8)
	for i := range words {
		words[i] = g<<48 | uint64(i)
	}
	return bytesOf(words)
}
