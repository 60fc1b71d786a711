package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func TestAFileThatOneNodeCannotReadIsCheckedByAnother(t *testing.T) {
	for _, verb := range []pb.Command_Verb{pb.Command_VERIFY, pb.Command_CLEAN} {
		for unmounted, passes := range map[string]bool{"a": true, "b": true, "all": false} {
			s, _ := drainedOnce(t)
			s.ups[0].Report.Runs = nil
			s.c.Command(7, &pb.Command{Verb: verb})
			for range 3 {
				s.finishTasks(func(t *tasks.Task) *pb.TaskReport {
					if t.Kind == pb.Task_CHECK_STORE && (unmounted == "all" || unmounted == t.Node.Name()) {
						return &pb.TaskReport{Error: "the store has vanished"}
					}
					return &pb.TaskReport{}
				})
				s.obeyDrops()
			}
			answer := s.answers[7]
			require.NotNil(t, answer)
			require.Equal(t, passes, answer.Error == "" && len(answer.Findings) == 0, "%v with %s: %v", verb, unmounted, answer)
		}
	}
}
