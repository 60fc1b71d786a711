package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// crowded leaves a checkpoint of so many nodes in its drain. Neighbours share a gateway to the store.
func crowded(t *testing.T, nodes, gateways int) *story {
	s := newStory(t)
	var names []string
	for i := range nodes {
		names = append(names, string(rune('A'+i)))
	}
	s.claim("first", names...)
	for i, up := range s.ups {
		up.Hello.Gateway = uint64(i * gateways / nodes)
	}
	s.lead(s.c.cat)
	for i, up := range s.ups {
		b := &pb.Bundle{Id: uint64(i + 1), Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}}
		up.Report.Runs = []*pb.RunReport{{
			Id: "run1", Job: "job", Size: uint32(nodes), Ranks: b.Ranks, Connected: 1, Active: true, Attempts: []*pb.AttemptReport{{Seq: 1, Step: 1, Bundle: b}},
		}}
		for _, holder := range []*pb.Up{up, s.ups[(i+1)%nodes]} {
			holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: b.Id, Run: "run1", Seq: 1, Synced: true})
		}
	}
	s.pass(15 * time.Second)
	return s
}

func TestAStalledStoreGetsOnlyItsSlots(t *testing.T) {
	const nodes = 40
	s := crowded(t, nodes, 1)
	require.Len(t, s.c.tasks.All(), s.c.tasks.SlotsInAll())
	require.Less(t, s.c.tasks.SlotsInAll(), nodes)
}

func TestEachGatewayGetsItsShareOfADrain(t *testing.T) {
	s, streams := crowded(t, 40, 4), make([]int, 4)
	for _, task := range s.c.tasks.All() {
		streams[task.Node.Hello().Gateway]++
		require.EqualValues(t, 1, s.c.tasks.Order(task).Requests)
	}
	require.ElementsMatch(t, []int{3, 3, 3, 4}, streams)
}

// polled leaves the first of a run's checkpoints in a drain that the run has asked for, and returns what saves and asks for another.
func polled(t *testing.T) (s *story, run *pb.RunReport, next func() uint64) {
	s = newStory(t)
	s.claim("first", "a", "b")
	run = s.launch("run1")
	next = func() uint64 {
		s.save(run, 0, 1)
		run.DurableSeq++
		s.pass(2 * time.Second)
		return s.c.cat.LastId
	}
	first := next()
	next()
	require.Equal(t, first, s.c.cat.Drain.Id)
	return s, run, next
}

func TestTheLastCheckpointOfARunThatHasEndedTakesTheDrainOver(t *testing.T) {
	s, run, _ := polled(t)
	run.Connected = 0
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.pass(3 * time.Second)
	require.Equal(t, s.c.cat.LastId, s.c.cat.Drain.Id)
}

func TestARunThatIsToldToStopTakesTheDrainOverOnlyAFewTimes(t *testing.T) {
	s, _, next := polled(t)
	s.c.Command(1, &pb.Command{Verb: pb.Command_HALT})
	s.pass(2 * time.Second)
	var last uint64
	for range storework.LastCalls - 1 {
		last = next()
		require.Equal(t, last, s.c.cat.Drain.Id)
	}
	next()
	require.Equal(t, last, s.c.cat.Drain.Id)
}

// pinOvertaken leaves a pin in its second drain. The first was left for a checkpoint that the run waited for, which is now durable.
func pinOvertaken(t *testing.T, pinBoth bool) (s *story, pin uint64, await func() uint64) {
	s = newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	save := func(pinned bool) uint64 {
		s.capture(run, func(a *pb.AttemptReport) { a.Pin = pinned })()
		s.pass(8 * time.Second)
		return s.c.cat.LastId
	}
	await = func() uint64 {
		id := save(pinBoth)
		run.DurableSeq = uint64(len(run.Attempts))
		s.pass(2 * time.Second)
		return id
	}
	pin = save(true)
	require.Equal(t, pin, s.c.cat.Drain.Id)
	awaited := await()
	require.Equal(t, awaited, s.c.cat.Drain.Id, "the first wait goes first")
	save(false)
	s.endDrain("")
	require.True(t, s.c.cat.Find(awaited).Durable())
	require.Equal(t, pin, s.c.cat.Drain.Id)
	return s, pin, await
}

// endDrain has the nodes end the tasks of the drain in hand, with this error if it is not empty.
func (s *story) endDrain(problem string) {
	for _, up := range s.ups {
		for _, task := range s.c.tasks.Of(s.c.fleet.Named(up.Hello.Name)) {
			if task.Kind == pb.Task_DRAIN {
				up.Report.Tasks = append(up.Report.Tasks, &pb.TaskReport{Id: task.ID(), Done: true, Error: problem})
			}
		}
	}
	s.pass(5 * time.Second)
}

