package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const recordSuffix = ".record"

// records is the commit records that this node keeps, from which a later epoch
// learns what was saved but not yet durable.
type records struct {
	disk    store.Store // nil on a diskless node
	log     *slog.Logger
	changed chan struct{}
	work    chan struct{}

	mu                   sync.Mutex
	kept                 map[uint64]*pb.Record // synced
	keep                 []*pb.Record
	forget               []uint64
	notices, nextNotices *pb.Notices // the first is synced
}

func recordKey(id uint64) string { return fmt.Sprint("records/", id, recordSuffix) }

func openRecords(dir string, log *slog.Logger) (*records, error) {
	r := &records{log: log, changed: make(chan struct{}, 1), work: make(chan struct{}, 1), kept: map[uint64]*pb.Record{}}
	if dir == "" {
		return r, nil
	}
	var err error
	if r.disk, err = store.Open(dir); err != nil {
		return nil, err
	}
	ctx := context.Background()
	names, err := r.disk.List(ctx, "records")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		id, err := strconv.ParseUint(strings.TrimSuffix(name, recordSuffix), 10, 64)
		if err != nil || recordKey(id) != "records/"+name {
			continue
		}
		data, err := r.disk.Get(ctx, recordKey(id))
		if err != nil {
			return nil, err
		}
		record := &pb.Record{}
		if err := ledger.Decode(data, record); err == nil && record.Id == id {
			r.kept[id] = record
		} else if err != nil && !errors.Is(err, ledger.ErrDamaged) {
			return nil, fmt.Errorf("%s in %s: %w", name, dir, err)
		} else {
			log.Warn("dropping a damaged commit record; other nodes keep it too", "id", id)
			_ = r.disk.Delete(ctx, recordKey(id)) // if it stays, it is only ignored again
		}
	}
	if err := r.readNotices(ctx); err != nil {
		return nil, fmt.Errorf("%s in %s: %w", noticesKey, dir, err)
	}
	return r, r.disk.Delete(ctx, "records/")
}

func (r *records) ids() []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.kept))
}

// before returns the records made by epochs before the given one.
func (r *records) before(epoch uint64) []*pb.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	var old []*pb.Record
	for id, record := range r.kept {
		if catalog.EpochOf(id) < epoch {
			old = append(old, record)
		}
	}
	return old
}

// want replaces the work to do. A record stops being listed at once, so that no
// leader counts one that is about to go.
func (r *records) want(keep []*pb.Record, forget []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range forget {
		if r.kept[id] != nil {
			delete(r.kept, id)
			r.forget = append(r.forget, id)
		}
	}
	if r.keep = keep; len(keep) > 0 || len(r.forget) > 0 {
		signal(r.work)
	}
}

func (r *records) run(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.work:
		case <-retry:
		}
		if err := r.catchUp(ctx); err != nil && ctx.Err() == nil {
			r.log.Warn("cannot keep a commit record on this node's disk", "error", err)
			retry = time.After(timing.TaskRetry)
		}
	}
}

func (r *records) catchUp(ctx context.Context) error {
	r.mu.Lock()
	keep, forget := r.keep, r.forget
	r.forget = nil
	r.mu.Unlock()
	errs := []error{r.writeNotices(ctx)}
	for _, id := range forget {
		if r.disk != nil {
			errs = append(errs, r.disk.Delete(ctx, recordKey(id)))
		}
	}
	for _, record := range slices.Backward(keep) {
		if slices.Contains(r.ids(), record.Id) {
			continue
		}
		if r.disk != nil {
			if err := r.disk.Put(ctx, recordKey(record.Id), bytes.NewReader(ledger.Encode(record))); err != nil {
				return err
			}
		}
		r.mu.Lock()
		r.kept[record.Id] = record
		r.mu.Unlock()
		signal(r.changed)
	}
	return errors.Join(errs...)
}
