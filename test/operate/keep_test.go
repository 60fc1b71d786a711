package operate_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

func (s site) awaitSteps(want ...int64) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		var steps []int64
		for _, k := range s.list() {
			steps = append(steps, k.Step)
		}
		require.Equal(t, want, steps)
	}, patience, tick)
}

func TestThinnedCheckpointsOutliveAgentsThatAskForLess(t *testing.T) {
	s := up(t, local.Config{PlainStore: true, Keep: 1, AgentArgs: []string{"--keep-durable", "1,1d:7,20steps:2"}})
	for step := int64(10); step <= 70; step += 10 {
		s.durableAt(step)
	}
	s.awaitSteps(10, 40, 60, 70)
	const reasons = `(?s) 10 +durable [^\n]* 1d:7\s.* 40 +durable [^\n]* 20steps:2\s.* 70 +durable [^\n]* last 1 saved, last 1 durable`
	require.Regexp(t, reasons, s.says("list"))
	require.Regexp(t, reasons, s.says("list", "--store-only"))
	require.Contains(t, s.kedge("keep", "1", "--yes").exits(2).err.String(), "running agents ask for 1,1d:7,20steps:2")

	require.NoError(t, s.Down())
	s.Cluster = localtest.Up(t, local.Config{Dir: s.Dir(), PlainStore: true, Keep: 1})
	s.durableAt(80)
	s.awaitSteps(10, 60, 70, 80)
	require.Contains(t, s.says("events"), "the store's rule 2,1d:7,20steps:2 holds")
	require.Contains(t, s.kedge("keep", "2,20steps:2").exits(2).err.String(), "would delete the checkpoints of steps [10]")
	require.Equal(t, "The store keeps 2,20steps:2.\n", s.says("keep", "2,20steps:2", "--yes"))
	s.awaitSteps(60, 70, 80)

	require.NoError(t, s.Kill("all"))
	s.says("keep", "1", "--yes")
	require.Len(t, s.files(s.StoreDir(), "checkpoints", "*", "manifest-*[0-9]"), 1)
}

func TestStepsThatTheRuleNamesWaitOutAStoreOutage(t *testing.T) {
	s := up(t, local.Config{Keep: 1, AgentArgs: []string{"--keep-durable", "1,20steps:3"}})
	s.durableAt(10)
	require.NoError(t, s.Freeze("store"))
	for step := int64(20); step <= 70; step += 10 {
		s.runTo(step)
	}
	require.NoError(t, s.Thaw("store"))
	s.says("drain", "--wait")
	require.Regexp(t, `(?s) 20 +durable .* 40 +durable .* 60 +durable .* 70 +durable `, s.says("list", "--store-only"))
	s.awaitSteps(20, 40, 60, 70)
}
