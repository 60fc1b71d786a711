// Package epoch decides when an agent that has no leader starts a cluster of
// its own, and starts it. A claim is always safe, because the new epoch serves
// nothing until the old one cannot; the lease only keeps claims rare.
package epoch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Watcher follows the store log and the lease for one agent. It compares no
// clocks: a lease has lapsed when this agent has seen it stand still for long enough.
type Watcher struct {
	Store store.Store
	Hello *pb.Hello
	Rand  *rand.Rand
	// Identity, if set, is that of the agent's store. Its claims record it, and it follows no log that has another.
	Identity []byte
	// Admitted, if set, is asked after each new entry is read. If it fails, the agent neither follows that entry nor claims after it.
	Admitted func(ctx context.Context) error
	// Machine, if set, is the same for all agents to which a loopback address means the same.
	Machine uint64
	// Dead, if set, reports that most of an epoch's voters refuse connections at the addresses, or have left it.
	Dead func(ctx context.Context, epoch uint64, addresses []string) bool
	// Led, if set, reports that the epoch's leader answers at one of the addresses.
	Led func(ctx context.Context, epoch uint64, addresses []string) bool
	// Needed, if set, reports that a new run on this node waits for a leader.
	Needed func() bool
	// Claiming, if set, is called before a claim is written.
	Claiming func()
	// TakeOver has the agent wait beside another allocation that has the job, until that hands it over.
	TakeOver bool
	// Now, if set, is asked after each read. One that hung while the node was cut off may have found a lease that has only just moved.
	Now func() time.Time
	// Leeway is added to the lease's time while the network is slow.
	Leeway time.Duration
	// Chosen is set for the agent on which a crowd counts to claim. It does what a few would otherwise be drawn for.
	Chosen bool
	// SpareBundles is for catalog.NewSpare.
	SpareBundles int

	role       role
	wasLed     bool
	location   string
	entry      *pb.Ledger
	joined     *pb.Ledger // the last of an epoch that the agent was in
	outline    *pb.Ledger // an entry without its roster, as it passes between agents
	lease      *pb.Lease
	patience   time.Duration // with a silent store
	stillSince time.Time     // zero unless every look since the lease last moved has succeeded

	tried, wrote time.Time // a write of its own; see contests
	unwritable   error
}

// View is the result of one look at the store.
type View struct {
	Entry     *pb.Ledger      // of the epoch to join; nil if there is none for this agent yet
	Addresses []string        // where its leader may be
	Claimed   catalog.Catalog // set if this agent has just started that epoch
	Successor bool            // the epoch is another allocation's, which has yet to hand the job over
}

func (w *Watcher) pace() timing.Pace {
	return timing.Of(max(len(w.entry.Roster), int(w.Hello.GetSettings().GetNodes())), w.Hello.GetSettings())
}

// lasts is how long the lease that was last read may stand still.
func (w *Watcher) lasts() time.Duration {
	pace := w.pace()
	lasts := pace.StrangersLease()
	missed := func(m *pb.Member) bool { return m.Name == w.Hello.Name && !m.Earlier }
	if w.Hello != nil && w.entry.RosterAllocation == w.Hello.Allocation && slices.ContainsFunc(w.entry.Roster, missed) {
		lasts = pace.Lease()
	}
	return lasts + w.writeSlack()
}

// Forget restarts the wait for the lease, after a time of not looking.
func (w *Watcher) Forget() { w.stillSince = time.Time{} }

// ErrNotOurs is in the error of a Look that has found the store in other hands. No other error is final for an agent that has joined.
var ErrNotOurs = errors.New("the store is in use")

// Look reads the store, and claims an epoch if the last one's lease has lapsed.
func (w *Watcher) Look(ctx context.Context, now time.Time) (View, error) {
	return w.look(ctx, now, true, w.read)
}

func (w *Watcher) look(ctx context.Context, now time.Time, firstHand bool, read func(context.Context) (moved bool, err error)) (View, error) {
	before, last := w.lease, w.entry
	moved, err := read(ctx)
	if err != nil {
		w.Forget()
		return View{}, err
	}
	if err := w.takeRole(); err != nil {
		return View{}, err
	}
	// Only its lease tells a copy of a store from the store itself at another mount point.
	here, alive := w.entry.Location == w.location, before != nil && before.Beat != w.lease.Beat
	ours := w.role == owner
	// Either of two halves can start an epoch, so an idle one gives way.
	yielded := ours && before.GetIdle() && w.lease.Idle && w.Needed != nil && w.Needed()
	// A command's claim is no sign of life, and must not keep agents from taking the job.
	visited := (w.role == donor || last.GetVacant()) && w.entry.Vacant && w.entry.Allocation == last.GetAllocation()
	if moved && !yielded && !visited || w.stillSince.IsZero() {
		seen := now
		if w.Now != nil {
			seen = w.Now()
		}
		// The jitter lets one claim become visible before the others are tried.
		w.stillSince = seen.Add(time.Duration(w.Rand.Int64N(int64(w.pace().Lease() / 16))))
	}
	if firstHand {
		w.firstWrite(ctx, now)
	}
	if firstHand && w.mayClaim(ctx, now.Sub(w.stillSince)) {
		// The lease of a cluster that is well stands still too, on a store that is full or stalled.
		if alive = here && !ours && !w.entry.Vacant && w.Led != nil && w.Led(ctx, w.entry.Epoch, w.lease.Addresses); !alive {
			if lapsed, err := w.couldRenew(ctx, now); !lapsed {
				return View{}, err
			}
			if w.Claiming != nil {
				w.Claiming()
			}
			view, err := w.claim(ctx, now)
			w.joined = cmp.Or(view.Entry, w.joined)
			return view, err
		}
	}
	switch {
	case w.role == lateDonor && now.Sub(w.stillSince) > w.lasts()+w.Leeway:
		return View{}, ErrReleased
	case w.entry.Vacant:
	case w.role != stranger:
		if w.role == heir && !alive && now.Sub(w.stillSince) > w.lasts()+w.Leeway {
			err = ErrSilent
		}
		w.joined = w.entry
		return View{Entry: w.entry, Addresses: w.lease.Addresses, Successor: w.role == heir}, err
	case alive && !here:
		return View{}, errcode.New(errcode.Denied, "%w as %s, and this agent sees it as %s: mount it at the same path on every node", ErrNotOurs, w.entry.Location, w.location)
	case alive:
		return View{}, errcode.New(errcode.Denied, "%w by allocation %q, and this agent belongs to %q: stop that one first, or use another store",
			ErrNotOurs, w.entry.Allocation, w.Hello.Allocation)
	}
	return View{}, nil
}

