package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

func TestNobodyHearsOfASaveBeforeItsRanks(t *testing.T) {
	for name, withhold := range map[string]func(*story, *pb.RunReport){
		"a job's first": func(s *story, run *pb.RunReport) {
			s.holds = is[*storejob.Append]
			s.saveOne(run)
		},
		"a pin": func(s *story, run *pb.RunReport) {
			s.saveOne(run)
			s.holds, s.fullDisk = is[*storejob.Append], 2
			s.c.Disconnect(3, s.now)
			s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true })
		},
	} {
		for leader, changes := range map[string]bool{"one leader": false, "two leaders": true} {
			t.Run(name+", "+leader, func(t *testing.T) {
				s := newStory(t)
				s.claim("first", "a", "b", "c")
				run := s.launch("run1")
				s.pass(5 * time.Second)
				withhold(s, run)
				s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN})
				requireTold := func(count int) {
					s.pass(10 * time.Second)
					require.Len(t, s.outcomes(), count)
					require.Len(t, s.c.reporter.List(), count)
					require.Len(t, s.events("saved"), count)
					require.EqualValues(t, count, s.c.cat.Totals.Saved)
				}
				require.True(t, s.c.cat.Find(s.c.cat.LastId).Saved())
				requireTold(len(run.Attempts) - 1)
				require.Empty(t, s.answers)

				if changes {
					s.held = nil
					s.lead(s.c.cat)
					s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN})
				}
				s.release()
				requireTold(len(run.Attempts))
				require.Equal(t, s.c.cat.LastId, s.answers[1].Checkpoints[0].Id)
				require.Less(t, s.c.term.SaveTime(), 5*time.Second, "the outage would lengthen every deadline")
			})
		}
	}
}
