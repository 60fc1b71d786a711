package bindings_test

import (
	"bufio"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func TestFields(t *testing.T) {
	program := testenv.Compile(t, "cc", testdata("fields.c"))
	for _, name := range []string{"moves/cow", "moves/copy", "strides/auto", "sums/auto", "misuse/auto", "unloaded/auto", "beside/auto"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial, mode, _ := strings.Cut(name, "/")
			needMode(t, mode)
			cmd := localtest.Up(t, local.Config{Nodes: 2, Racks: 2}).Command(t.Context(), 0, program, trial)
			cmd.Env = append(append(cmd.Env, local.RankEnv("run", 0, 1)...), "KEDGE_SNAPSHOT="+mode)
			require.Equal(t, "passed\n", testenv.Output(t, cmd))
		})
	}
}

func TestTheAgentDiesBetweenTwoFields(t *testing.T) {
	program := testenv.Compile(t, "cc", testdata("fields.c"))
	for _, mode := range []string{"copy", "cow"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			needMode(t, mode)
			cluster := localtest.Up(t, local.Config{Nodes: 3, Racks: 3})
			cmd := testenv.Command(t, program, "orphan")
			cmd.Env = append(append(cmd.Env, local.RankEnv("run", 0, 1)...), "KEDGE_SNAPSHOT="+mode, "KEDGE_SOCKET="+cluster.Socket(2))
			in, err := cmd.StdinPipe()
			require.NoError(t, err)
			out, err := cmd.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, cmd.Start())
			lines := bufio.NewScanner(out)
			for lines.Scan() && lines.Text() == "now" {
				require.NoError(t, cluster.Kill("node2"))
				require.NoError(t, cluster.Start(t.Context(), "node2"))
				_, err = in.Write([]byte("\n"))
				require.NoError(t, err)
			}
			require.Equal(t, "passed", lines.Text())
			require.NoError(t, cmd.Wait())
		})
	}
}

func needMode(t testing.TB, mode string) {
	if mode == "cow" && unix.Access("/dev/userfaultfd", unix.R_OK|unix.W_OK) != nil {
		t.Skip("this user may not open /dev/userfaultfd")
	}
}
