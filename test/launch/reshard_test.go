package launch_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// The second command has other ranks than the checkpoint, and a spare takes some of them before they start.
func TestAnotherNumberOfRanksOnTheSameStore(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	program := testenv.Compile(t, "mpifort", testenv.Path("examples/fortran/coupled.f90"), "-lkedge_fortran")
	finish := func(c *local.Cluster, ranks, steps int) (from, digest string) {
		out := testenv.Output(t, testenv.Command(t, c.Binary(), append(run(c, ""), "mpirun", "-n", fmt.Sprint(ranks), program, fmt.Sprint(steps))...))
		require.NotContains(t, out, "launch 2:")
		match := regexp.MustCompile(`(?s)starting at step (\d+).*(step \d+ digest \w{16})`).FindStringSubmatch(out)
		require.NotNil(t, match, out)
		return match[1], match[2]
	}
	c := localtest.Up(t, local.Config{Nodes: 3, Racks: 3, Spares: 1})
	_, want := finish(localtest.Up(t, local.Config{Nodes: 2}), 4, 150)
	finish(c, 4, 50)
	require.NoError(t, c.Wipe("node1"))
	from, _ := finish(c, 6, 100)
	require.Equal(t, "50", from)
	from, digest := finish(c, 2, 150)
	require.Equal(t, []string{"100", want}, []string{from, digest})
}
