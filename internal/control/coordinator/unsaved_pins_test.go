package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// In one domain a pin is saved only by its drain, which here never ends.
func TestAPinThatEndsWithItsRunIsListedAsMissed(t *testing.T) {
	for name, end := range map[string]func(*story){
		"a rollback": func(s *story) { s.c.Command(99, backTo(1)) },
		"a new run":  func(s *story) { s.launch("run2") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.claim("first", "a")
			run := s.launch("run1")
			s.pass(time.Minute)
			s.saveOne(run)
			s.finishTasks(s.writeBundle)
			require.Equal(t, []int64{1}, s.steps())
			s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true })
			run.Connected = 0
			end(s)
			s.pass(2 * time.Second)
			require.Equal(t, "run1", s.c.cat.Running().GetId(), "the pin has a while to get there")
			s.pass(3 * time.Minute)
			require.NotEqual(t, "run1", s.c.cat.Running().GetId())
			missed := s.c.cat.MissedPins()
			require.Len(t, missed, 1)
			require.EqualValues(t, 2, missed[0].Step)
		})
	}
}

func (s *story) owedPins() []uint64 { return s.sent["a"].Orders.Runs[0].OwedPins }

func TestAPinnedCallGoesOnOnlyOnceALaterEpochWillKnowOfIt(t *testing.T) {
	for _, by := range []string{"the store", "the nodes"} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run1")
		s.saveOne(run)
		s.storeDown, s.fullDisk = true, 2
		run.Attempts = append(run.Attempts, &pb.AttemptReport{Seq: 2, Step: 7, Pin: true})
		s.pass(30 * time.Second)
		require.Empty(t, s.owedPins(), by)
		if by == "the store" {
			s.storeDown = false
			s.lead(s.c.cat)
		} else {
			s.fullDisk = 0
			s.lead(s.c.cat)
		}
		s.pass(30 * time.Second)
		require.Equal(t, []uint64{2}, s.owedPins(), by)
		require.Equal(t, by == "the nodes", len(s.sent["a"].Orders.Runs[0].UnrecordedPins) == 1, by)
		require.Empty(t, s.c.reporter.Status(true).MissedPins, "it may yet be saved")

		// A power cut leaves only the disks.
		notices := s.ups[1].Notices
		s.storeDown = false
		s.claim("second", "a", "b")
		s.ups[1].Notices = notices
		s.pass(time.Minute)
		missed := s.c.reporter.Status(true).MissedPins
		require.Len(t, missed, 1, by)
		require.EqualValues(t, 7, missed[0].Step)
	}
}

func TestAnOwedPinIsMissedIfItsAgentComesBackWithoutIt(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.launch("run1").Attempts = []*pb.AttemptReport{{Seq: 1, Step: 7, Pin: true}}
	s.pass(10 * time.Second)
	require.Equal(t, []uint64{1}, s.owedPins())
	s.ups[0].Report.Runs = nil
	s.pass(5 * time.Second)
	require.Len(t, s.c.reporter.Status(true).MissedPins, 1)
}

func TestASavedPinIsOwedNoMoreThoughItIsUnpinnedBeforeTheStoreKnows(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.saveOne(run)
	s.storeDown = true
	s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true })
	s.pass(30 * time.Second)
	s.c.Command(1, &pb.Command{Verb: pb.Command_UNPIN, Id: s.c.cat.LastId})
	s.pass(10 * time.Second)
	require.Empty(t, s.c.cat.Next.Pins)
	require.Empty(t, s.c.reporter.Status(true).MissedPins)
}

// Whenever the command comes, its success means that the pin is in the store, or else is listed as missed.
func TestADrainThatWaitsOverlooksNoPinWhoseNodesDie(t *testing.T) {
	for _, nodes := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		for _, dead := range [][]uint64{{1}, {2}, {1, 2}} {
			for copied := range 5 {
				for _, later := range []time.Duration{0, time.Second, 30 * time.Second} {
					s := newStory(t)
					s.claim("first", nodes...)
					run := s.launch("run1")
					s.saveOne(run)
					s.finishTasks(s.writeBundle)
					replicate := s.capture(run, func(a *pb.AttemptReport) { a.Pin = true })
					s.pass(3 * time.Second)
					run.Connected = 0
					if s.pass(time.Second); copied > 0 {
						replicate()
						s.pass(time.Duration(copied) * time.Second)
					}
					for _, session := range dead {
						s.c.Disconnect(session, s.now)
					}
					s.pass(later)
					s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
					for asked := s.now; s.answers[1] == nil && s.now.Sub(asked) < 10*time.Minute; s.pass(time.Second) {
						for _, task := range s.c.tasks.All() {
							if task.Node.Live() {
								report := s.ups[task.Node.Session()-1].Report
								report.Tasks = append(report.Tasks, &pb.TaskReport{Id: task.ID(), Done: true})
							}
						}
					}
					answer := s.answers[1]
					told := answer.GetError() != "" || len(s.c.reporter.Status(true).MissedPins) > 0
					assert.True(t, answer != nil && (told || answer.Checkpoints[0].Step == 2),
						"%v of %v die %d s after the copy, and the command comes %v later: %v", dead, nodes, copied, later, answer)
				}
			}
		}
	}
}
