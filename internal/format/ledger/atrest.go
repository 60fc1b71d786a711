package ledger

import (
	"context"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// MatchAtRest is Match for one who reads a store that a leader may be writing to.
func MatchAtRest(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	err := Match(ctx, st, entry)
	if errcode.CodeOf(err) != errcode.Unsafe {
		return err
	}
	if top, unread := Top(ctx, st); unread != nil || top != entry.Number {
		return unread // the data has moved on with its log
	}
	return err
}
