package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// A bundle of 1,000 bytes used to take 10 s. This one has taken 20 s for 200 bytes.
func TestASlowStreamIsHedgedUnlessTheStoreItselfHasSlowed(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	stream := func(age time.Duration, done int64) *task {
		k := &pb.Checkpoint{Record: &pb.Record{Bundles: []*pb.Bundle{{Bytes: 1000}}}}
		return &task{kind: pb.Task_DRAIN, node: &node{}, checkpoint: k, started: now.Add(-age), done: done}
	}
	for name, c := range map[string]struct {
		others              []*task
		oneEndedFast, hedge bool
	}{
		"alone":                               {hedge: true},
		"beside one that is as slow":          {others: []*task{stream(20*time.Second, 220)}},
		"beside one that is fast":             {others: []*task{stream(20*time.Second, 220), stream(5*time.Second, 500)}, hedge: true},
		"beside one that has not reported":    {others: []*task{stream(20*time.Second, 0)}},
		"one of two that the rest has passed": {others: []*task{stream(20*time.Second, 220)}, oneEndedFast: true, hedge: true},
	} {
		var s streams
		s.finished(stream(70*time.Second, 0), now.Add(-time.Minute))
		if c.oneEndedFast {
			s.finished(stream(20*time.Second, 0), now.Add(-10*time.Second))
		}
		slow := stream(20*time.Second, 200)
		require.Equal(t, c.hedge, s.lagging(slow, append(c.others, slow), now, 2*time.Second), name)
	}
}

// slowAfterOutage has a drain fail after a fast one, and the next try crawl for a minute.
func slowAfterOutage(t *testing.T) *story {
	s, _ := drainedOnce(t)
	s.saveOne(s.ups[0].Report.Runs[0])
	s.finishTasks(func(*task) *pb.TaskReport { return &pb.TaskReport{Error: "the store does not answer"} })
	for done := range int64(60) {
		require.True(t, done > 1 || s.c.drainError != "", "a try that has just begun may fail as the last did")
		for _, up := range s.ups {
			up.Report.Tasks = nil
			for _, task := range s.c.nodes[up.Hello.Name].tasks {
				up.Report.Tasks = append(up.Report.Tasks, &pb.TaskReport{Id: task.id, BytesDone: done})
			}
		}
		s.pass(time.Second)
	}
	return s
}

func TestNoStreamIsHedgedForARateFromBeforeAnOutage(t *testing.T) {
	require.Equal(t, 1, slowAfterOutage(t).c.busy)
}

func TestAWritesErrorEndsOnceAnotherTryHasLongOutlastedIt(t *testing.T) {
	require.Empty(t, slowAfterOutage(t).c.drainError)
}
