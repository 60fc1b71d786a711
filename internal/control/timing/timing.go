// Package timing holds the durations on which the parts of the control plane must agree.
// Nearly all follow from a cluster's Pace. None of them bears on safety: a wrong one costs time.
package timing

import (
	"math"
	"math/rand/v2"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

const (
	// heartbeat is as rare as it can be while a job resumes within 4 s of a node's silent death.
	// Each one interrupts a rank on every node.
	heartbeat = time.Second
	// Glance is the step in which an overdue word is waited for. TCP needs 200 ms to send a lost packet again.
	Glance = 250 * time.Millisecond
	// A leader needs lagPerNode for a word with each node, if they all speak at once and its cores are shared.
	lagPerNode = 500 * time.Microsecond
	mostLag    = 2 * time.Second
)

// Pace is how quickly a cluster talks.
type Pace struct {
	Heartbeat time.Duration // between heartbeats, which the leader sends and each node answers
	Lag       time.Duration // the most that a word between the leader and a healthy node should take
	Leeway    time.Duration // how much longer silence is borne, because words have lately come late
	Hail      time.Duration // how long the host of a node that is a Glance overdue may give no sign at all; only the leader knows it
}

// Of returns the pace of a cluster on a network that has shown no delays.
func Of(nodes int, settings *pb.Settings) Pace {
	set := time.Duration(settings.GetHeartbeatMs()) * time.Millisecond
	lag := min(time.Duration(nodes)*lagPerNode, mostLag)
	// A larger job has more switches that can falter, and loses more by a needless relaunch.
	return Pace{Heartbeat: max(heartbeat, set), Lag: max(Glance, lag, set), Hail: max(4*Glance, 3*lag, 5*set-Glance)}
}

// LauncherLost is how long the agents hear nothing of `kedge run` before they end its job. It has missed six beats by then.
const LauncherLost = 30 * time.Second

// Finding failures.

// Patience is how long a word may be overdue before its session ends.
func (p Pace) Patience() time.Duration { return 5*p.Lag + p.Leeway }

// Election is how long the voters bear a leader whose heartbeat is a Glance overdue. They can be stricter than a
// session, since it takes a majority of them to depose it. The cap leaves time to save again within 5 s.
func (p Pace) Election() time.Duration {
	const most = 2 * time.Second
	return max(min(4*p.Lag+p.Leeway, most), 3*p.Heartbeat-2*heartbeat)
}

// Undelivered is how long a Raft message may go unacknowledged before its link is replaced. By then the election is over.
func (p Pace) Undelivered() time.Duration { return p.Heartbeat + p.Election() + p.Leeway/2 }

// NameWait is how long a name may be refused before it counts as taken: longer than a leader
// with the most leeway bears the silence of the name's last process.
const NameWait = 30 * time.Second

// Finding the next leader.

// Hold is how long a voter keeps a node's question while it knows no better leader: a usual election.
const Hold = 4 * Glance

// Hush is how long a node holds back after its leader's death, or thousands would delay the very election that they wait for.
func (p Pace) Hush() time.Duration { return (p.Lag - Glance) / 8 }

// Stagger is how long it holds back a handshake then. Thousands at once would overflow the successor's queue.
func (p Pace) Stagger() time.Duration { return p.Hush() + rand.N(4*p.Hush()+1) }

// Regroup is the most that a successor waits for the nodes before its first step. A small cluster's does not wait.
func (p Pace) Regroup() time.Duration { return min(p.Lag, mostLag) - Glance }

// StandsBy reports whether there are so many nodes that they shake hands with the successor beforehand.
func (p Pace) StandsBy() bool { return p.Lag > Glance }

// BeforeStandby spreads those handshakes, and keeps them clear of the last failover.
func (p Pace) BeforeStandby() time.Duration { return p.Lag + rand.N(3*p.Lag) }

// Doubt is how long a heartbeat may be overdue before a node thinks of asking the voters for a successor.
const Doubt = 2 * Glance

// Hesitation is how much longer it then waits. The nodes' handshakes are so spread
// over the time before the election, and are done when it comes.
// One that stands by has none to do, and keeps out of the election's way.
func (p Pace) Hesitation(linked bool) time.Duration {
	if linked && p.StandsBy() {
		return p.Election() + p.Hush()/2
	}
	return rand.N(p.Election() - Doubt)
}

// Answer is how long a voter may take to answer before another is asked too. In a
// large cluster it is long, or the extra handshakes would make every answer later still.
func (p Pace) Answer() time.Duration { return p.Lag + 3*(p.Lag-Glance) }

// Reconnect is how long living nodes need to find a new leader.
func (p Pace) Reconnect() time.Duration { return 8*p.Lag + p.Leeway/3 }

// Reporting.

// Report is the time between the reports of a node that has a run and no news. Hangs are told from them.
func (p Pace) Report() time.Duration { return max(p.Heartbeat, (8 * p.Lag).Truncate(p.Heartbeat)) }

// Stray is how long copies from an unknown run are left alone. Their owner's report of the run may still be on its way.
const Stray = 5 * heartbeat

// Soon is the time between two steps of a leader that waits for more than events. It bounds what that adds to a restore.
const Soon = Glance / 5

// Rest is how long a leader lets events gather after a step that took so long. While it is calm, only a drain or a repair waits.
func (p Pace) Rest(busy time.Duration, calm bool) time.Duration {
	if calm {
		return min(15*busy, max(Soon, min(p.Lag, mostLag)/10))
	}
	return min(3*busy, Soon)
}

// Keeping the lease, which tells an agent with no leader that there is one.

const (
	// Renewal is the least time between two renewals while a node may be looking for the leader.
	// They are a Heartbeat apart at most.
	Renewal = heartbeat / 2
	// CalmRenewal is the time between them while every node is heard. Each is a synced write.
	CalmRenewal = 5 * heartbeat
)

// Lease is how long one of the cluster's nodes sees the lease stand still before it claims an epoch.
// Large clusters get longer, as their leader can be busy for seconds while everyone connects.
func (p Pace) Lease() time.Duration { return max(3*p.Heartbeat, 12*p.Lag) }

// Missed is how long such a node sees it stand still, if most voters refuse its connections too.
func (p Pace) Missed() time.Duration { return p.Heartbeat + p.Lag }

// Stranded is how long a leader fails to renew the lease before it asks the other voters to try, and how long each may take.
const Stranded = 5 * heartbeat

// Probes draws whether a node that misses the leader goes to find out why: to the store at once, and to the voters.
// One node's claim serves all, and in a large cluster the questions of all would bury a leader that is merely busy.
func (p Pace) Probes() bool { return math.Sqrt(rand.Float64()) < Glance.Seconds()/p.Lag.Seconds() }

// Outside is the part of a Lease that is there for voters who elect a leader beyond a cut in the network.
const Outside = 6 * Glance

// StrangersLease is Lease for anyone else. The leader does not miss them, and so renews no sooner for them.
func (p Pace) StrangersLease() time.Duration { return p.Lease() + CalmRenewal }

// Using the store.

const (
	// StoreWork bounds a few synced writes, each of which can take seconds on a busy store.
	StoreWork = 2 * time.Minute
	// StoreRead bounds a look at the store log and the lease.
	StoreRead = 10 * time.Second
	// StoreRetry is the rest after a failure, so that a store that is down is not asked in a loop.
	StoreRetry = Glance
	// Sweep is the time between sweeps that nothing has asked for. They remove what a cancelled drain wrote late.
	Sweep = time.Minute
)

// HeadStart is how long the store has to confirm a commit before all nodes are asked too.
// In a large cluster it includes the leader's own step, which comes before the store is asked.
func (p Pace) HeadStart() time.Duration { return p.Lag/5 + (p.Lag-Glance)/3 }

// Waiting for nodes' work.

// AliveWaits is how many times --restore-wait a node gets that is known to be alive. It may be walled off for good.
const AliveWaits = 20

const (
	// TaskRetry is how long a node is left alone after a task has failed on it: until its next report.
	TaskRetry = heartbeat
	// RecordSync is how long a record holder waits for its disk, before it offers a commit record from memory.
	RecordSync = heartbeat
	// TaskStall is how long a task may make no progress. A busy disk or store can hold a write for many seconds.
	TaskStall = 30 * time.Second
	// Handover is how long a new run waits for the old one's last checkpoint, beyond twice the usual time of a save.
	Handover = 10 * time.Second
	// Yield is the least time between two tries to move the leader off a node with ranks. Each makes every node reconnect.
	Yield = time.Minute
)
