// Package keepers gathers what the store lacks on a few nodes that run no model, so that the others can go.
// Those others are the rest of an allocation that shrinks, or the donors of one that has only keepers. See journal/keepers.md.
package keepers

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/inspect"
	"halyard.example/kedge/internal/control/coordinator/leave"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

// Keepers is a leader's dealings with them.
type Keepers struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	roles     *roles.Roles
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	tasks     *tasks.Tasks
	inspector *inspect.Inspector
	work      *storework.Work
	attempts  *attempts.Attempts
	collector *collect.Collector

	plan      plan
	draft     *draft  // of the next plan
	rechoice  *choice // of other keepers than the catalog's
	turn      term.Turn
	effort    int // that this step has left for placements
	sample    sample
	fetched   int64 // by the fetches that have ended
	judge     *leave.Judge
	dismissed []Farewell // they have yet to be told
}

// New returns the Keepers of a new leader.
func New(
	tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, cp *copies.Copies, wi *confirm.Confirmer, ts *tasks.Tasks,
	in *inspect.Inspector, wk *storework.Work, at *attempts.Attempts, co *collect.Collector,
) *Keepers {
	return &Keepers{
		cat: tm.Catalog(), term: tm, fleet: fl, roles: ro, copies: cp, confirmer: wi, tasks: ts,
		inspector: in, work: wk, attempts: at, collector: co, judge: leave.New(tm, fl, cp, wi, ts, wk, co),
	}
}

// Step follows retention and repair.
func (ke *Keepers) Step() {
	if ke.effort = placement.StepEffort; !ke.fleet.Keepers.Only() {
		ke.plan, ke.draft = plan{}, nil
	} else if ke.cat.Recalled && ke.fleet.Gathered() {
		ke.gather()
	}
	ke.stepShrinking()
}

// needed returns the checkpoints that keepers are to have, in the order of their worth. Those are the kept ones that the store lacks.
// A durable one is gathered too while the nodes have it, if their copies may go only once the store's have been read back, since that takes far longer.
func (ke *Keepers) needed() []*pb.Checkpoint {
	var bound, others, pins, months []*pb.Checkpoint
	for _, k := range slices.Backward(ke.cat.Checkpoints) {
		id := k.Record.Id
		switch stays := ke.copies.IsLocal(id) || !ke.copies.Retaining(); {
		case k.Summarized(): // it names no bundle to gather, and is expanded if a node has one
		case !ke.cat.History().Usable(k) || ke.copies.Lost(k):
		case catalog.Secure(k):
			unproven := ke.collector.ReadsBack(id) && ke.copies.AnyCopy(k) && (stays || ke.cat.HasDonors() && id > ke.cat.Released)
			if unproven && ke.collector.Pinned(id) {
				pins = append(pins, k)
			} else if unproven {
				months = append(months, k)
			}
		case !stays:
		case ke.boundForStore(k):
			bound = append(bound, k)
		default:
			others = append(others, k)
		}
	}
	return slices.Concat(bound, others, pins, months)
}

// boundForStore reports whether the store lacks k, and the end of the allocation waits for it.
func (ke *Keepers) boundForStore(k *pb.Checkpoint) bool {
	candidates := ke.cat.Candidates()
	newest := len(candidates) > 0 && k == candidates[0]
	return !catalog.Secure(k) && (newest || ke.collector.BoundForStore(k.Record.Id))
}

// Status returns nil unless the job is on keepers.
func (ke *Keepers) Status() *pb.KeepersStatus {
	if !ke.fleet.Keepers.Only() {
		return nil
	}
	s := &pb.KeepersStatus{Nodes: ke.cat.Keepers.GetNames(), NoRoom: ke.plan.noRoom, Released: ke.shrunk()}
	if ke.cat.Shrinks() {
		s.Waiting = cmp.Or(ke.judge.Dependence(), ke.hindrance(), "the store's files are being checked")
	} else if !ke.cat.HasKeepers() {
		for _, n := range ke.fleet.Live() {
			s.Nodes = append(s.Nodes, n.Name())
		}
	}
	s.BytesDone, s.Bytes = ke.progress()
	return s
}

// progress returns the bytes of the copies that the keepers have, and of all that they are to have.
func (ke *Keepers) progress() (done, all int64) {
	wanted := ke.fleet.CopiesWanted()
	for _, k := range ke.needed() {
		for _, b := range k.Record.Bundles {
			all += int64(wanted) * b.Bytes
			done += int64(min(wanted, len(ke.copies.OwnHolders(b)))) * b.Bytes
		}
	}
	for _, t := range ke.fetches() {
		done += t.Done()
	}
	return min(done, all), all
}
