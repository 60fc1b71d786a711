package doctor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/tier"
)

func TestADisklessNodeIsToldItsModeAndFlags(t *testing.T) {
	node := tier.Memory{Limit: 256e9, Free: 256e9, Source: "this machine"}
	for name, c := range map[string]struct {
		Config
		result, detail, fix string
	}{
		"room":                 {Config{ModelMemory: 146e9, Compression: 2, Keep: 1}, OK, "`--diskless --keep 1` every call is saved in two domains", ""},
		"the default --keep":   {Config{ModelMemory: 146e9, Compression: 2}, Warn, "`--diskless --keep 2` the job saves through the store", "`--diskless --keep 1`"},
		"no room for a drain":  {Config{ModelMemory: 160e9, Compression: 2, Keep: 1}, Warn, "skipped while a drain", "more memory"},
		"no compression":       {Config{ModelMemory: 146e9, Keep: 1}, Warn, "saves through the store", "--compression"},
		"1.25 states":          {Config{ModelMemory: 206e9, Compression: 2, Keep: 1}, Warn, "saves through the store", "more memory"},
		"a cap in the way":     {Config{Memory: 50e9, Compression: 2, Keep: 1}, Warn, "saves through the store", "no --memory"},
		"less than a snapshot": {Config{ModelMemory: 220e9, Compression: 2, Keep: 1}, Fail, "no snapshot fits", "more memory"},
	} {
		c.State, c.Diskless = 40e9, true
		f := c.judgeMemory(node, "/proc")
		require.Equal(t, c.result, f.Result, "%s: %+v", name, f)
		require.Contains(t, f.Detail, c.detail, name)
		require.Contains(t, f.Fix, c.fix, name)
	}
}

func TestTheModelsOwnMemoryCountsWithADiskToo(t *testing.T) {
	node := tier.Memory{Limit: 256e9}
	require.Equal(t, OK, Config{State: 40e9, ModelMemory: 200e9}.judgeMemory(node, "/proc").Result)
	require.Equal(t, Fail, Config{State: 40e9, ModelMemory: 210e9}.judgeMemory(node, "/proc").Result)
}

func TestSizesThatCannotBeAreRefused(t *testing.T) {
	for flag, c := range map[string]Config{"--compression": {Compression: 0.5}, "--model-memory": {State: 2e9, ModelMemory: 1e9}} {
		c.Nodes, c.Sample = 1, leastSample
		_, err := Examine(t.Context(), c)
		require.ErrorContains(t, err, flag)
	}
}
