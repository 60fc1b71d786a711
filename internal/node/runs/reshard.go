package runs

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/atlas"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// bundlesAtOnce is how many bundles a node takes cells from at a time, and cellWorkers is shared among them.
	bundlesAtOnce, cellWorkers = 4, 8
	// roundWorkers bounds the workers of all gatherings together. A visit that reads an index counts for cellWorkers.
	roundWorkers = bundlesAtOnce * cellWorkers
	// reportedHashes bounds a report. It is two for each array of a checkpoint that can be resharded.
	reportedHashes = 2 * atlas.MaxArrays
)

// resharding is the part of a round that gives ranks other blocks than they saved.
type resharding struct {
	waiting  []*wish             // for the other ranks
	blocks   []*atlas.Block      // that the leader has been asked about
	needs    map[atlas.Need]bool // of those
	sent     *pb.Wish
	life     context.Context // of the gatherings, or nil before the first
	cancel   context.CancelFunc
	workers  *semaphore.Weighted // of roundWorkers
	revisits *restore.Revisits   // nil until a rank wishes again, as one that loads by value does for each field
}

// wish is the blocks that one rank wants.
type wish struct {
	rank     *rank
	recovery *recovery
	blocks   []*atlas.Block
	buffer   *tier.Buffer // the gathering's own pin
	bytes    int64
	memory   []byte
	targets  []*atlas.Target
}

// otherSize returns the number of ranks that saved the round's checkpoint, if that is not the run's, or else 0.
func (rd *round) otherSize() uint32 {
	if size := rd.choice.GetRoute().GetSize(); size != rd.run.size {
		return size
	}
	return 0
}

