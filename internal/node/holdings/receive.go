package holdings

import (
	"context"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/transfer"
)

// Receive implements transfer.Holder.
func (set *Set) Receive(id uint64) transfer.Receiver { return set.NewIntake(id, Guest) }

// Put implements transfer.Receiver.
func (in *Intake) Put(ctx context.Context, c transfer.Chunk, read func([]byte) error) (err error) {
	in.set.Sched.AwaitPauses(ctx)
	if !in.Enter() {
		return ErrGivenUp
	}
	defer in.busy.Done()
	p, err := in.claim(ctx, c)
	if p == nil {
		return err
	}
	defer in.putEnded.Fire()
	defer func() {
		if err != nil {
			in.mu.Lock()
			defer in.mu.Unlock()
			delete(p.begun, c.Ref.Chunk)
		}
	}()
	var data []byte
	done := func() {}
	if p.buffer != nil {
		data = p.buffer.Chunk(p.bytes, c.Ref.Chunk)
	} else {
		_, length := bundle.Extent(p.bytes, c.Ref.Chunk)
		if data, done, err = in.set.Ring.Take(ctx, length); err != nil {
			return err
		}
	}
	err = in.set.Sched.Stream(len(data), func(moveOn func()) error {
		for record := range slices.Chunk(data, mtls.RecordBytes) {
			moveOn()
			if err := read(record); err != nil {
				return err
			}
		}
		if bundle.Sum(data) != c.Hash {
			return fmt.Errorf("%w: %v arrived with the wrong hash", bundle.ErrCorrupt, c.Ref)
		}
		return nil
	})
	if err != nil {
		done()
		return err
	}
	in.accept(c, data, done)
	return nil
}

// claim makes the caller a chunk's only writer, once any earlier try has ended. It
// returns neither part nor error for a chunk that is here already.
func (in *Intake) claim(ctx context.Context, c transfer.Chunk) (*part, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	p, err := in.admit(c.Ref.Rank, c.ShardBytes)
	if err != nil {
		return nil, err
	}
	var hash bundle.Hash
	var have bool
	err = in.putEnded.Await(ctx, &in.mu, func() bool {
		hash, have = p.hashes[c.Ref.Chunk]
		return have || !p.begun[c.Ref.Chunk]
	})
	switch {
	case err != nil:
		return nil, err
	case p.bytes != c.ShardBytes:
		return nil, fmt.Errorf("rank %d has changed its size", c.Ref.Rank)
	case have && hash == c.Hash:
		return nil, nil
	case have:
		return nil, fmt.Errorf("%v was sent twice, with different hashes", c.Ref)
	case p.buffer == nil && in.diskErr != nil:
		return nil, in.diskErr
	}
	p.begun[c.Ref.Chunk] = true
	return p, nil
}

// Seal implements transfer.Receiver.
func (in *Intake) Seal(ctx context.Context, x *bundle.Index) error {
	in.set.Lock()
	listed, err := in.seal(x)
	in.set.Unlock()
	if listed || err != nil {
		return err
	}
	return in.Synced(ctx)
}

// Synced implements transfer.Receiver.
func (in *Intake) Synced(ctx context.Context) error {
	select {
	case <-in.settled:
		return in.syncErr
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close implements transfer.Receiver.
func (in *Intake) Close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.index == nil {
		in.abort()
	}
}

func ChunkOf(x *bundle.Index, ref bundle.Ref) transfer.Chunk {
	return transfer.Chunk{Ref: ref, ShardBytes: x.Shard(ref.Rank).Bytes, Hash: x.Hash(ref)}
}
