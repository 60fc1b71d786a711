package health_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/format/pb"
)

const minute = 60_000

// Each case changes a healthy run, whose checkpoints are steps 11200 (durable),
// 11800 and 11900, taken 37, 7 and 2 minutes ago.
func TestWhatADeadRackWouldCost(t *testing.T) {
	for name, c := range map[string]struct {
		change      func(s *pb.Status)
		level, cost string
	}{
		"healthy":      {func(*pb.Status) {}, health.OK, "2m00s of work, back to step 11900"},
		"newest short": {func(s *pb.Status) { s.Checkpoints[2].BundlesShort = 1 }, health.Warning, "7m00s of work, back to step 11800"},
		"short, but durable": {func(s *pb.Status) {
			s.Checkpoints[2].BundlesShort, s.Checkpoints[2].State = 1, "durable"
		}, health.OK, "2m00s of work, back to step 11900"},
		"out of reach, and short": {func(s *pb.Status) {
			s.Checkpoints[2].BundlesUnreachable, s.Checkpoints[1].BundlesShort = 1, 1
		}, health.Warning, "37m00s of work, back to step 11200"},
		"passed over": {func(s *pb.Status) { s.Checkpoints[2].PassedOver = true }, health.OK, "7m00s of work, back to step 11800"},
		"the floor is lost": {func(s *pb.Status) {
			s.Floor, s.Checkpoints[2].State = 119, "lost"
		}, health.Critical, "everything: no checkpoint is sure to be left"},
		"resumed after days in a queue": {func(s *pb.Status) {
			s.NowUnixMs += 5000 * minute
			s.Run.StartedUnixMs, s.Run.RestoredId = s.NowUnixMs-3*minute, 119
		}, health.OK, "3m00s of work, back to step 11900"},
		"finished": {func(s *pb.Status) {
			s.Run.Connected, s.NowUnixMs = 0, s.NowUnixMs+5000*minute
		}, health.OK, "nothing that was saved: step 11900 is safe"},
		"too few nodes are back": {func(s *pb.Status) {
			s.Run, s.Waiting, s.Checkpoints = nil, "1 of the 8 nodes have joined", s.Checkpoints[:1]
		}, health.Critical, "unknown: step 11200 is safe, but absent nodes may hold newer ones"},
		"finished, and the newest out of reach": {func(s *pb.Status) {
			s.Run.Connected, s.Checkpoints[2].BundlesUnreachable = 0, 1
		}, health.Warning, "unknown: step 11800 is safe, but absent nodes may hold newer ones"},
		"overdue":     {func(s *pb.Status) { s.NowUnixMs += 20 * minute }, health.Warning, "22m00s of work, back to step 11900"},
		"store fails": {func(s *pb.Status) { s.StoreError = "full" }, health.Warning, "2m00s of work, back to step 11900"},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthtest.Healthy(8, 4)
			c.change(s)
			m := health.Summarize(healthtest.Marked(s))
			require.Equal(t, c.cost, m.Domain.Text)
			require.Equal(t, c.level, m.Level, m.Problems)
			require.Equal(t, c.level == health.OK, len(m.Problems) == 0)
		})
	}
}

func TestFigures(t *testing.T) {
	m := health.Summarize(healthtest.Healthy(2048, 64))
	require.Equal(t, "37m00s of work, back to step 11200", m.All.Text)
	require.EqualValues(t, 25*minute, m.DrainLeftMs)
	require.InDelta(t, 0.001, m.RuntimeLost, 1e-9)
	require.Equal(t, []health.Mode{{Mode: "cow", Ranks: 2048}}, m.Modes)
	require.Empty(t, m.Suspects)
}

func TestADeadRackIsOneSuspectAndTheWorstComeFirst(t *testing.T) {
	m := health.Summarize(healthtest.Troubled(2048, 64))
	require.Len(t, m.Suspects, 2048-32+1)
	require.Equal(t, "rack1: all 32 nodes down for 1m00s", m.Suspects[0].Name+": "+m.Suspects[0].Why)
	require.Equal(t, "node2047", m.Suspects[1].Name)
	require.Contains(t, m.Suspects[1].Why, "skipped 3 of the last 20 (memory)")
	require.Equal(t, 3, m.SkipsInARow)
	require.Equal(t, "memory", m.Skips[0].Cause)
}

func TestAnEmptyStatusHasArraysAndNoNaN(t *testing.T) {
	text, err := json.Marshal(health.Summarize(&pb.Status{Nodes: []*pb.NodeStatus{{Up: true}}}))
	require.NoError(t, err)
	require.Contains(t, string(text), `"modes":[],"skips_in_a_row":0,"skips":[],"suspects":[]`)
}
