package quorum

import (
	"time"

	"go.etcd.io/raft/v3"
)

// Left to itself, Raft waits one to two times the patience before each try at an election, and lets chance pick who stands.
// Here the seats stand in turn, the first being the one by which a large cluster's nodes stand, and soon try again.

// skewTicks is how far apart the seats may miss a silent leader.
const skewTicks = 2

// Died says that the process at address has ended. If it led, the election need not wait for a timeout.
func (g *Group) Died(address string) {
	g.enqueue(func() {
		if dead := g.node.BasicStatus().Lead; dead != raft.None && g.address(dead).GetAddress() == address {
			g.replace(g.tickTime() / 2)
		}
	})
}

// replaceSilent gives up on a leader that has been silent for so many ticks, if it has.
func (g *Group) replaceSilent(ticks int) {
	if status := g.node.BasicStatus(); g.silent >= ticks && status.RaftState == raft.StateFollower && status.Lead != raft.None {
		g.replace(skewTicks * g.tickTime())
	}
}

// replace gives up on the leader. The seats' turns are gap apart, so as not to split the vote.
func (g *Group) replace(gap time.Duration) {
	status, wait := g.node.BasicStatus(), g.tickTime()/2
	must(g.node.ForgetLeader())
	for _, id := range g.storage.conf.GetVoters() {
		if id != status.Lead && id < g.config.Self.Id {
			wait += gap
		}
	}
	g.vacancy++
	g.stand(g.vacancy, status.GetTerm(), wait, time.Duration(len(g.storage.conf.GetVoters())-1)*gap)
}

// stand has this seat stand after wait, and again after each round while there is no leader. A try fails if a seat has yet
// to miss the leader, or has a longer log. The rounds grow, lest a slow vote never end, until Raft's own timeout takes over.
func (g *Group) stand(vacancy int, term uint64, wait, round time.Duration) {
	time.AfterFunc(wait, func() {
		g.enqueue(func() {
			status := g.node.BasicStatus()
			if status.Lead != raft.None || vacancy != g.vacancy {
				return
			}
			if status.GetTerm() == term { // otherwise a vote has begun, which gets a round
				must(g.node.Campaign())
			}
			if 0 < round && round < g.config.Patience() {
				g.stand(vacancy, status.GetTerm(), round, round*3/2)
			}
		})
	})
}
