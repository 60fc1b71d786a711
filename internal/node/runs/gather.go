package runs

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/restore"
)

const (
	// blocksAtOnce bounds a plan, which takes about 5 KB for each block with a halo.
	blocksAtOnce = 16 << 10
	// bundlesAtOnce is how many bundles a node takes cells from at a time, and cellWorkers is shared among them.
	bundlesAtOnce, cellWorkers = 4, 8
	// roundWorkers bounds the workers of all gatherings together. A visit that reads an index counts for cellWorkers.
	roundWorkers = bundlesAtOnce * cellWorkers
)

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
	var all []wishedBlock
	for _, w := range wishes {
		for i := range w.blocks {
			if err := arrays.Accepts(route.Atlas, blockOf(&w.blocks[i])); err != nil {
				return err
			}
			all = append(all, wishedBlock{w, i})
		}
		// A page that is written before its allocation stays a small one.
		if err := w.buffer.Allocated(ctx); err != nil {
			return errcode.New(errcode.NoRoom, "node %s cannot restore rank %d: %w; give the job more memory, or more nodes", host.Name, w.rank.id, err)
		}
	}
	small := revisits != nil && wishes[0].bytes < bundle.ChunkBytes
	for atOnce := blocksAtOnce; len(all) > 0; {
		if revisits == nil && len(all) > atOnce {
			revisits = &restore.Revisits{Blocks: len(all)}
		}
		batch := all[:min(atOnce, len(all))]
		blocks, targets := make([]*arrays.Block, len(batch)), make([]*arrays.Target, len(batch))
		for i, b := range batch {
			memory := b.wish.buffer.Bytes()
			blocks[i] = blockOf(&b.wish.blocks[b.index])
			targets[i] = blocks[i].Target(&memory)
		}
		plan := arrays.NewPlan(route.Atlas, targets)
		plan.Bounded = len(batch) > 1
		if err := rd.fill(ctx, route, plan, revisits, small); errors.Is(err, arrays.ErrTooLarge) {
			atOnce = len(batch) / 2
			continue
		} else if err != nil {
			return err
		}
		all = all[len(batch):]
		for i, b := range batch {
			filled := &b.wish.filled[b.index]
			filled.Patches, filled.Uncovered = blocks[i].Filled(targets[i])
		}
	}
	return nil
}

type wishedBlock struct {
	wish  *wish
	index int
}

// fill carries a plan out.
func (rd *round) fill(ctx context.Context, route *pb.Route, plan *arrays.Plan, revisits *restore.Revisits, small bool) error {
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
	err := rd.eachSource(ctx, route, revisits, func(ctx context.Context, r *restore.Reader) error {
		index, err := revisits.ReadIndex(ctx, r, plan)
		if err != nil {
			return err
		}
		reads, err := plan.Reads(index)
		if err != nil {
			return err
		} else if small {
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
