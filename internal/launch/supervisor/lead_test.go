package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestTheLeadIsTheSumOfWhatIsLeftToDo(t *testing.T) {
	const drain, minute = 20 * time.Minute, time.Minute
	const plain = drain*3/2 + 3*minute
	for name, c := range map[string]struct {
		save          time.Duration
		open          uint32
		drained, next int64
		want          time.Duration
	}{
		"a quick save is within the margin": {save: 20 * time.Second, open: 1, drained: 100, next: 100, want: plain},
		"a slow save":                       {save: 4 * minute, drained: 100, next: 100, want: plain + 5*minute},
		"a backlog":                         {save: 4 * minute, open: 2, drained: 100, next: 100, want: plain + 17*minute},
		"a state that has doubled":          {drained: 100, next: 200, want: plain + drain*3/2},
		"a state that has shrunk":           {drained: 100, next: 10, want: plain},
		"a tiny drain counts as no measure": {drained: 1, next: 1e12, want: 72*minute*3/2 + 3*minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := stopper{started: start, given: start.Add(12 * time.Hour)}
			run := &pb.RunStatus{SaveMs: c.save.Milliseconds(), OpenAttempts: c.open}
			status := &pb.Status{Drain: &pb.DrainStatus{LastTookMs: drain.Milliseconds()}, Checkpoints: []*pb.CheckpointInfo{
				{Id: 1, State: pb.StateDurable, Candidate: true, Bytes: c.drained}, {Id: 2, State: pb.StateSaved, Candidate: true, Bytes: c.next},
			}}
			for now := start; s.update(Observation{Now: now, Status: status}, run, 0) == ""; now = now.Add(time.Second) {
				run.SaveMs = 0 // as under a new leader
			}
			require.Equal(t, c.want, s.deadline.Sub(s.since))
		})
	}
}
