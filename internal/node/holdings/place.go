package holdings

import (
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// Leave ends a piece of work that Enter started.
func (in *Intake) Leave() { in.busy.Done() }

// ID is the bundle's.
func (in *Intake) ID() uint64 { return in.id }

// Written returns the bytes that the disk has taken.
func (in *Intake) Written() int64 { return in.written.Load() }

// GivenUp reports whether the copy is of no more use.
func (in *Intake) GivenUp() bool { return in.ctx.Err() != nil }

// Admit reserves room for a shard that the caller fills, and returns its buffer, which the intake
// pins. If buffer is not nil, the shard is there already.
func (in *Intake) Admit(buffer *tier.Buffer, rank uint32, bytes int64) (*tier.Buffer, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	p, err := in.admitInto(buffer, rank, bytes)
	if err != nil {
		return nil, err
	}
	return p.buffer, nil
}

// Accept takes a verified chunk that lies in an admitted buffer, unless it has it. The caller has entered.
func (in *Intake) Accept(c transfer.Chunk, data []byte) {
	in.mu.Lock()
	_, have := in.parts[c.Ref.Rank].hashes[c.Ref.Chunk]
	in.mu.Unlock()
	if !have {
		in.accept(c, data, func() {})
	}
}

// SealOwn lists a bundle that is whole in memory, and returns its root. The caller holds the board's lock.
func (in *Intake) SealOwn(x *bundle.Index) (root []byte, err error) {
	_, err = in.seal(x)
	return in.root, err
}

// DiskState reports whether the disk has synced the copy, or else why it never will, if that is known.
func (in *Intake) DiskState() (synced bool, failure error) {
	select {
	case <-in.settled:
		return in.syncErr == nil, in.syncErr
	default:
	}
	if in.file == nil {
		return false, errDiskless
	}
	return false, in.noteDisk(nil)
}
