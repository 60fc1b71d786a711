package restore

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/part"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
)

// TakeBuffer pins an empty buffer for a rank's blocks, waiting for room if it must. The caller holds the board's lock.
func (src *Sources) TakeBuffer(ctx context.Context, rank uint32, bytes int64, noRoom NoRoom) (*tier.Buffer, error) {
	key := tier.Key{Bundle: rand.Uint64(), Rank: rank}
	buffer, err := src.bufferFor(ctx, key, bytes)
	if src.mayFitLater(err, bytes) {
		buffer, err = src.awaitBuffer(ctx, key, bytes, noRoom)
	}
	if err == nil {
		buffer.Unlabel()
	}
	return buffer, err
}

// ReadCells copies what is wanted of the bundle, whose index has been read.
func (r *Reader) ReadCells(ctx context.Context, reads arrays.Reads) error {
	refs := reads.Refs()
	if r.src.held.Get(r.Bundle.Id) == nil {
		var here, elsewhere []bundle.Ref
		for _, ref := range refs {
			if r.src.held.Pool.Knows(holdings.KeyOf(r.Index, ref.Rank)) { // it was read ahead
				here = append(here, ref)
			} else {
				elsewhere = append(elsewhere, ref)
			}
		}
		refs = slices.Concat(here, r.readParts(ctx, reads, elsewhere))
	}
	return r.Read(ctx, &Order{Refs: refs, Deliver: func(ref bundle.Ref, chunk []byte) error {
		reads[ref].Take(chunk)
		return nil
	}})
}

// readParts has holders cut out the cells of chunks of which little is wanted: a halo one
// cell wide touches every chunk of its neighbour. It returns the chunks that are left. After
// any failure those are read whole, which finds out whose fault it is.
func (r *Reader) readParts(ctx context.Context, reads arrays.Reads, refs []bundle.Ref) (left []bundle.Ref) {
	r.src.Lock()
	holders := r.holders(&try{source: r.latest()})
	r.src.Unlock()
	// A holder reads the whole chunk for each part of it, which is dear on a disk.
	if slices.ContainsFunc(holders, (*pb.Peer).GetInMemory) {
		holders = slices.DeleteFunc(holders, func(p *pb.Peer) bool { return !p.InMemory })
	}
	q := &queue{todo: refs}
	var workers sync.WaitGroup
	for _, holder := range holders {
		for range min(r.Workers, len(refs)) {
			workers.Go(func() { r.askForParts(ctx, holder, reads, q) })
		}
	}
	workers.Wait()
	return slices.SortedFunc(slices.Values(append(q.left, q.todo...)), bundle.Ref.Compare)
}

func (r *Reader) askForParts(ctx context.Context, holder *pb.Peer, reads arrays.Reads, q *queue) {
	scratch, free, err := r.src.held.Pool.Rooms.Take()
	if err != nil {
		return
	}
	defer free()
	for err == nil {
		ref, ok := q.next()
		if !ok {
			return
		}
		c := reads[ref]
		question, bytes := part.Ask(c.Moves, c.Start, c.End)
		// Cutting costs the holder a copy and a hash, which is about an eighth of what sending does.
		if bytes > (c.End-c.Start)*7/8 || len(question) > part.MaxQuestionBytes {
			q.leave(ref)
			continue
		}
		err = r.src.Sched.Do(int(bytes), func() error {
			if err := r.src.Peers.ReadPart(ctx, holder.DataAddress, r.Bundle.Id, ref, question, scratch[:bytes]); err != nil {
				return err
			}
			return part.Paste(c.Moves, c.Start, c.End, scratch[:bytes], c.Memory)
		})
		if err != nil {
			q.leave(ref)
		} else {
			r.tiers.peer.Add(bytes)
		}
	}
}
