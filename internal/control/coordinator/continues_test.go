package coordinator

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// relaunched has step 90 saved by a run that is gone, and returns the next run.
func relaunched(t *testing.T) (s *story, run *pb.RunReport, saved uint64) {
	s = newStory(t)
	s.claim("first", "a", "b")
	first := s.launch("run1")
	s.call(first, 90, 0)
	s.ups[0].Report.Runs = nil
	return s, s.launch("run2"), s.c.reporter.List()[0].Id
}

// call makes the run's next call, and returns its outcome.
func (s *story) call(run *pb.RunReport, step int64, replaces uint64) *pb.Outcome {
	replicate := s.capture(run, func(a *pb.AttemptReport) { a.Step, a.Replaces = step, replaces })
	replicate()
	s.pass(6 * time.Second)
	return s.c.cat.Outcome(uint64(len(run.Attempts)))
}

func (s *story) answerRound(run *pb.RunReport, round *pb.RoundReport) {
	run.Rounds = []*pb.RoundReport{{}}
	s.pass(3 * time.Second)
	run.Rounds = []*pb.RoundReport{round}
	s.pass(2 * time.Second)
	run.Rounds = nil
}

func (s *story) events(kind string) (found []*pb.Event) {
	for _, e := range s.c.cat.Events {
		if e.Kind == kind {
			found = append(found, e)
		}
	}
	return found
}

func TestOnlyARunThatContinuesTheSavedWorkMayPushItOut(t *testing.T) {
	for name, c := range map[string]struct {
		round   *pb.RoundReport
		step    int64
		refusal string
	}{
		"never probed":   {nil, 91, "has not restored"},
		"only probed":    {&pb.RoundReport{}, 91, "has not restored"},
		"failed":         {&pb.RoundReport{Error: "no such region"}, 91, "has not restored"},
		"went backwards": {&pb.RoundReport{Restored: 1}, 1, "restored step 90, but its checkpoint is of step 1"},
		"stood still":    {&pb.RoundReport{Restored: 1}, 90, ""},
		"went on":        {&pb.RoundReport{Restored: 1}, 91, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s, run, saved := relaunched(t)
			if c.round != nil {
				s.answerRound(run, c.round)
			}
			outcome := s.call(run, c.step, 0)
			if c.refusal == "" {
				require.NotZero(t, outcome.Id)
				return
			}
			require.Equal(t, "unrestored", outcome.Skip.GetCause())
			require.Contains(t, outcome.Skip.Detail, c.refusal)
			require.Contains(t, outcome.Skip.Detail, fmt.Sprint("KEDGE_REPLACE=", saved))
			require.Len(t, s.c.reporter.List(), 1)

			require.Zero(t, s.call(run, c.step, saved-1).Id, "a word about older work has expired")
			require.NotZero(t, s.call(run, c.step, saved).Id)
			require.NotZero(t, s.call(run, c.step+1, 0).Id, "the work is now its own")
		})
	}
}

func TestNoSaveOfARunMayGoBackInSteps(t *testing.T) {
	s, run, saved := relaunched(t)
	s.answerRound(run, &pb.RoundReport{Restored: 1})
	require.NotZero(t, s.call(run, 90, 0).Id)
	require.NotZero(t, s.call(run, 100, 0).Id)
	require.Contains(t, s.call(run, 95, 0).Skip.GetDetail(), "gone back from step 100 to step 95")
	require.Zero(t, s.call(run, 95, saved-1).Id)
	require.NotZero(t, s.call(run, 95, saved).Id, "the word was given before the run saved")
}

func TestEveryRankMustAllowAReplacement(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.c.cat.Next.Job, s.c.cat.Next.Size = "job", 2
	for i, replaces := range []uint64{math.MaxUint64, 0} {
		spans := []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}
		attempt := &pb.AttemptReport{Seq: 1, Replaces: replaces, Bundle: &pb.Bundle{Id: uint64(i + 1), Ranks: spans}}
		s.ups[i].Report.Runs = []*pb.RunReport{{Id: "run", Job: "job", Size: 2, Ranks: spans, Connected: 1, Active: true, Attempts: []*pb.AttemptReport{attempt}}}
	}
	s.pass(5 * time.Second)
	require.Equal(t, "unrestored", s.c.cat.Outcome(1).GetSkip().GetCause())
}

func TestARunThatBeganTheJobGoesOnInANewEpoch(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.call(run, 1, 0)
	ups := s.ups
	run.Number, run.Attempts[0].Bundle = s.c.cat.Run.Number, nil
	s.claim("first")
	s.ups = ups
	s.lead(s.c.cat)
	run.Attempts[0].Skip = &pb.Skip{Cause: "stalled"}
	s.pass(5 * time.Second)
	require.NotZero(t, s.call(run, 2, 0).GetId())
}
