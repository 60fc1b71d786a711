package sched

import (
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/affinity"
)

// withAFreeCore makes a node of three of this process's cores, and seats a rank on each but the last.
func withAFreeCore(t *testing.T) (*Scheduler, affinity.Cores) {
	all, err := affinity.Of(os.Getpid())
	require.NoError(t, err)
	if len(all) < 3 {
		t.Skip("needs three cores")
	}
	s, node := New(), all[:3]
	require.NoError(t, node.Confine())
	for _, core := range node[:2] {
		rank := exec.CommandContext(t.Context(), "sleep", "600")
		require.NoError(t, rank.Start())
		t.Cleanup(func() { _ = rank.Wait() })
		var set unix.CPUSet
		set.Set(core)
		require.NoError(t, unix.SchedSetaffinity(rank.Process.Pid, &set))
		s.Seat(rank.Process.Pid).Compute()
	}
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, s.Run(t.Context(), slog.Default())) })
	t.Cleanup(func() {
		running.Wait()
		assert.NoError(t, all.Confine())
		runtime.SetDefaultGOMAXPROCS()
	})
	return s, node
}

func TestOnlyABurstLeavesTheFreeCore(t *testing.T) {
	s, node := withAFreeCore(t)
	atHome := func() bool {
		used, _ := affinity.Of(os.Getpid())
		return slices.Equal(used, node[2:]) && runtime.GOMAXPROCS(0) == 1 && s.BurstWidth(1<<40) == len(node)
	}
	require.Eventually(t, atHome, time.Minute, time.Millisecond)
	require.Equal(t, pb.Seating_FREE_CORES, s.Workplace().Seating)

	arrived, leave := make(chan affinity.Cores), make(chan struct{})
	for range node {
		s.Start(affinity.Anywhere, 1<<30, func() {
			arrived <- affinity.OfThread(0)
			<-leave
		})
	}
	assert.ElementsMatch(t, node, slices.Concat(<-arrived, <-arrived, <-arrived))
	assert.NoError(t, s.Each(8, 8, func(int) error {
		assert.Equal(t, node[2:], affinity.OfThread(0), "paced work, during a burst")
		return nil
	}))
	close(leave)
	require.Eventually(t, atHome, time.Minute, time.Millisecond)
}
