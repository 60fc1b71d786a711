package reshard_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/test/testenv"
)

const fieldNodes = 3

// launchFields runs testdata/fields.c, and returns what each rank printed.
func launchFields(t testing.TB, cluster *local.Cluster, program string, ranks int, args ...string) (printed []string, err error) {
	run, outs := rand.Text(), make([]testenv.Buffer, ranks)
	var cmds []*exec.Cmd
	for rank := range ranks {
		cmd := testenv.Command(t, program, args...)
		cmd.Env = slices.Concat(cmd.Env, cluster.Env(rank%fieldNodes), local.RankEnv(run, rank, ranks))
		cmd.Stdout, cmds = &outs[rank], append(cmds, cmd)
		require.NoError(t, cmd.Start())
	}
	for rank, cmd := range cmds {
		err = errors.Join(err, cmd.Wait())
		printed = append(printed, outs[rank].String())
	}
	return printed, err
}

// runFields returns the seconds that the slowest rank's load took, or 0 if the ranks saved.
func runFields(t testing.TB, cluster *local.Cluster, program string, ranks, fields, side int) (slowest float64) {
	printed, err := launchFields(t, cluster, program, ranks, fmt.Sprint(fields), fmt.Sprint(side))
	require.NoError(t, err, "%s", printed)
	for _, text := range printed {
		var seconds float64
		_, _ = fmt.Sscan(text, &seconds) // a save prints nothing
		slowest = max(slowest, seconds)
	}
	return slowest
}

func TestARankThatForgetsAFieldCannotSave(t *testing.T) {
	program, cluster := testenv.Compile(t, "cc", "testdata/fields.c"), up(t, local.Config{Nodes: fieldNodes})
	runFields(t, cluster, program, 2, 3, 12)
	for _, ranks := range []int{2, 3} {
		printed, err := launchFields(t, cluster, program, ranks, "3", "12", "forget")
		require.Error(t, err)
		for _, text := range printed {
			require.Contains(t, text, `rank 1 has not restored "f2"`)
		}
	}
}

func TestFieldsAreReshardedOneByOne(t *testing.T) {
	program := testenv.Compile(t, "cc", "testdata/fields.c")
	for _, c := range []struct{ fields, side int }{{300, 80}, {3, 1500}} {
		cluster := up(t, local.Config{Nodes: fieldNodes})
		require.Zero(t, runFields(t, cluster, program, 4, c.fields, c.side))
		for _, ranks := range []int{6, 1} {
			require.Positive(t, runFields(t, cluster, program, ranks, c.fields, c.side))
		}
	}
}

// BenchmarkFields loads about 400 MB that 4 ranks saved: on those ranks, and on 6.
func BenchmarkFields(b *testing.B) {
	program := testenv.Compile(b, "cc", "testdata/fields.c")
	for _, c := range []struct{ fields, side int }{{3, 4096}, {300, 410}, {3000, 130}} {
		b.Run(fmt.Sprint(c.fields), func(b *testing.B) {
			cluster := up(b, local.Config{Nodes: fieldNodes})
			runFields(b, cluster, program, 4, c.fields, c.side)
			for b.Loop() {
				b.Logf("%.2f s on the same ranks, %.2f s on others", runFields(b, cluster, program, 4, c.fields, c.side), runFields(b, cluster, program, 6, c.fields, c.side))
			}
		})
	}
}
