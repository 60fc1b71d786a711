package supervisor

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/blame"
)

// vigilGap is the longest between two exams of a vigil. A model's own time-out is rarely shorter.
const vigilGap = 15 * time.Second

// vigil examines the nodes from the launch after a crash until the job saves. If a model has a time-out of its own, the rank
// that dies first is one that waited, and the launcher has ended the one that hung before any agent could be asked about it.
type vigil struct {
	kept  bool
	since time.Time      // when every rank of this launch had opened Kedge
	stall *blame.Failure // in the last exam that saw ranks on every node
}

func (v *vigil) begin(now time.Time, run *pb.RunStatus, useful bool) {
	if v.kept && useful && v.since.IsZero() && run.GetSize() > 0 && run.Connected == run.Size {
		v.since = now
	}
}

// isDue spaces the exams by a fifth of the launch's age, so that a short time-out is seen, and a long start is seldom disturbed.
func (v *vigil) isDue(now, last time.Time) bool {
	return !v.since.IsZero() && now.Sub(last) >= min(now.Sub(v.since)/5, vigilGap)
}

func (v *vigil) hear(slots []string, exams map[string]*pb.Exam) {
	for _, name := range slots {
		if exams[name].GetRanks() == 0 {
			return
		}
	}
	if !v.since.IsZero() {
		v.stall = blame.Stall(slots, exams)
	}
}
