package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const recordSuffix = ".record"

// errSlow is not worth a warning: a save can keep a good disk busy, and the node reports one that hangs.
var errSlow = errors.New("the disk is slow to answer")

// records is the commit records that this node keeps, from which a later epoch
// learns what was saved but not yet durable.
type records struct {
	disk    store.Store // nil on a diskless node
	id      diskID
	log     *slog.Logger
	changed chan struct{}
	work    chan struct{}
	doubted chan struct{}

	mu                   sync.Mutex
	kept                 map[uint64]*keptRecord
	sick                 bool // the disk has failed or hung since it last caught up
	forget               []uint64
	notices, nextNotices *pb.Notices // the first is synced
}

// keptRecord is listed once it is synced, or once the disk has kept it waiting for too long.
type keptRecord struct {
	id, nonce      uint64
	data           []byte // encoded, to take less memory
	listed, synced bool
}

func recordKey(id uint64) string { return fmt.Sprint("records/", id, recordSuffix) }

func openRecords(dir string, log *slog.Logger) (*records, error) {
	r := &records{id: newDiskID(), log: log, changed: make(chan struct{}, 1), work: make(chan struct{}, 1), doubted: make(chan struct{}, 1), kept: map[uint64]*keptRecord{}}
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
		if err != nil { // it stays, since the disk may give it back another time
			log.Warn("cannot read a commit record; other nodes keep it too", "id", id, "error", err)
			continue
		}
		record := &pb.Record{}
		if err := ledger.Decode(data, record); err == nil && record.Id == id {
			r.kept[id] = &keptRecord{id, record.EpochNonce, data, true, true}
		} else if err != nil && !errors.Is(err, ledger.ErrDamaged) {
			return nil, fmt.Errorf("%s in %s: %w", name, dir, err)
		} else {
			log.Warn("dropping a damaged commit record; other nodes keep it too", "id", id)
			_ = r.disk.Delete(ctx, recordKey(id)) // if it stays, it is only ignored again
		}
	}
	r.id = openDiskID(dir)
	if err := r.readNotices(ctx); err != nil {
		return nil, fmt.Errorf("%s in %s: %w", noticesKey, dir, err)
	}
	_ = r.disk.Delete(ctx, "records/") // unfinished writes, which are ignored
	return r, nil
}

// list returns the records that a leader may count, and whether any of them is only in memory.
func (r *records) list() (ids []uint64, unsynced bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, record := range r.kept {
		if record.listed = record.listed || record.synced || r.sick; record.listed {
			ids, unsynced = append(ids, id), unsynced || !record.synced
		}
	}
	slices.Sort(ids)
	return ids, unsynced
}

// inherited returns the records made by epochs before the given one, or by another of its number, as a backup of the store can bring about.
func (r *records) inherited(epoch, nonce uint64) []*pb.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	var old []*pb.Record
	for id, record := range r.kept {
		namesake := id <= ledger.LastID(epoch) && record.nonce != nonce
		if id < ledger.BaseID(epoch) || namesake {
			old = append(old, &pb.Record{})
			must(ledger.Decode(record.data, old[len(old)-1]))
		}
	}
	return old
}

// want takes on records, and gives others up. A record stops being listed at once, so that no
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
	for _, record := range keep {
		if r.kept[record.Id] == nil {
			r.kept[record.Id] = &keptRecord{id: record.Id, nonce: record.EpochNonce, data: bytes.Clone(ledger.Encode(record))}
		}
	}
	if len(keep) > 0 && r.sick {
		signal(r.changed)
	}
	if len(keep) > 0 || len(r.forget) > 0 {
		signal(r.work)
	}
}

// run does all the work on the disk, so that nothing else waits for one that hangs.
func (r *records) run(ctx context.Context) {
	var retry <-chan time.Time
	signal(r.work) // for the disk's ID
	for chores := tick.Chore(tick.Chores, tick.RareChores); ; {
		doubted := false
		select {
		case <-ctx.Done():
			return
		case <-r.work:
		case <-retry:
		case <-r.doubted:
			doubted = true
		case <-chores:
			doubted, chores = true, tick.Chore(tick.Chores, tick.RareChores)
		}
		slow := make(chan struct{})
		timer := time.AfterFunc(timing.RecordSync, func() { r.setHealth(errSlow); close(slow) })
		if doubted {
			r.audit(ctx)
		}
		err := r.catchUp(ctx)
		if !timer.Stop() {
			<-slow
		}
		if ctx.Err() == nil {
			r.setHealth(err)
		}
		if err != nil {
			retry = tick.After(timing.TaskRetry)
		}
	}
}

func (r *records) setHealth(trouble error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if trouble != nil && !r.sick {
		if !errors.Is(trouble, errSlow) {
			r.log.Warn("keeping commit records in memory until this node's disk takes them", "error", trouble)
		}
		signal(r.changed)
	}
	r.sick = trouble != nil
}

func (r *records) catchUp(ctx context.Context) error {
	r.mu.Lock()
	var keep []*keptRecord
	for _, record := range r.kept {
		if !record.synced {
			keep = append(keep, record)
		}
	}
	forget := r.forget
	r.forget = nil
	r.mu.Unlock()
	r.id.write(ctx, r.disk)
	errs := []error{r.writeNotices(ctx)}
	for _, id := range forget {
		if r.disk != nil {
			errs = append(errs, r.disk.Delete(ctx, recordKey(id)))
		}
	}
	slices.SortFunc(keep, func(a, b *keptRecord) int { return cmp.Compare(b.id, a.id) })
	for _, record := range keep {
		if r.disk != nil {
			if err := r.disk.Put(ctx, recordKey(record.id), bytes.NewReader(record.data)); err != nil {
				return err
			}
		}
		r.mu.Lock()
		record.synced = true
		r.mu.Unlock()
		signal(r.changed)
	}
	return errors.Join(errs...)
}