// lapsed reports whether a lease that has stood still for so long is over. A refused connection proves
// little: a firewall refuses for a living agent, and another machine's loopback address means this one here.
func (w *Watcher) lapsed(ctx context.Context, still time.Duration, ours bool) bool {
	switch {
	case w.entry.Number == 0, (w.entry.Vacant || w.lease.Ended) && still > 0, still > w.lasts()+w.Leeway:
		return true
	case w.Dead == nil, still <= 0:
		return false
	case ours: // a living leader would have missed this node, and renewed the lease for it
		return still > w.pace().Missed()+w.writeSlack() && w.Dead(ctx, w.entry.Epoch, w.lease.Addresses)
	}
	return w.Machine != 0 && w.Machine == w.entry.Machine && w.Dead(ctx, w.entry.Epoch, w.lease.Addresses)
}

func (w *Watcher) writeSlack() time.Duration {
	return 3 * time.Duration(w.lease.WriteMs) * time.Millisecond
}

// read refreshes the entry and the lease, and reports whether either has changed.
// A store that keeps a read waiting for its turn gets twice as long the next time.
func (w *Watcher) read(ctx context.Context) (moved bool, err error) {
	limit := max(w.patience, timing.StoreRead)
	reading, cancel := store.WhileMoving(ctx, limit)
	defer cancel()
	if moved, err = w.refresh(reading); err == nil {
		w.patience = limit / 2
	} else if reading.Err() != nil {
		w.patience = min(2*limit, timing.StoreWork)
	}
	return moved, err
}

func (w *Watcher) refresh(ctx context.Context) (moved bool, err error) {
	if err := w.locate(ctx); err != nil {
		return false, err
	}
	top, err := ledger.Top(ctx, w.Store)
	if err != nil {
		return false, err
	}
	// After a time of not looking, the store may be a backup whose log has come to the same number.
	if moved = w.entry == nil || top != w.entry.Number || w.stillSince.IsZero() && w.joined != nil; moved || w.entry == w.outline { // a claim needs the roster
		entry, err := ledger.ReadEntry(ctx, w.Store, top)
		if errors.Is(err, ledger.ErrDamaged) {
			return false, fmt.Errorf("%w: run `kedge recover` to go on from the entry before", err)
		} else if err != nil {
			return false, err
		}
		if err := w.checkFollows(entry); err != nil {
			return false, err
		}
		if w.Admitted != nil {
			if err := w.Admitted(ctx); err != nil {
				return false, err
			}
		}
		w.entry = entry
	}
	read := ledger.SeeLease
	if w.Hello != nil && w.entry.Allocation == w.Hello.Allocation { // its claim waits for the nodes that have the job's work
		read = ledger.ReadLease
	}
	lease, err := read(ctx, w.Store, w.entry)
	if err != nil {
		return false, err
	}
	return w.takeLease(lease) || moved, nil
}

func (w *Watcher) locate(ctx context.Context) (err error) {
	if w.location == "" {
		w.location, err = w.Store.Location(ctx)
	}
	return err
}

// checkFollows fails unless entry is of the log that the agent has been following.
func (w *Watcher) checkFollows(entry *pb.Ledger) error {
	// A log that `kedge recover` has rebuilt counts its entries anew, under a later epoch.
	if entry.Number < w.entry.GetNumber() && entry.Epoch <= w.entry.Epoch {
		return fmt.Errorf("the store log went back from entry %d to %d: if the store was replaced, restart the agents", w.entry.Number, entry.Number)
	}
	if len(w.Identity) > 0 && len(entry.Identity) > 0 && !bytes.Equal(w.Identity, entry.Identity) {
		return errcode.New(errcode.Denied, "%w by another job: %s is now another job's store; put this job's back, or give its new place, and start the agents again",
			ErrNotOurs, w.location)
	}
	// An agent that starts on a backup claims a later epoch too, by its clock.
	if w.joined != nil && !catalog.Descends(entry, w.joined) {
		return fmt.Errorf("the store log lacks entry %d of epoch %d, which this agent was in: if the store was moved, put it back; if it was replaced, restart the agents", w.joined.Number, w.joined.Epoch)
	}
	return nil
}

func (w *Watcher) takeLease(lease *pb.Lease) (moved bool) {
	moved, w.lease = !proto.Equal(lease, w.lease), lease
	return moved
}
