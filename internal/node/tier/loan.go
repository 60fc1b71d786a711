package tier

import (
	"slices"

	"halyard.example/kedge/internal/format/bundle"
)

// Loan is the room that compression has freed in the ranks' buffers: the rest of each chunk's place. A partner's copy lies
// there until the save has pushed out an older checkpoint. No page leaves the buffers, so the next snapshot costs no more.
// A loan pins its buffers, and its user locks it. A nil one has no room.
type Loan struct {
	buffers []*Buffer
	free    [][]byte
	bytes   int64
}

// Add lends what is left of a buffer in which these chunks lie, each at the start of its place.
func (l *Loan) Add(b *Buffer, chunks []bundle.Sealed) {
	l.buffers = append(l.buffers, b.Retain())
	for i, chunk := range chunks {
		start := i * bundle.ChunkBytes
		if rest := b.data[start+len(chunk.Bytes()) : min(len(b.data), start+bundle.ChunkBytes)]; len(rest) >= Block {
			l.free, l.bytes = append(l.free, rest), l.bytes+int64(len(rest))
		}
	}
}

// Bytes returns the room that is left.
func (l *Loan) Bytes() int64 {
	if l == nil {
		return 0
	}
	return l.bytes
}

// take returns room for as many of the bytes as it has, and how many that leaves.
func (l *Loan) take(bytes int64) (pieces [][]byte, rest int64) {
	for bytes > 0 && l.Bytes() > 0 {
		n := min(bytes, int64(len(l.free[0])))
		pieces, bytes, l.bytes = append(pieces, l.free[0][:n:n]), bytes-n, l.bytes-n
		if l.free[0] = l.free[0][n:]; len(l.free[0]) == 0 {
			l.free = l.free[1:]
		}
	}
	return pieces, bytes
}

// End gives up the room that is left, and the pins.
func (l *Loan) End() {
	if l != nil {
		for _, b := range l.buffers {
			b.Release()
		}
		*l = Loan{}
	}
}

// Borrow is Promise for a whole copy. What idle pages cannot take of it comes from l, as far as that goes.
func (k *Kept) Borrow(l *Loan, packed, state int64) error {
	p := k.pool
	k.mu.Lock()
	defer k.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := max(0, p.ledger.of(forIdle)-p.ledger.of(forPromise))
	borrowed := min(l.Bytes(), max(0, packed-idle))
	if err := k.promiseMore(packed-borrowed, state); err != nil || borrowed == 0 {
		return err
	}
	k.lent, _ = l.take(borrowed)
	k.loan = &Loan{free: slices.Clone(k.lent), bytes: borrowed}
	for _, b := range l.buffers {
		k.loan.buffers = append(k.loan.buffers, p.pin(b.slab))
	}
	return nil
}

// TakeBack lends again what a copy that no longer borrows had of l, unless l has ended.
func (l *Loan) TakeBack(k *Kept) {
	for _, piece := range k.lent {
		if l.buffers != nil {
			l.free, l.bytes = append(l.free, piece), l.bytes+int64(len(piece))
		}
	}
}

// Borrows reports whether the copy keeps the ranks from their buffers.
func (k *Kept) Borrows() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.loan != nil
}

// Repayment moves what a finished copy has in borrowed memory to its own.
type Repayment struct {
	kept *Kept
	refs []bundle.Ref
}

// Repay makes sure of the room for that, or fails with ErrFull.
func (k *Kept) Repay() (*Repayment, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.owed > 0 {
		if err := k.Promise(k.owed, 0); err != nil {
			return nil, err
		}
	}
	r := &Repayment{kept: k}
	for ref, c := range k.chunks {
		if c.borrowed > 0 {
			r.refs = append(r.refs, ref)
		}
	}
	return r, nil
}

func (c keptChunk) owed() (bytes int64) {
	for _, piece := range c.pieces[:c.borrowed] {
		bytes += int64(len(piece))
	}
	return bytes
}

// Chunks returns how many there are to move.
func (r *Repayment) Chunks() int { return len(r.refs) }

// Move moves one of them. Several calls may run at once, and beside readers.
func (r *Repayment) Move(i int) error {
	k := r.kept
	k.gathering.RLock()
	defer k.gathering.RUnlock()
	c, done := k.use(r.refs[i])
	defer done()
	k.mu.Lock()
	own, err := k.place(c.owed())
	k.mu.Unlock()
	if err == nil {
		k.faults.populate(own...)
		copyPieces(own, c.pieces[:c.borrowed])
		k.list(r.refs[i], keptChunk{form: c.form, pieces: append(own, c.pieces[c.borrowed:]...)})
	}
	return err
}

// End gives the loan back if every chunk has moved.
func (r *Repayment) End() {
	k := r.kept
	k.Finish()
	k.mu.Lock()
	owes := k.owed > 0
	k.mu.Unlock()
	if !owes {
		k.endLoan()
	}
}

func (k *Kept) endLoan() {
	k.gathering.Lock()
	defer k.gathering.Unlock()
	k.mu.Lock()
	loan := k.loan
	k.loan = nil
	k.mu.Unlock()
	loan.End()
}
