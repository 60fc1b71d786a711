package restore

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

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/transfer"
)

// Tally counts bytes by the tier that they came from.
type Tally struct {
	memory, disk, peer, store atomic.Int64
	// Streamed is what the store has sent, which shows progress within a chunk.
	Streamed atomic.Int64

	seenTotal, seenStreamed int64 // when Arriving last found another chunk
}

// Arriving returns how much the store has sent since the last whole chunk, so that a slow read is not taken for one that has stalled.
// Tries that fail add no more than one chunk. The caller holds the board's lock.
func (t *Tally) Arriving() int64 {
	total, streamed := t.Total(), t.Streamed.Load()
	if total != t.seenTotal {
		t.seenTotal, t.seenStreamed = total, streamed
	}
	return min(streamed-t.seenStreamed, bundle.ChunkBytes)
}

func (t *Tally) Report() *pb.TierBytes {
	return &pb.TierBytes{Memory: t.memory.Load(), Disk: t.disk.Load(), Peer: t.peer.Load(), Store: t.store.Load()}
}

// Known is what the readers of one bundle need to fetch only once.
type Known struct {
	mu      sync.Mutex
	index   *bundle.Index
	layout  *bundle.Layout // of the store's copy
	loading bool           // a reader is fetching one of them
	loaded  sched.Signal

	silentCachers sync.Map // by name
}

// Reader gets a bundle's verified chunks, each from the fastest tier that has
// it. Restores and tasks all read through one. Its methods are called one at a time.
type Reader struct {
	src     *Sources
	Bundle  *pb.Bundle
	latest  func() *pb.Source // called with the board's lock held
	known   *Known
	Index   *bundle.Index
	tiers   *Tally
	Workers int // for each tier and holder
	// Background is set if no rank waits for the chunks.
	Background bool
	// Grace may let a slow holder keep its last chunks for longer than usual.
	Grace   time.Duration
	Mending bool // the leader knows that the copy here is damaged

	moved       atomic.Bool // since the last try began
	storeFailed bool        // in the last try
	blamed      sync.Map    // the copies whose damage was reported
}

// NewReader is called with the board's lock held.
func (src *Sources) NewReader(known *Known, tiers *Tally, latest func() *pb.Source) *Reader {
	return &Reader{src: src, Bundle: latest().Bundle, latest: latest, known: known, tiers: tiers, Workers: usualWorkers}
}

func (r *Reader) Close() { r.wantStore(false) }

func (r *Reader) blame(node string, cause error) {
	if _, again := r.blamed.LoadOrStore(node, true); !again && (!r.Mending || node != r.src.Name) {
		r.src.held.ReportDamage(r.Bundle.Id, node, cause)
	}
}

// LostError means that every source answered, and none had a good copy.
type LostError struct {
	Bundle uint64
	error
}

func (e *LostError) Unwrap() error { return e.error }

// UnreachedError means that nothing came for the restore wait.
type UnreachedError struct {
	Bundle uint64
	error
}

func (e *UnreachedError) Unwrap() error { return e.error }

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
func (r *Reader) persist(ctx context.Context, look func(*try) (done bool, err error)) error {
	src := r.src
	var stuck time.Duration // not counting the waits for a turn at the store
	for finals := 0; ; {
		began := time.Now()
		src.Lock()
		t := &try{source: r.latest(), answers: map[string]error{}}
		patience := src.Patience
		if src.Orders.Lossy && !r.Background { // its holders may be alive behind that
			patience *= timing.AliveWaits
		}
		src.Unlock()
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
				return &LostError{r.Bundle.Id, errcode.New(errcode.Lost, "no copy of bundle %s verifies (%s)", holdings.Name(r.Bundle.Id), why)}
			}
		case stuck+time.Since(began) > patience:
			return &UnreachedError{r.Bundle.Id, errcode.New(errcode.Unreachable, "node %s has not been able to read bundle %s for %v (%s): bring those back, and try again",
				src.Name, holdings.Name(r.Bundle.Id), patience, why)}
		default:
			finals, stuck = 0, stuck+time.Since(began)+retryDelay
			r.wantStore(false)
		}
		src.Lock()
		err := src.AwaitFor(ctx, retryDelay, func() bool { return queued && src.Orders.StoreGranted })
		src.Unlock()
		if err != nil {
			return err
		}
	}
}

// alone runs load unless have is true, while no other reader of the bundle is loading.
func (k *Known) alone(ctx context.Context, have func() bool, load func()) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.loaded.Await(ctx, &k.mu, func() bool { return have() || !k.loading }); err != nil || have() {
		return err
	}
	k.loading = true
	k.mu.Unlock()
	load()
	k.mu.Lock()
	k.loading = false
	k.loaded.Fire()
	return nil
}

func (k *Known) forgetLayout() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.layout = nil
}

// checkRoot fails unless x is the index that the commit record names.
func (r *Reader) checkRoot(x *bundle.Index) error {
	if !bytes.Equal(x.Root(), r.Bundle.Root) {
		return fmt.Errorf("%w: its index is not the one that was committed", bundle.ErrCorrupt)
	}
	return nil
}

// ReadIndex sets r.Index.
func (r *Reader) ReadIndex(ctx context.Context) error {
	k := r.known
	have := func() bool {
		r.Index = k.index
		return r.Index != nil
	}
	return r.persist(ctx, func(t *try) (bool, error) {
		err := k.alone(ctx, have, func() {
			r.Index = r.findIndex(ctx, t)
			k.mu.Lock()
			defer k.mu.Unlock()
			k.index = r.Index
		})
		return r.Index != nil, err
	})
}

func (r *Reader) findIndex(ctx context.Context, t *try) *bundle.Index {
	src := r.src
	if h := src.held.Get(r.Bundle.Id); h != nil {
		err := r.checkRoot(h.Index)
		if err == nil {
			return h.Index
		}
		r.blame(src.Name, err)
		t.note("node "+src.Name, err)
	}
	if c := r.ownCache(); c != nil {
		return c.Index
	}
	// All holders are asked at once, so that a frozen one costs nothing.
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := r.holders(t)
	found := make(chan *bundle.Index, len(holders))
	for _, peer := range holders {
		go func() {
			x, err := src.Peers.Index(asking, peer.DataAddress, r.Bundle.Id)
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
	if x := r.cachedIndex(ctx, t); x != nil {
		return x
	} else if layout := r.loadLayout(ctx, t); layout != nil {
		return layout.Index
	}
	return nil
}

// holders returns the other nodes that hold the bundle.
func (r *Reader) holders(t *try) (peers []*pb.Peer) {
	for _, p := range t.source.Holders {
		if p.Name != r.src.Name {
			peers = append(peers, p)
		}
	}
	return peers
}

func (r *Reader) Shard(ctx context.Context, rank uint32) (*bundle.Shard, error) {
	if err := r.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if s := r.Index.Shard(rank); s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("bundle %s has no shard of rank %d", holdings.Name(r.Bundle.Id), rank)
}

// Total returns the bytes from all tiers.
func (t *Tally) Total() int64 {
	return t.memory.Load() + t.disk.Load() + t.peer.Load() + t.store.Load()
}

// theBuffers is a place that no node is named for.
const theBuffers = ""

// turns returns those of a place. Background readers have their own, since they keep a turn while they wait for this node's disk.
func (r *Reader) turns(place string) holdings.Turns {
	type key struct {
		place      string
		background bool
	}
	turns, _ := r.src.places.LoadOrStore(key{place, r.Background}, holdings.NewTurns(r.src.Sched))
	return turns.(holdings.Turns)
}
