package supervisor

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// startUp times how long the job takes from its launch until it asks for its state.
type startUp struct {
	launched time.Time
	asked    time.Duration // after that; 0 until it has
	took     time.Duration // in the last launch that restored a checkpoint
}

func (u *startUp) launch(now time.Time) { u.launched, u.asked = now, 0 }

func (u *startUp) update(now time.Time, run *pb.RunStatus) {
	if u.asked == 0 && (run.GetWaiting() && run.Connected == run.Size || run.GetRestoredId() != 0) {
		u.asked = now.Sub(u.launched)
	}
	if run.GetRestoredId() != 0 {
		u.took = u.asked
	}
}

// cost is about what a relaunch takes.
func (u *startUp) cost() time.Duration { return max(u.took, u.asked) }
