package windup

import (
	"time"

	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

// cause is why an agent would end.
type cause int

const (
	none      cause = iota
	signalled       // it has no rope, and has been asked to end
	silent          // its rope may beat again
	cut             // so it can never be dismissed; a `kedge run` that lives starts another
)

// settleWait lets the leader's word reach every node before any ends, since the cluster ends with them.
const settleWait = time.Second

// decider says when an agent ends. It does no I/O.
type decider struct {
	diskless bool
	notifies bool // so it must know whether `kedge run` is lost

	word      *pb.WindUp     // that it goes by
	abandoned bool           // until a leader says otherwise; a new one cannot tell at first
	words     uint64         // as in cluster.Heard
	unled     time.Duration  // since the last of them
	spared    *time.Duration // for which the job has had no use for it
}

// take takes in what has been heard after some more time, and reports whether the agent is to end.
func (d *decider) take(why cause, heard cluster.Heard, elapsed time.Duration) bool {
	if d.unled += elapsed; heard.Words != d.words {
		d.words, d.unled = heard.Words, 0
	}
	// The few that are left over can tell nothing, which does not undo what the whole cluster has shown.
	if leftOver := heard.WindUp != nil && heard.WindUp.Work == pb.WindUp_UNKNOWN; !leftOver || d.spared == nil {
		d.word = heard.WindUp
	}
	switch d.word.GetLauncher() {
	case pb.WindUp_PRESENT:
		d.abandoned = false
	case pb.WindUp_LOST:
		d.abandoned = why != signalled
	}
	switch {
	case why == silent && !d.abandoned:
	case !heard.Member: // so it holds nothing in memory
		return true
	case d.unled > waits.StillLimit:
		return true
	case heard.Ranks, hasRanks(d.word):
	case d.notifies && d.word.GetLauncher() == pb.WindUp_IN_DOUBT && !d.abandoned:
	case d.word.GetWork() == pb.WindUp_IDLE, d.word.GetStuck() && (!d.diskless || d.word.Forgone) && why != signalled: // the disks keep the copies
		if d.spared == nil {
			d.spared = new(time.Duration)
		} else {
			*d.spared += elapsed
		}
		return *d.spared >= settleWait
	}
	d.spared = nil
	return false
}

func hasRanks(word *pb.WindUp) bool {
	return word.GetWork() == pb.WindUp_RANKS || word.GetWork() == pb.WindUp_LAST_SAVE
}
