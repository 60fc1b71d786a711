package quorum

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Vouch says that the leader of a term and this seat hear each other by other means. With 0, they no longer do.
// Meanwhile Raft keeps no time, and sends nothing but entries, so an idle voter costs no more than any other agent.
func (g *Group) Vouch(term uint64) {
	if g.vouched.Swap(term) != term {
		g.wake()
	}
}

func (g *Group) wake() {
	select {
	case g.nudge <- struct{}{}:
	default:
	}
}

// resting reports whether the seat can do without ticks.
func (g *Group) resting() bool {
	status := g.node.BasicStatus()
	if status.RaftState != raft.StateLeader {
		return status.Lead != raft.None && status.GetTerm() == g.vouched.Load()
	} else if g.term == nil || g.term.ctx.Err() != nil || !g.term.allHeard.Load() {
		return false
	}
	// Only heartbeats make Raft send again what was lost.
	last, _ := g.storage.LastIndex()
	resting := !g.strayed && status.LeadTransferee == raft.None
	g.node.WithProgress(func(_ uint64, kind raft.ProgressType, p tracker.Progress) {
		resting = resting && p.Match == last && kind != raft.ProgressTypeLearner
	})
	return resting
}
