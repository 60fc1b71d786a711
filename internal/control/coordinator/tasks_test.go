package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// A store may take the bytes at once, and need longer for the sync than a task may stand still.
func TestOnlyADrainThatHasWrittenAndThenStalledGetsLongerTheNextTime(t *testing.T) {
	for written, longer := range map[int64]bool{100: true, 0: false} {
		s := newStory(t)
		s.claim("first", "a", "b")
		s.saveOne(s.launch("run1"))
		var lasted []time.Duration
		for range 3 {
			for len(s.c.tasks.All()) == 0 {
				s.pass(time.Second)
			}
			try := s.c.tasks.All()[0]
			s.ups[try.Node.Session()-1].Report.Tasks = []*pb.TaskReport{{Id: try.ID(), BytesDone: written}}
			for !try.Ended() {
				s.pass(time.Second)
			}
			lasted = append(lasted, s.now.Sub(try.Started()))
		}
		require.Less(t, lasted[0], 2*timing.TaskStall)
		require.Equal(t, longer, lasted[1] > 2*timing.TaskStall, lasted)
		require.Equal(t, longer, lasted[2] > 4*timing.TaskStall, lasted)
	}
}

func TestAStoreWhoseFirstWritesAreSlowGetsACheckpoint(t *testing.T) {
	for _, deadlines := range []time.Duration{0, 1} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run1")
		s.save(run, 0, 1)
		write := 3*timing.TaskStall/2 + deadlines*s.c.term.AttemptDeadline()
		outlasted := func(try *tasks.Task) bool { return s.now.Sub(try.Started()) > write }
		for second := 1; !slices.ContainsFunc(s.c.tasks.All(), outlasted); second++ {
			require.Less(t, second, 3600, "every try is ended before its first write of %v", write)
			for _, try := range s.c.tasks.All() {
				s.ups[try.Node.Session()-1].Report.Tasks = []*pb.TaskReport{{Id: try.ID(), Opened: true}}
			}
			if s.pass(time.Second); second%60 == 0 {
				s.save(run, 0, 1)
			}
		}
	}
}
