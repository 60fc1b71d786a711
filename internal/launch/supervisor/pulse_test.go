package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAWaitForARestoreIsNoStep(t *testing.T) {
	var p pulse
	p.start(start)
	see := func(after, idle time.Duration, run *pb.RunStatus) {
		node := &pb.NodeStatus{Up: true, Connected: 1, IdleMs: idle.Milliseconds()}
		p.update(Observation{Now: start.Add(after), Status: &pb.Status{Nodes: []*pb.NodeStatus{node}}}, run)
	}
	see(time.Second, 0, &pb.RunStatus{Waiting: true})
	see(time.Hour, time.Hour-time.Second, &pb.RunStatus{Waiting: true})
	see(time.Hour+time.Minute, 0, &pb.RunStatus{LastId: 1})
	require.Equal(t, time.Minute, p.longest)

	see(2*time.Hour, 59*time.Minute, &pb.RunStatus{LastId: 1, Waiting: true})
	see(2*time.Hour+time.Minute, 0, &pb.RunStatus{LastId: 1})
	require.Equal(t, time.Hour, p.longest, "a wait for a save may come at every step")
}

func TestTheSilenceBeforeARestoreIsAStep(t *testing.T) {
	var p pulse
	p.start(start)
	status := &pb.Status{Nodes: []*pb.NodeStatus{{Up: true, Connected: 1}}}
	p.update(Observation{Now: start.Add(time.Second), Status: status}, &pb.RunStatus{})
	p.update(Observation{Now: start.Add(time.Second + time.Hour), Status: status}, &pb.RunStatus{Waiting: true})
	require.Equal(t, time.Hour, p.longest)
}

// stoppedRank stops a rank at the start, and returns the first verdict and its time. The last advice is dated so much later.
func stoppedRank(hangAfter, late, lookEvery time.Duration) (verdict string, after time.Duration) {
	p := pulse{hangAfter: hangAfter}
	p.start(start)
	for ; verdict == "" && after < time.Hour; after += lookEvery {
		node := &pb.NodeStatus{Up: true, Connected: 1, IdleMs: after.Milliseconds(), AdvisingMs: min(after, late).Milliseconds()}
		run := &pb.RunStatus{LastId: 1}
		p.update(Observation{Now: start.Add(after), Status: &pb.Status{Nodes: []*pb.NodeStatus{node}}, Suspended: 7}, run)
		verdict = p.hang(start.Add(after), run)
	}
	return verdict, after - lookEvery
}

func TestTheShorterLimitNamesAHangHoweverLateTheAdviceIsDated(t *testing.T) {
	for _, late := range []time.Duration{0, time.Second, 2 * time.Second, 5 * time.Second} {
		for _, lookEvery := range []time.Duration{50 * time.Millisecond, 3 * time.Second} {
			verdict, after := stoppedRank(3*time.Second, late, lookEvery)
			require.Contains(t, verdict, "no rank has called Kedge")
			require.LessOrEqual(t, after, late+3*time.Second+lookEvery)

			verdict, after = stoppedRank(time.Minute, late, lookEvery)
			require.Contains(t, verdict, "stopped by a signal")
			require.LessOrEqual(t, after, late+4*time.Second+lookEvery)
		}
	}
}

func TestRanksThatGoOnAskingForAdviceDoNotHideAStoppedOne(t *testing.T) {
	verdict, after := stoppedRank(0, time.Hour, time.Second)
	require.Contains(t, verdict, "stopped by a signal")
	require.Equal(t, 13*time.Second, after)
}

func TestAHangAtTheStartIsKnownByTheLastAllocationsRhythm(t *testing.T) {
	first := pulse{}
	first.start(start)
	status := &pb.Status{Nodes: []*pb.NodeStatus{{Up: true, Connected: 1}}}
	for id := range uint64(3) {
		first.update(Observation{Now: start.Add(time.Duration(20+id) * time.Minute), Status: status}, &pb.RunStatus{LastId: id})
	}
	require.Equal(t, 20*time.Minute, first.rhythm())
	require.NotEmpty(t, first.hang(start.Add(33*time.Minute), &pb.RunStatus{}), "its steps are short")

	next := pulse{inherited: 20 * time.Minute}
	next.start(start)
	require.Empty(t, next.hang(start.Add(79*time.Minute), nil))
	require.NotEmpty(t, next.hang(start.Add(81*time.Minute), nil))
	require.Empty(t, next.hang(start.Add(5*time.Hour), nil), "if that was a long start, the next gets through")
}
