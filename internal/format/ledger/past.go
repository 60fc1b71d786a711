package ledger

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Past is what the store alone says of the way by which a job has come to its newest durable checkpoint.
type Past struct {
	// Log is the newest entry, with the gap of a rollback that any leader would complete.
	Log *pb.Ledger
	// Head is the record of that checkpoint, or nil if the store lacks it.
	Head *pb.Record
}

// ReadPast fails as ReadView does.
func ReadPast(ctx context.Context, st store.Store) (Past, error) {
	view, err := ReadView(ctx, st)
	if err != nil {
		return Past{}, err
	}
	p := Past{Log: view.Ledger, Head: view.Rollback}
	if p.Head != nil {
		p.Log.Gaps = append(p.Log.Gaps, &pb.Gap{After: p.Head.Parent, Before: p.Head.Id})
	} else if i := slices.IndexFunc(view.Durable, func(d *pb.DurableEntry) bool { return d.Id == view.Floor }); i >= 0 {
		p.Head, err = FindListed(ctx, st, p.Log, view.Durable[i])
	}
	return p, err
}

// Descent returns a new one, for the caller to add to.
func (p Past) Descent() *pb.Descent { return p.Log.Descent(p.Head) }
