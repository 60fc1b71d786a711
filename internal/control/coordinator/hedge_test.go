package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

// slowAfterOutage has a drain fail after a fast one, and the next try crawl for a minute.
func slowAfterOutage(t *testing.T) *story {
	s, _ := drainedOnce(t)
	s.saveOne(s.ups[0].Report.Runs[0])
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{Error: "the store does not answer"} })
	for done := range int64(60) {
		require.True(t, done > 1 || s.c.work.DrainError() != "", "a try that has just begun may fail as the last did")
		for _, up := range s.ups {
			up.Report.Tasks = nil
			for _, task := range s.c.tasks.Of(s.c.fleet.Named(up.Hello.Name)) {
				up.Report.Tasks = append(up.Report.Tasks, &pb.TaskReport{Id: task.ID(), BytesDone: done})
			}
		}
		s.pass(time.Second)
	}
	return s
}

func TestNoStreamIsHedgedForARateFromBeforeAnOutage(t *testing.T) {
	require.Equal(t, 1, slowAfterOutage(t).c.tasks.Busy())
}

func TestAWritesErrorEndsOnceAnotherTryHasLongOutlastedIt(t *testing.T) {
	require.Empty(t, slowAfterOutage(t).c.work.DrainError())
}
