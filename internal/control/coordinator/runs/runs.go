// Package runs decides which run is the current one, and knows where its ranks are.
package runs

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// Part is one node's share of a run.
type Part struct {
	Node *fleet.Node
	*pb.RunReport
}

// Runs is what the leader knows of the runs beyond the catalog.
type Runs struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	copies    *copies.Copies
	confirmer *confirm.Confirmer

	current
	active time.Time // when the last run to begin made its first call
	opened time.Time // and when it opened

	reported  map[string]bool // every run that a live node lists
	vanished  int             // runs that never began, and that no node reports any more
	newcomers bool            // a run waits to begin
	clashed   string          // the last run that endClash ended
	clash     error           // and why
}

// New returns the Runs of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, cp *copies.Copies, wi *confirm.Confirmer) *Runs {
	ru := &Runs{cat: tm.Catalog(), term: tm, fleet: fl, copies: cp, confirmer: wi}
	ru.term.ForEachRun(func() { ru.current = current{waiting: map[string]time.Time{}} })
	return ru
}

// Active returns when the last run to begin made its first call.
func (ru *Runs) Active() time.Time { return ru.active }

// Vanished counts the runs that never began, and that no node reports any more.
func (ru *Runs) Vanished() int { return ru.vanished }

// Newcomers reports whether a run waits to begin.
func (ru *Runs) Newcomers() bool { return ru.newcomers }

// current starts anew with each run.
type current struct {
	parts     []Part               // on live nodes
	absent    []Part               // as last reported by nodes that are down
	seenWhole bool                 // by this leader
	mourned   bool                 // an event has told of a rank's death
	waiting   map[string]time.Time // since when other runs have asked to begin
	vouching
}

// Parts returns the current run's, on live nodes.
func (c *current) Parts() []Part { return c.parts }

// Absent returns its parts as last reported by nodes that are down.
func (c *current) Absent() []Part { return c.absent }

// IsReported reports whether a live node lists a run.
func (ru *Runs) IsReported(id string) bool { return ru.reported[id] }

// Survey takes in how the current run stands, and returns the other active runs.
func (ru *Runs) Survey() []*Sighting {
	newcomers := ru.sightRuns()
	ru.noteStanding()
	ru.noteDeath()
	return newcomers
}

// sightRuns finds the parts of the current run, and returns the other active runs.
func (ru *Runs) sightRuns() []*Sighting {
	current := ru.cat.Running().GetId()
	before := ru.reported
	ru.parts, ru.absent, ru.reported = ru.parts[:0], ru.absent[:0], map[string]bool{}
	var others []*Sighting
	byID := map[string]*Sighting{}
	for _, n := range slices.Concat(ru.fleet.All(), ru.fleet.Departed()) {
		if !n.MayRun() {
			continue
		}
		for _, r := range n.Up().GetReport().GetRuns() {
			if r.Id == current && !n.Live() {
				ru.absent = append(ru.absent, Part{n, r})
			}
			if !n.Live() {
				continue
			}
			ru.reported[r.Id] = true
			active := n.Reported().Add(-time.Duration(r.ActiveForMs) * time.Millisecond)
			opened := n.Reported().Add(-time.Duration(r.OpenForMs) * time.Millisecond)
			if r.Id == current {
				ru.parts, ru.opened = append(ru.parts, Part{n, r}), term.Earliest(ru.opened, opened)
				if r.Active {
					ru.active = term.Earliest(ru.active, active)
				}
			} else if r.Active {
				s := byID[r.Id]
				if s == nil {
					s = &Sighting{id: r.Id, job: r.Job, size: r.Size}
					byID[r.Id], others = s, append(others, s)
				}
				s.opened = term.Earliest(s.opened, opened)
				s.number, s.active, s.alive = max(s.number, r.Number), term.Earliest(s.active, active), s.alive || r.Connected > 0
			}
		}
	}
	for id := range before {
		if !ru.reported[id] && !ru.cat.Ended(id) && id != current {
			ru.vanished++
		}
	}
	if ru.endClash() {
		ru.parts, ru.absent = nil, nil
	}
	return others
}

