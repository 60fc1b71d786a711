package fleet

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// AnyAbsent reports whether a member is down.
func (f *Fleet) AnyAbsent() bool { return len(f.heard) < len(f.all) }

// Absent returns the members that are down.
func (f *Fleet) Absent() []*Node {
	return slices.DeleteFunc(slices.Clone(f.all), (*Node).Live)
}

// Gathered reports whether the nodes that are running have had time to connect.
func (f *Fleet) Gathered() bool {
	return f.term.Since(f.term.Started()) > f.ReconnectTime() || f.withoutDonors() >= int(f.term.Settings().Nodes) && !f.AwaitsNodes()
}

// WaitedSince reports whether absent nodes have had the restore wait. The time that
// living ones need to find a new leader is no part of it.
func (f *Fleet) WaitedSince(t time.Time) bool {
	return min(f.term.Since(t), f.term.Since(f.term.Started())-f.ReconnectTime()) >= f.term.RestoreWait()
}

// prospect is whether a node that is down will return. It shortens waits, and is never a reason to delete.
type prospect int

const (
	expected prospect = iota
	replaced          // the launcher goes on without it
	removed           // the scheduler has taken it out of the job
)

// A restore waits for replaced nodes for one part in atStakeShare of the work that only they can bring back.
// They may be behind a switch that restarts, and the store's checkpoint may be an hour old.
const atStakeShare = 10

// GiveUpNodes holds until they connect again, or the leader changes.
func (f *Fleet) GiveUpNodes(command *pb.Command) {
	prospect := removed
	if command.Wait {
		prospect = replaced
	}
	for _, name := range command.AssumeDead {
		if n := f.nodes[name]; n != nil && (prospect == removed || !n.Live()) {
			n.prospect = max(n.prospect, prospect)
		}
	}
	f.term.StepAgain()
}

// AwaitsNodes reports whether a node is down that has not been given up, or has yet to join.
func (f *Fleet) AwaitsNodes() bool {
	if f.anyAbsentWith(expected) {
		return true
	}
	// Nodes may yet come that the roster has forgotten or never got, with their copies.
	// A backup's roster lacks the nodes that the job went on with, and a new allocation may be on a backup, unless it was handed the job.
	unlogged := (f.cat.BeganShort || f.cat.NewAllocation && !f.cat.HasDonors()) && f.cat.Next.Job != "" && !f.cat.HasSaved
	announced := (f.cat.Next.Unheard || unlogged) && f.withoutDonors() < int(f.term.Settings().Nodes)
	return (announced || f.cat.Next.RosterDoubted != 0) && !f.WaitedSince(f.term.Started())
}

func (f *Fleet) anyAbsentWith(p prospect) bool {
	return f.AnyAbsent() && slices.ContainsFunc(f.all, func(n *Node) bool { return !n.Live() && n.prospect == p })
}

// WorthWaiting reports whether a restore that began to wait at since should wait on for newer, rather than take chosen.
func (f *Fleet) WorthWaiting(newer, chosen *pb.Checkpoint, since time.Time) bool {
	switch {
	case !newer.Lost() && (len(f.soundedSince(since)) > 0 || f.DonorsHeldUp(since)):
		return true
	case f.WaitedSince(since):
		return false
	case f.AwaitsNodes() || !f.Gathered():
		return true
	}
	// Two leaders' clocks may differ, and the job's own does not count the time of work that it has left.
	atStake := time.Duration(max(newer.Record.TakenUnixMs-chosen.GetRecord().GetTakenUnixMs(), newer.Record.ClockMs-chosen.GetRecord().GetClockMs())) * time.Millisecond
	return f.anyAbsentWith(replaced) && f.term.Since(since) < atStake/atStakeShare
}

// AwaitedNames lists for people the nodes that AwaitsNodes waits for.
func (f *Fleet) AwaitedNames() string {
	if !f.anyAbsentWith(expected) {
		return "the other nodes"
	}
	return Names(slices.DeleteFunc(f.Absent(), func(n *Node) bool { return n.prospect != expected }))
}

// RecordsMayBeAway reports whether nodes that have not spoken may keep the only records of copies
// here. The copies then stay until this epoch saves, or the store log has given them up for want of room.
func (f *Fleet) RecordsMayBeAway() bool {
	return f.cat.Next.Job != "" && !f.cat.HasSaved && (f.AnyAbsent() || f.cat.Next.Unheard) && !catalog.PassedOverUnknown(f.cat.Stored)
}
