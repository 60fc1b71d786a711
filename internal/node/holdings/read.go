package holdings

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// Read is the way to get a chunk from one place. What it returns is valid until release, and may still have to be verified.
type Read func(ctx context.Context, x *bundle.Index, ref bundle.Ref) (p bundle.Packed, release func(), err error)

// IntoRoom makes a Read of a function that needs a chunk's room.
func (set *Set) IntoRoom(read func(room []byte) (bundle.Packed, error)) (bundle.Packed, func(), error) {
	room, release, err := set.Pool.Rooms.Take()
	if err != nil {
		return bundle.Packed{}, nil, err
	}
	p, err := read(room)
	if err != nil {
		release()
	}
	return p, release, err
}

// ReadBuffer returns a Read of the buffers of this node's ranks. Place gives where the caller wants a chunk, if it is not nil.
// A raw chunk that lies there is not copied.
func (set *Set) ReadBuffer(place func(bundle.Ref) []byte) Read {
	return func(_ context.Context, x *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
		if !set.Pool.Knows(KeyOf(x, ref.Rank)) {
			return bundle.Packed{}, nil, tier.ErrAbsent
		}
		var wanted []byte
		if place != nil {
			wanted = place(ref)
		}
		return set.IntoRoom(func(room []byte) (bundle.Packed, error) {
			chunk, err := set.Pool.Read(x, ref, room, wanted)
			p := chunk.Packed()
			switch {
			case err == nil:
				return p, nil
			case set.Get(x.ID) == nil:
				return p, tier.ErrAbsent
			}
			return p, fmt.Errorf("in memory: %w", err)
		})
	}
}

// ReadHeld is a Read of the holding's own memory, or its file. A disk that hangs keeps the read, but not the caller.
func (set *Set) ReadHeld(ctx context.Context, x *bundle.Index, ref bundle.Ref) (p bundle.Packed, release func(), err error) {
	for {
		h := set.Get(x.ID)
		switch {
		case h == nil || h.Own != nil:
			return p, nil, tier.ErrAbsent
		case h.File != nil:
			p, release, err = set.readFile(ctx, h.File, ref)
		default:
			p, release, err = h.Kept.Read(ref)
		}
		// A copy that was dropped or mended meanwhile may have given other bytes, and is not damaged.
		if ctx.Err() != nil || set.Get(x.ID) == h {
			return p, release, err
		} else if err == nil {
			release()
		}
	}
}

func (set *Set) readFile(ctx context.Context, file *tier.Stored, ref bundle.Ref) (bundle.Packed, func(), error) {
	if err := set.reading.Acquire(ctx, 1); err != nil {
		return bundle.Packed{}, nil, context.Cause(ctx)
	}
	type result struct {
		p       bundle.Packed
		release func()
		err     error
	}
	results := make(chan result)
	go func() {
		defer set.reading.Release(1)
		var r result
		r.p, r.release, r.err = set.IntoRoom(func(room []byte) (bundle.Packed, error) { return file.Read(ref, room) })
		if r.err == nil {
			set.delivered.Add(int64(file.Index.Len(ref)))
		}
		select {
		case results <- r:
		case <-ctx.Done():
			if r.err == nil {
				r.release()
			}
		}
	}()
	select {
	case r := <-results:
		return r.p, r.release, DiskError(r.err)
	case <-ctx.Done():
		return bundle.Packed{}, nil, context.Cause(ctx)
	}
}