// ReusesID reports whether a node that is new to the current run has sealed a
// call that was saved without it. It must not hear that this call is saved.
func (ru *Runs) ReusesID(r *pb.RunReport) bool {
	return r.Number == 0 && slices.ContainsFunc(r.Attempts, func(a *pb.AttemptReport) bool {
		return a.Bundle != nil && ru.cat.Outcome(a.Seq).GetId() != 0 && ru.copies.CommittedBundle(a.Bundle.Id) == nil
	})
}

func (ru *Runs) endRun(id string) {
	ru.term.Log(&pb.Entry{Op: &pb.Entry_EndRun{EndRun: id}})
}

// ConnectedRanks counts the current run's ranks on live nodes.
func (ru *Runs) ConnectedRanks() uint32 {
	var count uint32
	for _, p := range ru.parts {
		count += p.Connected
	}
	return count
}

// SavesSinceStop counts the saved checkpoints that were called after every rank that is still connected had the advice to stop.
func (ru *Runs) SavesSinceStop() (fewest uint32) {
	first := true
	for _, p := range ru.parts {
		if p.Connected > 0 && (first || p.SavesSinceStop < fewest) {
			fewest, first = p.SavesSinceStop, false
		}
	}
	return fewest
}

// FencedRuns returns the runs that have ended, and whose ranks go on.
func (ru *Runs) FencedRuns() (ids []string) {
	for _, n := range ru.fleet.Live() {
		for _, r := range n.Up().GetReport().GetRuns() {
			if r.Connected > 0 && r.Id != ru.cat.Running().GetId() && !slices.Contains(ids, r.Id) && ru.cat.Ended(r.Id) {
				ids = append(ids, r.Id)
			}
		}
	}
	return ids
}

// EndCurrent fences the current run, if there is one.
func (ru *Runs) EndCurrent() {
	if run := ru.cat.Running(); run != nil {
		ru.endRun(run.Id)
	}
}

// AwaitsJudgement reports whether a run has asked to begin, and is not yet known to be either current or replaced.
func (ru *Runs) AwaitsJudgement(run string) bool {
	if run == "" || run == ru.cat.Running().GetId() || ru.cat.Ended(run) {
		return false
	}
	return slices.ContainsFunc(ru.fleet.Live(), func(n *fleet.Node) bool {
		r := n.Run(run)
		return r.GetActive() && ru.Refusal(r.Id, r.Job, r.Size) == nil
	})
}

// MissingNodes returns the nodes that are down with ranks of the run. A leader that
// never met them knows only that ranks are missing, and which nodes are down.
func (ru *Runs) MissingNodes() (nodes []*fleet.Node) {
	present := 0
	for _, p := range ru.parts {
		present += ranks.Count(p.Ranks)
	}
	if present >= int(ru.cat.Run.Size) {
		return nil
	}
	for _, p := range ru.absent {
		nodes = append(nodes, p.Node)
	}
	if len(nodes) > 0 {
		return nodes
	}
	return slices.DeleteFunc(slices.Concat(ru.fleet.Absent(), ru.fleet.Departed()), func(n *fleet.Node) bool {
		return n.Up() != nil || n.DownSince().UnixMilli() < ru.cat.Run.StartedUnixMs
	})
}

// NewestSaved returns the record of the newest saved checkpoint, or nil. A lost one may yet be found again.
func (ru *Runs) NewestSaved() (record *pb.Record) {
	for _, k := range ru.cat.Checkpoints {
		if k.Saved() {
			record = k.Record
		}
	}
	return record
}

// SavedJob returns the part of the orders that says which runs can go on with the saved job.
func (ru *Runs) SavedJob() *pb.Orders {
	orders := &pb.Orders{Job: ru.cat.Next.Job, Size: ru.cat.Next.Size}
	if record := ru.NewestSaved(); arrays.Portable(record.GetAtlas()) {
		orders.Size = 0
	} else if record.GetSize() != 0 {
		orders.Size, orders.Undescribed = record.Size, record.Atlas.GetUndescribed()
	}
	return orders
}
