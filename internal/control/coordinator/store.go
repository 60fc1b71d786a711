package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const (
	storeRetry = 250 * time.Millisecond
	// A periodic sweep removes what a cancelled drain wrote after its directory was swept.
	sweepEvery = time.Minute
	// A job is several syncs, each of which can take seconds on a busy store.
	jobTimeout = 2 * time.Minute
)

// Job is work on the store. The driver runs it in the background, for Timeout at
// most, and passes the result to Finish.
type Job struct {
	Run     func(context.Context, store.Store) error
	Timeout time.Duration
	done    func(error)
}

type storeState struct {
	storeError                    string
	appendError                   string // stands until an append succeeds, whatever else does
	vacating, reserving           bool
	reserved                      time.Time
	storeFailed                   time.Time
	appending, renewing, sweeping bool
	renewed, swept                time.Time
	renewals                      []time.Duration // how long the last few took
	beat                          uint64
	unswept                       int // collected checkpoints whose files may still be in the store
	sweepDue                      bool
}

func (c *Coordinator) startJob(run func(context.Context, store.Store) error, done func(error)) *Job {
	job := &Job{Run: run, Timeout: jobTimeout, done: done}
	c.out.Jobs = append(c.out.Jobs, job)
	return job
}

// Finish takes in the result of a job.
func (c *Coordinator) Finish(job *Job, err error, now time.Time) {
	c.now = now
	if errors.Is(err, ledger.ErrFenced) {
		c.out.Fenced = true
	}
	if err != nil {
		c.storeError, c.storeFailed = err.Error(), now
	}
	job.done(err)
}

func (c *Coordinator) storeUsable() bool { return c.since(c.storeFailed) >= storeRetry }

func (c *Coordinator) stepStore() {
	if !c.storeUsable() {
		return
	}
	if entry := c.cat.Pending; entry != nil && !c.appending {
		c.appending = true
		c.startJob(func(ctx context.Context, st store.Store) error { return ledger.Append(ctx, st, entry) }, func(err error) {
			if c.appending, c.appendError = false, ""; err != nil {
				c.appendError = err.Error()
			} else {
				c.noteStored()
			}
		})
	}
	stored := c.cat.Stored
	if !c.renewing && c.renewalDue() {
		c.beat++
		lease := &pb.Lease{Term: c.config.Term, Beat: c.beat, Addresses: c.voterAddresses()}
		if len(c.renewals) > 0 {
			// The quickest, since one that spanned an outage or a freeze says nothing of the store's speed.
			lease.WriteMs = slices.Min(c.renewals).Milliseconds()
		}
		began := c.now
		c.renewing, c.renewed = true, began
		c.startJob(func(ctx context.Context, st store.Store) error { return ledger.Renew(ctx, st, stored, lease) }, func(err error) {
			if c.renewing = false; err == nil {
				c.storeError, c.renewals = c.appendError, append(c.renewals[max(0, len(c.renewals)-2):], c.since(began))
			}
		})
	}
	if c.cat.Active && !c.sweeping && (c.sweepDue || c.since(c.swept) > sweepEvery) {
		lastDrain, inUse := c.cat.Serial, c.cat.DirsInUse()
		c.sweeping, c.sweepDue, c.swept = true, false, c.now
		tombstoned := 0
		if c.cat.Flushed(c.cat.Version) {
			tombstoned = c.unswept
		}
		c.startJob(func(ctx context.Context, st store.Store) error {
			return ledger.Sweep(ctx, st, stored, lastDrain, inUse)
		}, func(err error) {
			// A sweep that fails is tried again, but holds up no drain.
			c.sweeping, c.sweepDue, c.unswept = false, c.sweepDue || err != nil, c.unswept-tombstoned
			gone := slices.DeleteFunc(slices.Clone(stored.Tombstones), func(dir string) bool { return !slices.Contains(c.cat.Next.Tombstones, dir) })
			if err == nil && len(gone) > 0 {
				c.log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Swept_{Swept: &pb.Upkeep_Swept{Dirs: gone}}}))
				c.reserved = time.Time{} // before the next drain takes the room
			}
		}).Timeout = sweepEvery
	}
	if stored.Job != "" && !c.reserving && c.since(c.reserved) > sweepEvery {
		c.reserving, c.reserved = true, c.now
		c.startJob(func(ctx context.Context, st store.Store) error {
			_ = ledger.Reserve(ctx, st, stored) // the writes that matter report a store that fails
			return nil
		}, func(error) { c.reserving = false })
	}
}

func (c *Coordinator) noteStored() {
	var nowDurable []*pb.Checkpoint
	for _, d := range c.cat.Pending.Durable {
		if k := c.cat.Find(d.Id); k != nil && !k.Durable {
			nowDurable = append(nowDurable, k)
		}
	}
	held := !c.cat.JobStored() || len(c.cat.UnstoredGaps) > 0
	c.log(&pb.Entry{Op: &pb.Entry_Stored{Stored: c.cat.Pending.Number}})
	for _, k := range nowDurable {
		c.event(&pb.Event{Kind: "durable", Id: k.Record.Id, Step: k.Record.Step, Bytes: k.StoredBytes, TookMs: c.lastDrain.Milliseconds()})
	}
	c.sweepDue = true
	c.tellAll = c.tellAll || len(nowDurable) > 0 || held
}
