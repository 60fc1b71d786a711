package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
)

func costing(cost time.Duration) func(*tasks.Task) *pb.TaskReport {
	return func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{SlowdownUs: cost.Microseconds()} }
}

// afterADrain has worked for so long, has drained a checkpoint at that cost, and has saved another.
func afterADrain(t *testing.T, worked, cost, within time.Duration) (*story, *pb.RunReport) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.hello.Settings.DurableWithinMs = within.Milliseconds()
	run := s.launch("run1")
	s.pass(5 * time.Second)
	s.now = s.now.Add(worked)
	s.saveOne(run)
	require.NotZero(t, s.c.cat.Drain.Id, "no drain has been measured")
	s.finishTasks(costing(cost))
	s.saveOne(run)
	return s, run
}

func TestHowLongADrainRests(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct{ worked, cost, within, rests time.Duration }{
		"by its cost":     {day, time.Second, day, 38 * time.Minute},
		"within a limit":  {day, time.Second, 10 * time.Minute, 10 * time.Minute},
		"in a young job":  {5 * time.Minute, time.Second, day, 5 * time.Minute},
		"with no limit":   {day, time.Second, 0, 0},
		"if it was cheap": {day, time.Millisecond, day, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := afterADrain(t, c.worked, c.cost, c.within)
			if c.rests > 0 {
				s.now = s.now.Add(c.rests - time.Minute)
				s.pass(time.Second)
				status := s.c.reporter.Status(false)
				require.Zero(t, status.Drain.Id)
				require.Positive(t, status.Drain.RestsMs)
				for _, problem := range health.Summarize(status).Problems {
					require.NotContains(t, problem, "drain")
				}
				s.pass(45 * time.Second)
			}
			require.Equal(t, s.c.cat.LastId, s.c.cat.Drain.Id)
		})
	}
}

func TestWhatEndsADrainsRest(t *testing.T) {
	for name, happen := range map[string]func(*story, *pb.RunReport){
		"a pinned call":     func(s *story, run *pb.RunReport) { s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true }) },
		"a pin":             func(s *story, _ *pb.RunReport) { s.ask(&pb.Command{Verb: pb.Command_PIN, Id: s.c.cat.LastId}) },
		"kedge drain":       func(s *story, _ *pb.RunReport) { s.ask(&pb.Command{Verb: pb.Command_DRAIN}) },
		"a halt":            func(s *story, _ *pb.RunReport) { s.c.Command(1, &pb.Command{Verb: pb.Command_HALT}) },
		"a rank that waits": func(_ *story, run *pb.RunReport) { run.DurableSeq = 2 },
		"the ranks' end":    func(_ *story, run *pb.RunReport) { run.Connected = 0 },
		"a refusal":         func(s *story, _ *pb.RunReport) { s.ups[1].Report.Usage = &pb.Usage{Refusals: 1} },
		"a skip":            func(s *story, run *pb.RunReport) { s.capture(run, partnersAreFull) },
		"a lost node":       func(s *story, _ *pb.RunReport) { s.c.Disconnect(2, s.now); s.ups = s.ups[:1] },
		"a new leader":      func(s *story, _ *pb.RunReport) { s.lead(s.c.cat) },
	} {
		t.Run(name, func(t *testing.T) {
			s, run := afterADrain(t, time.Hour, time.Second, time.Hour)
			require.True(t, s.c.DrainRests())
			durable := s.c.cat.Next.Floor
			happen(s, run)
			s.pass(5 * time.Second)
			require.Greater(t, max(s.c.cat.Drain.Id, s.c.cat.Next.Floor), durable)
		})
	}
}
