package cluster

import (
	"bytes"
	"context"
	"errors"
	"io/fs"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// noticesKey is the file in which a node keeps notices until the store log has them.
const noticesKey = "records/gaps"

func (r *records) readNotices(ctx context.Context) error {
	data, err := r.disk.Get(ctx, noticesKey)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			r.log.Warn("cannot read the list of passed-over and pinned checkpoints; other nodes keep it too", "error", err)
			r.id = newDiskID()
		}
		return nil
	}
	notices := &pb.Notices{}
	switch err := ledger.Decode(data, notices); {
	case err == nil:
		r.notices = notices.Upgraded()
	case errors.Is(err, ledger.ErrDamaged):
		r.log.Warn("dropping a damaged list of passed-over and pinned checkpoints; other nodes keep it too")
		r.id = newDiskID() // it can vouch for nothing that it was told
		if r.disk.Delete(ctx, DiskKey) == nil {
			_ = r.disk.Delete(ctx, noticesKey) // if it stays, it is only ignored again
		}
	default:
		return err
	}
	return nil
}

func (r *records) keptNotices() *pb.Notices {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.notices
}

// wantNotices replaces the notices to keep, unless notices is nil.
func (r *records) wantNotices(notices *pb.Notices) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if notices != nil && notices.Len()+r.notices.Len()+r.nextNotices.Len() > 0 {
		r.nextNotices = notices
		signal(r.work)
	}
}

func (r *records) writeNotices(ctx context.Context) (err error) {
	r.mu.Lock()
	kept, next := r.notices, r.nextNotices
	r.mu.Unlock()
	switch {
	case next == nil || proto.Equal(kept, next):
		return nil
	case r.disk == nil:
	case next.Len() == 0:
		err = r.disk.Delete(ctx, noticesKey)
	default:
		err = r.disk.Put(ctx, noticesKey, bytes.NewReader(ledger.Encode(next)))
	}
	if err == nil {
		r.mu.Lock()
		r.notices = next
		r.mu.Unlock()
		signal(r.changed)
	}
	return err
}
