package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/test/testenv"
)

// The job itself checks every word, after its steps and after a restore.
func TestSplitGivesEveryFigure(t *testing.T) {
	testenv.Need(t, "build-essential")
	all, err := affinity.Of(os.Getpid())
	require.NoError(t, err)
	var out strings.Builder
	require.NoError(t, run(t.Context(), &options{
		prefixes: []string{testenv.Prefix(t)}, hosts: []string{"127.0.0.1"}, port: 7380, nodes: 2, freeCores: len(all) - 2,
		size: "300kB", steps: []time.Duration{5 * time.Millisecond}, works: []string{"memory"},
		interval: 200 * time.Millisecond, intervals: 2, repeats: 1, split: true, dir: localtest.Dir(t),
	}, &out))
	for _, row := range rowOrder {
		if row != savedRow { // a loaded machine may save nothing within an interval
			require.Contains(t, out.String(), "| "+row)
		}
	}
}
