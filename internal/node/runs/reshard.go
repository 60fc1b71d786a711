package runs

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

// reportedHashes bounds a report. It is two for each array of a checkpoint that can be resharded.
const reportedHashes = 2 * arrays.MaxArrays

// resharding is the part of a round that gives ranks other blocks than they saved.
type resharding struct {
	waiting  []*wish         // for the other ranks
	sent     *pb.Wish        // changes under both locks
	life     context.Context // of the gatherings, or nil before the first
	cancel   context.CancelFunc
	workers  *semaphore.Weighted // of roundWorkers
	revisits *restore.Revisits   // nil until a rank wishes again, as one that loads by value does for each field

	// A million blocks take seconds to parse, so this guards the rest, in place of the host's lock. It is taken first.
	asking sync.Mutex
	blocks []*snapshot.Region   // that the leader has been asked about
	needs  map[arrays.Need]bool // of those
}

// wish is the blocks that one rank wants.
type wish struct {
	rank     *rank
	recovery *recovery
	blocks   []snapshot.Region // they take several times the room once parsed
	buffer   *tier.Buffer      // the gathering's own pin
	bytes    int64
	filled   []snapshot.Filled // by block
}

// otherSize returns the number of ranks that saved the round's checkpoint, if that is not the run's, or else 0.
func (rd *round) otherSize() uint32 {
	if size := rd.choice.GetRoute().GetSize(); size != rd.run.size {
		return size
	}
	return 0
}

func outlines(saved []*pb.Array) (regions []snapshot.Region) {
	for _, a := range saved {
		regions = append(regions, arrays.Outline(a))
	}
	return regions
}

// Arrays implements snapshot.Resharder.
func (k *rank) Arrays() []snapshot.Region {
	k.host.Lock()
	defer k.host.Unlock()
	if k.restore == nil {
		return nil
	}
	return outlines(k.restore.arrays)
}

// Resharded implements snapshot.Resharder.
func (k *rank) Resharded() snapshot.Relayout {
	k.host.Lock()
	defer k.host.Unlock()
	return k.layout
}

// NoteArrays implements snapshot.Resharder.
func (k *rank) NoteArrays(hashes []uint64, loaded map[string]int64) {
	k.host.Lock()
	defer k.host.Unlock()
	if k.restore == nil {
		return
	}
	all := slices.Concat(k.restore.round.arrays, hashes)
	slices.Sort(all)
	all = slices.Compact(all)
	k.restore.round.arrays = all[:min(len(all), reportedHashes)]
	for array, cells := range k.restore.round.loaded {
		loaded[array] += cells
	}
	k.restore.round.loaded = loaded
}

// Reshard implements snapshot.Resharder.
func (k *rank) Reshard(ctx context.Context, regions []snapshot.Region, bytes int64) ([]snapshot.Filled, error) {
	invalid := k.checkBlocks(regions)
	k.host.Lock()
	defer k.host.Unlock()
	k.run.called(false)
	if k.restore == nil {
		return nil, errNoProbe
	}
	// The rank's own shard, which may be on its way, is of no use.
	rd, again := k.restore.round, k.restore.wished
	if again && rd.resharding.revisits == nil {
		rd.resharding.revisits = &restore.Revisits{}
	}
	k.restore.stop()
	rs := &recovery{round: rd, wished: true}
	k.restore = rs
	var w *wish
	err := invalid
	if err == nil {
		w, err = k.newWish(ctx, regions, bytes)
	}
	if err == nil {
		rd.resharding.waiting = append(rd.resharding.waiting, w)
		if again { // the other ranks may be waiting for this one
			rd.sendWishes()
		}
		rd.reviewWishes()
		defer time.AfterFunc(wishGrace, func() {
			k.host.Lock()
			defer k.host.Unlock()
			if slices.Contains(rd.resharding.waiting, w) {
				rd.sendWishes()
			}
		}).Stop()
		if err = k.awaitRound(ctx, func() bool { return rs.ended || rd.verdict() != nil }); err != nil {
			err = errcode.New(errcode.Timeout, "rank %d stopped waiting for its blocks", k.id)
		}
	}
	if err != nil {
		rd.fail(err)
		return nil, k.endRestore(ctx, err)
	} else if rs.err != nil || rd.verdict() != nil {
		return nil, k.endRestore(ctx, rs.err)
	}
	rs.shard = &bundle.Shard{Rank: k.id, Bytes: bytes}
	return w.filled, nil
}

