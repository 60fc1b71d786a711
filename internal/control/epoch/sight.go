package epoch

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// See reads the store for other agents. It returns the same Entry for as long as that is the newest.
func (w *Watcher) See(ctx context.Context) (*pb.Sight, error) {
	last := w.entry
	if _, err := w.read(ctx); err != nil {
		w.entry = last // so that the next look makes its outline
		return nil, err
	}
	if w.entry != last {
		w.outline = proto.CloneOf(w.entry)
		w.outline.Roster = nil
	}
	return &pb.Sight{Entry: w.outline, Lease: w.lease, Identity: w.Identity}, nil
}

// Hear is Look for an agent that goes by another's read, which must have begun after now. It never claims.
func (w *Watcher) Hear(ctx context.Context, now time.Time, sight *pb.Sight) (View, error) {
	return w.look(ctx, now, false, func(ctx context.Context) (moved bool, err error) {
		if err := w.locate(ctx); err != nil {
			return false, err
		}
		if moved = w.entry == nil || sight.Entry.Number != w.entry.Number || sight.Entry.Nonce != w.entry.Nonce; moved {
			if err := w.checkFollows(sight.Entry); err != nil {
				return false, err
			}
			w.entry, w.outline = sight.Entry, sight.Entry
		}
		return w.takeLease(sight.Lease) || moved, nil
	})
}

// Overdue reports whether the lease has stood still for twice as long as an agent that reads the store would bear.
func (w *Watcher) Overdue(now time.Time) bool {
	return !w.stillSince.IsZero() && now.Sub(w.stillSince) > 2*(w.lasts()+w.Leeway)
}
