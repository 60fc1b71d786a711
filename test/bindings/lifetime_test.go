package bindings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func TestRegionsThatHaveEndedAreRefused(t *testing.T) {
	program := testenv.Compile(t, "cc", testdata("ended.c"))
	cluster := localtest.Up(t, local.Config{Nodes: 2})
	for how, want := range map[string]string{"heap": "has been freed", "stack": "has returned", "lasts": "accepted"} {
		require.Contains(t, testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 1, program, how)), want, how)
	}
}