func (k *rank) checkBlocks(regions []snapshot.Region) error {
	for _, r := range regions {
		if b, err := arrays.Parse(r); b == nil {
			return errcode.New(errcode.Invalid, "region %q of rank %d is no block (%v); give its global shape and offset", r.Name, k.id, err)
		}
	}
	return nil
}

func (k *rank) newWish(ctx context.Context, regions []snapshot.Region, bytes int64) (*wish, error) {
	w := &wish{rank: k, recovery: k.restore, blocks: regions, bytes: bytes, filled: make([]snapshot.Filled, len(regions))}
	buffer, err := k.host.sources.TakeBuffer(ctx, k.id, bytes, k.restore.round.noRoomFor(k.id))
	if err != nil {
		return nil, err
	}
	w.buffer, w.recovery.buffer = buffer, buffer.Retain()
	return w, nil
}

// blockOf parses a region that checkBlocks has checked.
func blockOf(r *snapshot.Region) *arrays.Block {
	b, _ := arrays.Parse(*r)
	return b
}

// reviewWishes sends the waiting wishes once every rank here has said what it wants.
func (rd *round) reviewWishes() {
	if len(rd.resharding.waiting) == 0 {
		return
	}
	for _, k := range rd.run.ranks {
		if rs := k.restore; k.connected && (rs == nil || rs.round != rd || rs.copied == nil && (!rs.wished || rs.buffer == nil && !rs.ended)) {
			return
		}
	}
	rd.sendWishes()
}

// sendWishes asks the leader which bundles have the waiting ranks' cells, and starts to gather them.
func (rd *round) sendWishes() {
	host, r := rd.run.host, &rd.resharding
	wishes := r.waiting
	if r.workers == nil {
		r.workers = semaphore.NewWeighted(roundWorkers)
	}
	if r.life == nil {
		r.life, r.cancel = context.WithCancel(host.Life)
	}
	ctx, saved, revisits := r.life, rd.choice.GetRoute().GetAtlas(), r.revisits
	r.waiting = nil
	go func() {
		serial, err := rd.ask(saved, wishes)
		if err == nil {
			err = rd.gather(ctx, serial, wishes, revisits)
		}
		host.Lock()
		defer host.Unlock()
		if err != nil && ctx.Err() == nil {
			rd.fail(err)
		}
		for _, w := range wishes {
			w.buffer.Release()
			w.recovery.ended, w.recovery.err = true, err
			w.rank.restoreNews.Fire()
		}
	}()
}

// ask returns the serial of the question to the leader that covers the wishes.
func (rd *round) ask(saved *pb.Atlas, wishes []*wish) (serial uint32, err error) {
	host, r := rd.run.host, &rd.resharding
	r.asking.Lock()
	defer r.asking.Unlock()
	if !r.addNeeds(saved, wishes) && r.sent != nil {
		return r.sent.Serial, nil
	}
	// A random start keeps the answer to an earlier agent's wish from passing for this one's.
	wish := &pb.Wish{Serial: cmp.Or(r.sent.GetSerial(), rand.Uint32N(1<<31)) + 1}
	wish.Atlas, err = arrays.Wish(func(yield func(*arrays.Block) bool) {
		for _, region := range r.blocks {
			if !yield(blockOf(region)) {
				return
			}
		}
	})
	host.Lock()
	defer host.Unlock()
	r.sent = wish
	host.Notify()
	return wish.Serial, err
}

// addNeeds reports whether the wishes may need bundles that no earlier one did.
func (r *resharding) addNeeds(saved *pb.Atlas, wishes []*wish) bool {
	before := len(r.blocks)
	if r.needs == nil {
		r.needs = map[arrays.Need]bool{}
	}
	for _, w := range wishes {
		for i := range w.blocks {
			need, known := arrays.NeedOf(saved, blockOf(&w.blocks[i]))
			if !known || !r.needs[need] {
				r.blocks = append(r.blocks, &w.blocks[i])
			}
			if known {
				r.needs[need] = true
			}
		}
	}
	return len(r.blocks) > before
}

// stop is called when the round has no ranks left.
func (r *resharding) stop() {
	if r.life != nil {
		r.cancel()
	}
	for _, w := range r.waiting {
		w.buffer.Release()
	}
	r.revisits.Close()
	r.waiting, r.revisits, r.life = nil, nil, nil
}