func outlines(arrays []*pb.Array) (regions []snapshot.Region) {
	for _, a := range arrays {
		regions = append(regions, atlas.Outline(a))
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
	w, err := k.newWish(ctx, regions, bytes)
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
	k.host.Unlock()
	defer k.host.Lock()
	filled := make([]snapshot.Filled, len(w.blocks))
	for i, b := range w.blocks {
		filled[i].Patches, filled[i].Uncovered = b.Filled(w.targets[i])
	}
	return filled, nil
}

func (k *rank) newWish(ctx context.Context, regions []snapshot.Region, bytes int64) (*wish, error) {
	w := &wish{rank: k, recovery: k.restore, bytes: bytes}
	for _, r := range regions {
		b, err := atlas.Parse(r)
		if b == nil {
			return nil, errcode.New(errcode.Invalid, "region %q of rank %d is no block (%v); give its global shape and offset", r.Name, k.id, err)
		}
		w.blocks, w.targets = append(w.blocks, b), append(w.targets, b.Target(&w.memory))
	}
	buffer, err := k.host.sources.TakeBuffer(ctx, k.id, bytes, k.restore.round.noRoomFor(k.id))
	if err != nil {
		return nil, err
	}
	w.buffer, w.recovery.buffer, w.memory = buffer, buffer.Pin(), buffer.Bytes()
	return w, nil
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
	var err error
	if r.addNeeds(rd.choice.GetRoute().GetAtlas(), wishes) || r.sent == nil {
		// A random start keeps the answer to an earlier agent's wish from passing for this one's.
		r.sent = &pb.Wish{Serial: cmp.Or(r.sent.GetSerial(), rand.Uint32N(1<<31)) + 1}
		r.sent.Atlas, err = atlas.Wish(r.blocks)
		host.Notify()
	}
	if r.workers == nil {
		r.workers = semaphore.NewWeighted(roundWorkers)
	}
	if r.life == nil {
		r.life, r.cancel = context.WithCancel(host.Life)
	}
	ctx, serial, revisits := r.life, r.sent.Serial, r.revisits
	r.waiting = nil
	go func() {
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

// addNeeds reports whether the wishes may need bundles that no earlier one did.
func (r *resharding) addNeeds(saved *pb.Atlas, wishes []*wish) bool {
	before := len(r.blocks)
	if r.needs == nil {
		r.needs = map[atlas.Need]bool{}
	}
	for _, w := range wishes {
		for _, b := range w.blocks {
			need, known := atlas.NeedOf(saved, b)
			if !known || !r.needs[need] {
				r.blocks = append(r.blocks, b)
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

// gather fills the wishes' buffers, once the leader has answered.
func (rd *round) gather(ctx context.Context, serial uint32, wishes []*wish, revisits *restore.Revisits) error {
	host := rd.run.host
	host.Lock()
	err := host.Await(ctx, func() bool {
		answered := rd.choice.GetRoute().GetSerial()
		return serial <= answered && answered <= rd.resharding.sent.Serial
	})
	route := rd.choice.GetRoute()
	host.Unlock()
	if err != nil {
		return err
	}
	var targets []*atlas.Target
	for _, w := range wishes {
		for _, b := range w.blocks {
			if err := atlas.Accepts(route.Atlas, b); err != nil {
				return err
			}
		}
		// A page that is written before its allocation stays a small one.
		if err := w.buffer.Allocated(ctx); err != nil {
			return errcode.New(errcode.NoRoom, "node %s cannot restore rank %d: %w; give the job more memory, or more nodes", host.Name, w.rank.id, err)
		}
		targets = append(targets, w.targets...)
	}
	plan := atlas.NewPlan(route.Atlas, targets)
	if plan.HasHalos() {
		// Not all indexes can be kept, since a node may take cells from thousands of bundles.
		err := rd.eachSource(ctx, route, revisits, func(ctx context.Context, r *restore.Reader) error {
			index, err := revisits.ReadIndex(ctx, r, plan)
			if err != nil {
				return err
			}
			return plan.Survey(index)
		})
		if err != nil {
			return err
		}
		plan.Settle()
	}
	err = rd.eachSource(ctx, route, revisits, func(ctx context.Context, r *restore.Reader) error {
		index, err := revisits.ReadIndex(ctx, r, plan)
		if err != nil {
			return err
		}
		reads, err := plan.Reads(index)
		if err != nil {
			return err
		} else if revisits != nil && wishes[0].bytes < bundle.ChunkBytes {
			return revisits.ReadCells(ctx, r, reads)
		}
		return r.ReadCells(ctx, reads)
	})
	if err != nil {
		return err
	}
	return plan.Complete()
}

// eachSource visits a route's bundles, a few at a time.
func (rd *round) eachSource(ctx context.Context, route *pb.Route, revisits *restore.Revisits, visit func(context.Context, *restore.Reader) error) error {
	turns := make(chan struct{}, bundlesAtOnce)
	workers := cellWorkers / max(1, min(bundlesAtOnce, len(route.Sources)))
	group, ctx := errgroup.WithContext(ctx)
	for _, source := range route.Sources {
		group.Go(func() error {
			reader, err := rd.awaitSource(ctx, source)
			if err != nil {
				return err
			}
			turns <- struct{}{}
			defer func() { <-turns }()
			defer reader.Close()
			weight := int64(cellWorkers)
			if revisits.HasIndex(reader) {
				weight = int64(workers)
			}
			if err := rd.resharding.workers.Acquire(ctx, weight); err != nil {
				return err
			}
			defer rd.resharding.workers.Release(weight)
			defer rd.run.host.Sched.Restoring.Hold()()
			reader.Workers = workers
			return visit(ctx, reader)
		})
	}
	return group.Wait()
}

// awaitSource returns a reader of a bundle, once no node is fetching that from the store for all.
func (rd *round) awaitSource(ctx context.Context, source *pb.Source) (*restore.Reader, error) {
	host, id := rd.run.host, source.Bundle.Id
	host.Lock()
	defer host.Unlock()
	if err := host.Await(ctx, func() bool { return !slices.Contains(rd.choice.GetRoute().GetFetching(), id) }); err != nil {
		return nil, err
	}
	return host.sources.NewReader(host.sources.Known(source.Bundle), &rd.tiers, func() *pb.Source {
		for _, newer := range rd.choice.GetRoute().GetSources() {
			if newer.Bundle.Id == id {
				source = newer
			}
		}
		return source
	}), nil
}
