package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestARunThatOutlivesItsEpochIsComparedWithItsLastCheckpoint(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	run := s.launch("run1")
	s.saveOne(run, withNaNs(0))
	s.saveOne(run, withNaNs(0))
	run.Number = s.c.cat.Run.Number
	for _, up := range s.ups {
		up.Records = nil
	}
	s.ups[4].Records = []uint64{s.c.cat.LastId}
	s.restart()
	late := s.ups[3:]
	s.ups, run.Attempts = s.ups[:3], []*pb.AttemptReport{{Seq: 3, Step: 3, Bundle: &pb.Bundle{Id: 3, Ranks: run.Ranks}}}
	withNaNs(500)(run.Attempts[0])
	for _, up := range s.ups[:2] {
		up.Report.Holdings = append(up.Report.Holdings, &pb.Holding{Bundle: 3, Run: run.Id, Seq: 3, Synced: true})
	}
	s.lead(s.c.cat)
	s.pass(20 * time.Second)
	for _, up := range late {
		s.ups = append(s.ups, up)
		s.c.Connect(uint64(len(s.ups)), up, s.now)
	}
	s.pass(20 * time.Second)
	require.Equal(t, []int64{2, 3}, s.steps())
	require.Equal(t, []int64{2}, s.pinnedSteps())
	require.Greater(t, s.c.reporter.List()[1].ClockMs, s.c.reporter.List()[0].ClockMs)
}

func TestANewLeaderKeepsWhatIsOwedThoughTheDisksAreFull(t *testing.T) {
	for name, upset := range map[string]func(*story){"leader": upsets["a new leader"], "epoch": upsets["a new epoch"]} {
		s := newStory(t)
		s.claim("first", "a", "b")
		require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_KEEP, Rule: "2,1steps:9"}).Error)
		run := s.launch("run1")
		for range 6 {
			s.saveOne(run, func(a *pb.AttemptReport) { a.Bundle.Bytes = 100 })
		}
		s.ups[1].Report.Usage = &pb.Usage{DiskUsed: 600, DiskCap: 600}
		upset(s)
		s.pass(time.Minute)
		require.Equal(t, []int64{1, 2, 3, 4, 5, 6}, s.steps(), name)
	}
}

func TestAPinThatOnlyALaterRecordTellsOfFailsTheDrain(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.saveOne(run)
	pinID := s.c.cat.LastId + 1
	pin, later := s.capture(run, func(a *pb.AttemptReport) { a.Pin = true }), s.capture(run)
	s.pass(3 * time.Second)
	s.storeDown = true
	pin()
	later()
	s.pass(4 * time.Second)
	for _, up := range s.ups {
		up.Records, up.Notices, up.Report.Runs = []uint64{s.c.cat.LastId}, nil, nil
	}
	s.restart()
	s.pass(time.Minute)
	s.finishTasks(s.writeBundle)
	require.Contains(t, s.ask(&pb.Command{Verb: pb.Command_DRAIN, Wait: true}).Error, fmt.Sprintf("pinned checkpoints [%d] are not in the store", pinID))
}

func TestAProgramThatOpensKedgeAgainWaitsForItsOwnLateRank(t *testing.T) {
	for next, want := range map[string]string{"run1+1": "run1", "run2": "run2"} {
		s := newStory(t)
		s.claim("first", "a", "b")
		late := s.launch("run1")
		late.Size = 2
		s.pass(5 * time.Second)
		s.ups[1].Report.Runs = []*pb.RunReport{{Id: next, Job: "job", Size: 2, Ranks: []*pb.Span{{First: 1, Count: 1, Stride: 1}}, Connected: 1, Active: true}}
		s.pass(time.Minute)
		require.Equal(t, want, s.c.cat.Run.Id)
		late.Connected = 0
		s.pass(5 * time.Second)
		require.Equal(t, next, s.c.cat.Run.Id)
	}
}
