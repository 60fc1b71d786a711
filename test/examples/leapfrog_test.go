package examples_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// An ocean model whose three time levels rotate by pointer loses a rack in mid-run,
// and later every node's disk. It still ends with the digest of an unbroken run.
func TestRotatingTimeLevelsSurviveALostRackAndAWipedCluster(t *testing.T) {
	program := compileC(t, "c/leapfrog.c")
	cluster := localtest.Up(t, local.Config{Nodes: 6, Racks: 3, Binary: testenv.Kedge(t)})
	rotated := append([]string{"--rotate", "1", "--"}, program...)
	run := func(steps int) string { return testenv.Output(t, launch(t, cluster, rotated, strconv.Itoa(steps))) }

	saved := wipeInMidRun(t, cluster, program, "rack0")
	resumed := startedAt(t, run(0))
	require.GreaterOrEqual(t, resumed, saved)

	// A restart begins with the pointers unrotated. Neither stretch is a multiple of three steps.
	require.Equal(t, resumed, startedAt(t, run(resumed+250)))
	testenv.Output(t, testenv.Command(t, testenv.Kedge(t), "drain", "--wait", "--store", cluster.Store())) // the program waits only for the save
	racks := []string{"rack0", "rack1", "rack2"}
	require.NoError(t, cluster.Wipe(racks...))
	require.NoError(t, cluster.Start(t.Context(), racks...))
	out := run(resumed + 450)
	require.Equal(t, resumed+250, startedAt(t, out))
	require.Equal(t, uninterrupted(t, program, resumed+450), digestsIn(t, out))
}
