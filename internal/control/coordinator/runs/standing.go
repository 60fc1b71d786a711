package runs

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// Failed reports whether the current run has lost a rank or a node, and does not have them back.
func (ru *Runs) Failed() bool { return ru.cat.Running().GetStanding() == pb.Run_BROKEN }

// noteStanding logs how the current run stands. A node soon forgets ranks that have gone, and a new
// leader never hears from a dead node, so only the log can tell it a broken run from one that has finished.
func (ru *Runs) noteStanding() {
	run := ru.cat.Running()
	if run == nil {
		return
	}
	standing := run.Standing
	switch {
	case ru.ConnectedRanks() >= run.Size:
		standing, ru.seenWhole = pb.Run_WHOLE, true
	case slices.ContainsFunc(ru.parts, func(p Part) bool { return p.Died > 0 }), slices.ContainsFunc(ru.absent, func(p Part) bool { return p.Connected > 0 }):
		standing = pb.Run_BROKEN
	case standing == pb.Run_BROKEN && ru.soundRanks() >= run.Size: // some closed while their node was silent
		standing = pb.Run_PARTIAL
	case standing != pb.Run_WHOLE, !ru.seenWhole && !ru.fleet.Gathered():
	case !ru.seenWhole && slices.ContainsFunc(ru.fleet.All(), ru.wentWithLastLeader):
		standing = pb.Run_BROKEN
	default:
		standing = pb.Run_PARTIAL
	}
	if standing != run.Standing {
		entry := &pb.Entry{Op: &pb.Entry_Standing{Standing: standing}}
		for _, n := range ru.fleet.Live() {
			if standing == pb.Run_WHOLE && n.Run(run.Id).GetConnected() == 0 {
				entry.Idle = append(entry.Idle, n.Name())
			}
		}
		ru.term.Log(entry)
	}
}

// soundRanks counts those that live nodes know to be connected or to have closed. It needs a run with no report of a death.
func (ru *Runs) soundRanks() (count uint32) {
	for _, n := range ru.fleet.Live() {
		if r, retired := n.Run(ru.cat.Run.Id), n.Up().GetReport().GetRetired(); r != nil {
			count += uint32(ranks.Count(r.Ranks))
		} else if retired.GetRun() == ru.cat.Run.Id {
			count += retired.Closed
		}
	}
	return count
}

func (ru *Runs) wentWithLastLeader(n *fleet.Node) bool {
	return !n.Live() && !n.Earlier() && !slices.Contains(ru.cat.Run.Idle, n.Name()) && (n.DownSince().IsZero() || !n.DownSince().Before(ru.term.Started()))
}

// noteDeath logs the first ranks of the current run to die. The launcher then ends the rest, which is no news.
// Nor are ranks that follow a dead node, which a new leader can tell only once the living have connected.
func (ru *Runs) noteDeath() {
	i := slices.IndexFunc(ru.parts, func(p Part) bool { return p.Died > 0 })
	if i < 0 || ru.mourned || !ru.fleet.Gathered() || ru.fleet.Overdue() {
		return
	}
	present := 0
	for _, p := range ru.parts {
		present += ranks.Count(p.Ranks)
	}
	// The dead node may be back already, with no word of its ranks.
	troubled := max(ru.fleet.LastLoss().UnixMilli(), ru.term.Started().UnixMilli()) > ru.cat.Run.StartedUnixMs
	if ru.mourned = true; troubled && present < int(ru.cat.Run.Size) {
		return
	}
	for _, e := range slices.Backward(ru.cat.Events) {
		if e.Kind == "rank-died" {
			return // under the last leader
		} else if e.Kind == "run" {
			break
		}
	}
	p := ru.parts[i]
	ru.term.Event(&pb.Event{Kind: "rank-died", Node: p.Node.Name(), Detail: fmt.Sprintf(
		"rank %s of run %s ended without kedge_close, on %s", ranks.String(p.Dead), p.Id, p.Node.Name())})
}
