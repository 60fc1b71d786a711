package coordinator

import (
	"testing"
	"time"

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
