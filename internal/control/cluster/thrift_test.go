package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALeadersGarbageStaysWithinItsBudget(t *testing.T) {
	const stacks = 16 << 20
	require.Equal(t, usualGarbage, garbageBeside(64<<20, stacks))
	for heap := 0; heap <= 200<<20; heap += 1 << 20 {
		require.LessOrEqual(t, heap+(heap+stacks)*garbageBeside(heap, stacks)/100, heapBudget)
	}
	require.Equal(t, leastGarbage, garbageBeside(1<<30, stacks))
}