// CheckIndex reads a file's index again. A disk that hangs keeps the read, but not the caller.
func (set *Set) CheckIndex(ctx context.Context, file *tier.Stored) error {
	if set.reading.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	result := make(chan error, 1)
	go func() {
		defer set.reading.Release(1)
		result <- file.CheckIndex()
	}()
	select {
	case err := <-result:
		return DiskError(err)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Seal is bundle.Index.Seal, with room for its trial.
func (set *Set) Seal(x *bundle.Index, ref bundle.Ref, p bundle.Packed) (bundle.Sealed, error) {
	if p.Proven() {
		return x.Seal(ref, p, nil)
	}
	trial, release, err := set.Pool.Rooms.Take()
	if err != nil {
		return bundle.Sealed{}, err
	}
	defer release()
	return x.Seal(ref, p, trial)
}

// WithPacked calls use with the chunk in the form in which it is kept. Whatever has been read from a buffer that a restore
// has unpacked is raw, and would take twice the room and time in a copy or in the store.
func (set *Set) WithPacked(chunk bundle.Sealed, use func(bundle.Sealed) error) error {
	if chunk.Form().Codec != codec.Raw {
		return use(chunk)
	}
	room, release, err := set.Pool.Rooms.Take()
	if err != nil {
		return err
	}
	defer release()
	packed, _ := bundle.Pack(chunk.Bytes(), room, nil) // after a fault it stays raw
	if packed.Hash() != chunk.Hash() {
		return errors.New("a chunk changed after it was verified; check this node's memory")
	}
	return use(packed)
}

// DiskError counts a file that is gone or unreadable as corrupt, since asking again will not help.
func DiskError(err error) error {
	switch fault := vfs.Classify(err); {
	case err == nil:
		return nil
	case fault == vfs.Missing, fault == vfs.Damaged:
		return fmt.Errorf("on disk: %w: %w", bundle.ErrCorrupt, err)
	}
	return fmt.Errorf("on disk: %w", err)
}

// Index implements transfer.Holder.
func (set *Set) Index(id uint64) (*bundle.Index, error) {
	if h := set.Get(id); h != nil {
		return h.Index, nil
	} else if c := set.Cache.Find(id); c != nil {
		return c.Index, nil
	}
	return nil, transfer.ErrMissing
}

// Read implements transfer.Holder.
func (set *Set) Read(ctx context.Context, id uint64, ref bundle.Ref, raw bool) (p bundle.Sealed, release func(), err error) {
	x, err := set.Index(id)
	if err != nil || !x.Has(ref) {
		return p, nil, transfer.ErrMissing
	}
	// The peer gives up by then, and a disk that hangs must not keep the turn.
	ctx, cancel := set.WhileDiskDelivers(ctx, 0, servePatience, ErrSlowDisk)
	defer cancel()
	if c := set.Cache.only(x); c != nil {
		if p, release, err = set.sealed(ctx, c.Read, x, ref, raw); err != nil {
			return p, nil, transfer.ErrMissing // whatever is wrong with a cache is no damage
		}
		return p, release, nil
	}
	failure := transfer.ErrMissing
	for _, read := range []Read{set.ReadBuffer(nil), set.ReadHeld} {
		if p, release, err = set.sealed(ctx, read, x, ref, raw); err == nil {
			return p, release, nil
		}
		if errors.Is(err, bundle.ErrCorrupt) {
			set.ReportDamage(id, set.Name, err)
		}
		if !errors.Is(err, tier.ErrAbsent) {
			failure = err
		}
	}
	return p, nil, failure
}

const servePatience = 10 * time.Second

// ErrSlowDisk ends a read of a disk that gives too little.
var ErrSlowDisk = errors.New("its disk does not answer")

// sealed reads a chunk, and unpacks it if it must be raw.
func (set *Set) sealed(ctx context.Context, read Read, x *bundle.Index, ref bundle.Ref, raw bool) (chunk bundle.Sealed, release func(), err error) {
	_, release, err = set.serving.Limit(func(ctx context.Context, x *bundle.Index, ref bundle.Ref) (p bundle.Packed, release func(), err error) {
		err = set.Sched.Do(x.Len(ref), func() (err error) {
			if p, release, err = read(ctx, x, ref); err != nil {
				return err
			}
			if !raw || p.Codec == codec.Raw {
				if chunk, err = set.Seal(x, ref, p); err != nil {
					release()
				}
				return err
			}
			defer release()
			_, release, err = set.IntoRoom(func(room []byte) (_ bundle.Packed, err error) {
				chunk, err = x.Unpack(ref, p, room[:x.Len(ref)])
				return chunk.Packed(), err
			})
			return err
		})
		return chunk.Packed(), release, err
	})(ctx, x, ref)
	return chunk, release, err
}