func TestWaitsOvertakeAPinOnlyOnce(t *testing.T) {
	for _, pinBoth := range []bool{false, true} {
		s, pin, await := pinOvertaken(t, pinBoth)
		awaited := await()
		require.Equal(t, pin, s.c.cat.Drain.Id)
		s.endDrain("")
		require.True(t, s.c.cat.Find(pin).Durable())
		require.Equal(t, awaited, s.c.cat.Drain.Id)
	}
}

func TestAnOvertakenPinStillGivesWay(t *testing.T) {
	for name, cause := range map[string]func(*story){
		"to an operator":      func(s *story) { s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true}) },
		"to a run that stops": func(s *story) { s.c.Command(1, &pb.Command{Verb: pb.Command_HALT}) },
		"if it fails":         func(s *story) { s.endDrain("the disk is sick") },
		"if it stands still":  func(s *story) { s.pass(s.c.term.AttemptDeadline()) },
	} {
		t.Run(name, func(t *testing.T) {
			s, _, await := pinOvertaken(t, false)
			awaited := await()
			cause(s)
			s.pass(3 * time.Second)
			require.Equal(t, awaited, s.c.cat.Drain.Id)
		})
	}
}

func TestARollbackIsNoMeasureOfADrain(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	s.pass(10 * time.Second)
	s.endDrain("")
	took := s.c.work.DrainStatus().LastTookMs
	require.GreaterOrEqual(t, took, int64(10_000))

	s.c.Command(1, &pb.Command{Verb: pb.Command_ROLLBACK, Id: s.c.cat.LastId})
	s.pass(10 * time.Second)
	require.Equal(t, "durable", s.answers[1].Checkpoints[0].State)
	require.Equal(t, took, s.c.work.DrainStatus().LastTookMs)
}

// A store may take the bytes at once, and need longer than --attempt-deadline for the sync.
func TestOnlyADrainThatWasLeftWhileWritingGivesTheNextLonger(t *testing.T) {
	s := newStory(t)
	s.config.TaskStall = time.Hour // so the task itself is not ended
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	deadline := s.c.term.AttemptDeadline()
	// lasts returns how many deadlines the drain in hand stands still before it is left for a newer checkpoint.
	lasts := func(written int64) float64 {
		id := s.c.cat.Drain.Id
		drain := s.c.tasks.All()[0]
		s.ups[drain.Node.Session()-1].Report.Tasks = []*pb.TaskReport{{Id: drain.ID(), BytesDone: written}}
		began := s.now
		s.save(run, 0, 1)
		for s.c.cat.Drain.Id == id {
			s.pass(time.Second)
		}
		took := s.now.Sub(began)
		s.pass(2 * time.Second)
		return float64(took) / float64(deadline)
	}
	require.InDelta(t, 1, lasts(0), 0.2)
	require.InDelta(t, 1, lasts(1), 0.2)
	require.InDelta(t, 2, lasts(1), 0.2)
	require.InDelta(t, 4, lasts(1), 0.2)
	s.endDrain("")
	s.save(run, 0, 1)
	require.InDelta(t, 1, lasts(1), 0.2, "once a drain has ended")
}

func TestADrainWhosePartIsSentAgainIsNotBegunAnew(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.save(s.launch("run1"), 0, 1)
	drain := s.c.tasks.All()[0]
	report := &pb.TaskReport{Id: drain.ID(), BytesDone: 1, Setback: "SlowDown"}
	s.ups[drain.Node.Session()-1].Report.Tasks = []*pb.TaskReport{report}
	s.pass(3 * timing.TaskStall)
	require.False(t, drain.Ended())
	require.Equal(t, "SlowDown", s.c.work.DrainStatus().Setback)
	report.Setback = ""
	s.pass(time.Second)
	require.True(t, drain.Ended(), "its next try hangs")
}

func TestASlowDrainThatBeganUnderAnotherLeaderRaisesTheMeasure(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	s.endDrain("")
	s.save(run, 0, 1)
	s.pass(20 * time.Second)
	s.c.term.Log(&pb.Entry{Op: &pb.Entry_Drained_{Drained: &pb.Entry_Drained{Id: s.c.cat.Drain.Id}}})
	s.writeBundle(s.c.tasks.All()[0])
	s.lead(s.c.cat)
	s.pass(10 * time.Second)
	require.Equal(t, "durable", s.c.reporter.List()[1].State)
	require.GreaterOrEqual(t, s.c.work.DrainStatus().LastTookMs, int64(20_000))
}
