package coordinator

import (
	"errors"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

type storeState struct {
	storeError          string
	appendError         string // stands until an append succeeds, whatever else does
	vacating, reserving bool
	reserved            time.Time
	storeFailed         time.Time
	appending, sweeping bool
	swept               time.Time
	undeleted           []string // as of the last sweep
	unswept             int      // collected checkpoints whose files may still be in the store
	sweepDue            bool
	mendings            map[*storejob.Mend]*verification // that wait for them
	leaseState
}

// Stored returns the last entry that the store log is known to have. Nothing changes it.
func (c *Coordinator) Stored() *pb.Ledger { return c.cat.Stored }

func (c *Coordinator) storeUsable() bool { return c.since(c.storeFailed) >= timing.StoreRetry }

func (c *Coordinator) stepStore() {
	if !c.storeUsable() {
		return
	}
	if entry := c.cat.Pending; entry != nil && !c.appending {
		c.appending = true
		c.askStore(&storejob.Append{Entry: entry})
	}
	stored := c.cat.Stored
	c.stepLease()
	if c.cat.Active && !c.sweeping && (c.sweepDue || c.since(c.swept) > timing.Sweep) {
		c.sweeping, c.sweepDue, c.swept = true, false, c.now
		sweep := &storejob.Sweep{Stored: stored, LastDrain: c.cat.Serial, InUse: c.cat.DirsInUse()}
		if c.cat.Flushed(c.cat.Version) {
			sweep.Tombstoned = c.unswept
		}
		c.askStore(sweep)
	}
	if stored.Job != "" && !c.reserving && c.since(c.reserved) > timing.Sweep {
		c.reserving, c.reserved = true, c.now
		c.askStore(&storejob.Reserve{Stored: stored})
	}
}

func (c *Coordinator) finishAppend(err error) {
	if c.appending, c.appendError = false, ""; err != nil {
		c.appendError = err.Error()
	} else {
		c.noteStored()
	}
}

func (c *Coordinator) finishSweep(job *storejob.Sweep, err error) {
	var undeleted []string
	if some, ok := errors.AsType[*ledger.Undeleted](err); ok {
		// The rest of the store works, or the next renewal says otherwise.
		undeleted, err, c.storeError, c.storeFailed = some.Dirs, nil, c.appendError, time.Time{}
		if !slices.Equal(undeleted, c.undeleted) {
			c.event(&pb.Event{Kind: "undeleted", Detail: some.Error()})
		}
	}
	// A sweep that fails is tried again, but holds up no drain.
	c.sweeping, c.sweepDue, c.unswept, c.undeleted = false, c.sweepDue || err != nil, c.unswept-job.Tombstoned, undeleted
	gone := slices.DeleteFunc(slices.Clone(job.Stored.Tombstones), func(dir string) bool {
		return !slices.Contains(c.cat.Next.Tombstones, dir) || slices.Contains(undeleted, dir)
	})
	if err == nil && len(gone) > 0 {
		c.log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Swept_{Swept: &pb.Upkeep_Swept{Dirs: gone}}}))
		c.reserved = time.Time{} // before the next drain takes the room
	}
}

func (c *Coordinator) noteStored() {
	var nowDurable []*pb.Checkpoint
	for _, d := range c.cat.Pending.Durable {
		if k := c.cat.Find(d.Id); k != nil && !k.Durable() {
			nowDurable = append(nowDurable, k)
		}
	}
	c.log(&pb.Entry{Op: &pb.Entry_Stored{Stored: c.cat.Pending.Number}})
	for _, k := range nowDurable {
		c.awaitRecord(k)
		event := &pb.Event{Kind: "durable", Id: k.Record.Id, Step: k.Record.Step, Bytes: k.StoredBytes}
		// A whole drain takes at least as long as one with a head start, so that may raise the figure.
		if took := c.lastDrain.Milliseconds(); !c.headStart {
			event.TookMs, event.StallMs = took, c.lastStall.Milliseconds()
		} else if last, stall := c.lastTookMs(); last > 0 && took > last {
			event.TookMs, event.StallMs = took, min(c.lastStall.Milliseconds(), took-(last-stall))
		}
		c.event(event)
	}
	c.sweepDue = true
}
