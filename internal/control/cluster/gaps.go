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

// gapsKey is the file in which a node keeps what the job has passed over, until the store log has it.
const gapsKey = "records/gaps"

func (r *records) readGaps(ctx context.Context) error {
	data, err := r.disk.Get(ctx, gapsKey)
	gaps := &pb.Gaps{}
	if err == nil {
		err = ledger.Unseal(data, gaps)
	}
	switch {
	case err == nil:
		r.gaps = gaps
	case errors.Is(err, ledger.ErrDamaged):
		r.log.Warn("dropping a damaged list of passed-over checkpoints; other nodes keep it too")
		_ = r.disk.Delete(ctx, gapsKey) // if it stays, it is only ignored again
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}

func (r *records) keptGaps() []*pb.Gap {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.gaps.GetGaps()
}

// wantGaps replaces the gaps to keep, unless gaps is nil.
func (r *records) wantGaps(gaps *pb.Gaps) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if gaps != nil && len(gaps.Gaps)+len(r.gaps.GetGaps())+len(r.nextGaps.GetGaps()) > 0 {
		r.nextGaps = gaps
		signal(r.work)
	}
}

func (r *records) writeGaps(ctx context.Context) (err error) {
	r.mu.Lock()
	kept, next := r.gaps, r.nextGaps
	r.mu.Unlock()
	switch {
	case next == nil || proto.Equal(kept, next):
		return nil
	case r.disk == nil:
	case len(next.Gaps) == 0:
		err = r.disk.Delete(ctx, gapsKey)
	default:
		err = r.disk.Put(ctx, gapsKey, bytes.NewReader(ledger.Seal(next)))
	}
	if err == nil {
		r.mu.Lock()
		r.gaps = next
		r.mu.Unlock()
		signal(r.changed)
	}
	return err
}
