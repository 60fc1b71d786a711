package ledger

import (
	"context"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// View is what the next agents would make of a store, for one who reads it without them.
type View struct {
	*pb.Ledger
	// Rollback, if set, has its manifest and lacks only its log entry. Any leader completes it, and restores then take it.
	Rollback *pb.Record
}

// ReadView reads a store that a leader may be writing to. It fails as Match does, and then still returns the entry.
func ReadView(ctx context.Context, st store.Store) (View, error) {
	entry, err := Read(ctx, st)
	if err != nil {
		return View{}, err
	}
	if err = Match(ctx, st, entry); errcode.CodeOf(err) == errcode.Unsafe {
		if top, unread := Top(ctx, st); unread != nil || top != entry.Number {
			err = unread // the data has moved on with its log
		}
	}
	view := View{Ledger: entry}
	if err != nil {
		return view, err
	}
	for _, u := range entry.Unfinished {
		if drain, _ := parseDrain(u.Dir); drain.ID == u.Id || u.Id < entry.Floor || slices.ContainsFunc(entry.Gaps, func(g *pb.Gap) bool { return g.Holds(u.Id) }) {
			continue
		}
		if record, err := FindManifest(ctx, st, &pb.DurableEntry{Id: u.Id, Dir: u.Dir}); err != nil {
			return view, err
		} else if record.GetId() > view.Rollback.GetId() {
			view.Rollback = record
		}
	}
	return view, nil
}

// Unsettled returns the error for one who wants the newest checkpoint while a rollback is pending, or nil.
func (v View) Unsettled() error {
	if v.Rollback == nil {
		return nil
	}
	return errcode.New(errcode.Unreachable, "a rollback to checkpoint %d (step %d) is pending, so the job will resume from there; "+
		"any agents complete it, and another `kedge rollback` replaces it", v.Rollback.Parent, v.Rollback.Step)
}

// Doubts returns a sentence for each thing that has yet to reach the store.
func (v View) Doubts() (all []string) {
	if err := v.Unsettled(); err != nil {
		all = append(all, err.Error())
	}
	for _, id := range v.GetPins() {
		if !Lists(v.Ledger, id) {
			all = append(all, fmt.Sprintf("the store lacks the pin %d; `kedge drain --wait` brings it there, with agents on the nodes that saved it", id))
		}
	}
	for _, m := range v.GetMissedPins() {
		if !m.Closed {
			all = append(all, fmt.Sprintf("the pin of step %d is not known to have been saved; `kedge unpin --missed` gives it up", m.Step))
		}
	}
	return all
}

// Lists reports whether entry has checkpoint id among its durable ones.
func Lists(entry *pb.Ledger, id uint64) bool {
	return slices.ContainsFunc(entry.GetDurable(), func(d *pb.DurableEntry) bool { return d.Id == id })
}
