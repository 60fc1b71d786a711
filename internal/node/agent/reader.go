package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/transfer"
)

// tally counts bytes by the tier that they came from.
type tally struct{ memory, disk, peer, store atomic.Int64 }

func (t *tally) report() *pb.TierBytes {
	return &pb.TierBytes{Memory: t.memory.Load(), Disk: t.disk.Load(), Peer: t.peer.Load(), Store: t.store.Load()}
}

// knownBundle is what the readers of one bundle need to fetch only once.
type knownBundle struct {
	mu      sync.Mutex
	index   *bundle.Index
	layout  *bundle.Layout // of the store's copy
	loading bool           // a reader is fetching one of them
	loaded  signal
}

// reader gets a bundle's verified chunks, each from the fastest tier that has
// it. Restores and tasks all read through one. Its methods are called one at a time.
type reader struct {
	a       *Agent
	bundle  *pb.Bundle
	latest  func() *pb.Source // called with a.mu held
	known   *knownBundle
	index   *bundle.Index
	tiers   *tally
	workers int // for each tier and holder
	// background is set if no rank waits for the chunks.
	background bool
	mending    bool // the leader knows that the copy here is damaged

	moved      atomic.Bool // since the last try began
	wantsStore bool
	blamed     sync.Map // the copies whose damage was reported
}

// newReader is called with a.mu held.
func (a *Agent) newReader(known *knownBundle, tiers *tally, latest func() *pb.Source) *reader {
	return &reader{a: a, bundle: latest().Bundle, latest: latest, known: known, tiers: tiers, workers: taskWorkers}
}

func (r *reader) close() { r.wantStore(false) }

func (r *reader) blame(node string, cause error) {
	if _, again := r.blamed.LoadOrStore(node, true); !again && (!r.mending || node != r.a.config.Name) {
		r.a.reportDamage(r.bundle.Id, node, cause)
	}
}

// lostError means that every source answered, and none had a good copy.
type lostError struct {
	bundle uint64
	error
}

func (e *lostError) Unwrap() error { return e.error }

// try is one look at every source. The answers are those of sources that failed, by name.
type try struct {
	source  *pb.Source
	mu      sync.Mutex
	answers map[string]error
}

func answered(err error) bool {
	return errors.Is(err, bundle.ErrCorrupt) || errors.Is(err, transfer.ErrMissing)
}

// note keeps a source's failure. No answer outweighs a bad one.
func (t *try) note(source string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.answers[source]; old == nil || answered(old) {
		t.answers[source] = err
	}
}

// summary reports whether some source answered and every source did.
func (t *try) summary() (final bool, why string) {
	final = len(t.answers) > 0
	var parts []string
	for source, err := range t.answers {
		final = final && answered(err)
		parts = append(parts, fmt.Sprintf("%s: %v", source, err))
	}
	if len(parts) == 0 {
		return false, "no node that holds it is up, and it is not in the store"
	}
	slices.Sort(parts)
	return final, strings.Join(parts, "; ")
}

// persist repeats look, with the newest sources, until it is done. It gives up
// when every source has twice answered that it has no good copy, or when
// nothing has moved for the restore wait.
func (r *reader) persist(ctx context.Context, look func(*try) (done bool, err error)) error {
	a := r.a
	var stuck time.Duration // not counting the waits for a turn at the store
	for finals := 0; ; {
		began := time.Now()
		a.mu.Lock()
		t := &try{source: r.latest(), answers: map[string]error{}}
		a.mu.Unlock()
		if done, err := look(t); done || err != nil {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if r.moved.Swap(false) {
			stuck, began = 0, time.Now()
		}
		queued := errors.Is(t.answers[theStore], errNotGranted)
		switch final, why := t.summary(); {
		case queued:
		case final:
			// The second look is for holders and files that were changing during the first.
			if finals++; finals == 2 {
				return &lostError{r.bundle.Id, fault.New(fault.Lost, "no copy of bundle %s verifies (%s)", bundleName(r.bundle.Id), why)}
			}
		case stuck+time.Since(began) > a.config.RestoreWait:
			return fault.New(fault.Unreachable, "node %s has not been able to read bundle %s for %v (%s): bring those back, and try again",
				a.config.Name, bundleName(r.bundle.Id), a.config.RestoreWait, why)
		default:
			finals, stuck = 0, stuck+time.Since(began)+retryDelay
			r.wantStore(false)
		}
		a.mu.Lock()
		err := a.awaitFor(ctx, retryDelay, func() bool { return queued && a.orders.StoreGranted })
		a.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

// alone runs load unless have is true, while no other reader of the bundle is loading.
func (k *knownBundle) alone(ctx context.Context, have func() bool, load func()) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.loaded.await(ctx, &k.mu, func() bool { return have() || !k.loading }); err != nil || have() {
		return err
	}
	k.loading = true
	k.mu.Unlock()
	load()
	k.mu.Lock()
	k.loading = false
	k.loaded.fire()
	return nil
}

// checkRoot fails unless x is the index that the commit record names.
func (r *reader) checkRoot(x *bundle.Index) error {
	if !bytes.Equal(x.Root(), r.bundle.Root) {
		return fmt.Errorf("%w: its index is not the one that was committed", bundle.ErrCorrupt)
	}
	return nil
}

// readIndex sets r.index.
func (r *reader) readIndex(ctx context.Context) error {
	k := r.known
	have := func() bool {
		r.index = k.index
		return r.index != nil
	}
	return r.persist(ctx, func(t *try) (bool, error) {
		err := k.alone(ctx, have, func() {
			r.index = r.findIndex(ctx, t)
			k.mu.Lock()
			defer k.mu.Unlock()
			k.index = r.index
		})
		return r.index != nil, err
	})
}

func (r *reader) findIndex(ctx context.Context, t *try) *bundle.Index {
	a := r.a
	if h := a.held(r.bundle.Id); h != nil {
		err := r.checkRoot(h.index)
		if err == nil {
			return h.index
		}
		r.blame(a.config.Name, err)
		t.note("node "+a.config.Name, err)
	}
	// All holders are asked at once, so that a frozen one costs nothing.
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := r.holders(t)
	found := make(chan *bundle.Index, len(holders))
	for _, peer := range holders {
		go func() {
			x, err := a.peers.Index(asking, peer.DataAddress, r.bundle.Id)
			if err == nil {
				err = r.checkRoot(x)
			}
			if err != nil {
				if x = nil; errors.Is(err, bundle.ErrCorrupt) {
					r.blame(peer.Name, err)
				}
				t.note("node "+peer.Name, err)
			}
			found <- x
		}()
	}
	for range holders {
		if x := <-found; x != nil {
			return x
		}
	}
	if layout := r.loadLayout(ctx, t); layout != nil {
		return layout.Index
	}
	return nil
}

// holders returns the other nodes that hold the bundle.
func (r *reader) holders(t *try) (peers []*pb.Peer) {
	for _, p := range t.source.Holders {
		if p.Name != r.a.config.Name {
			peers = append(peers, p)
		}
	}
	return peers
}

func (r *reader) shard(ctx context.Context, rank uint32) (*bundle.Shard, error) {
	if err := r.readIndex(ctx); err != nil {
		return nil, err
	}
	if s := r.index.Shard(rank); s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("bundle %s has no shard of rank %d", bundleName(r.bundle.Id), rank)
}
