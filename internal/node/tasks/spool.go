package tasks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
)

const (
	blockBytes = bundle.ChunkBytes
	// windowBlocks is the size of a spool that holds only what is about to be sent.
	windowBlocks = 3
	spoolWrites  = 4
)

// errSpool means that the node's disk did not give back what was written to it.
var errSpool = errors.New("the disk did not keep a compressed bundle")

// spool carries the bytes of a file for the store from one writer to one reader, in hashed blocks.
// It is a file on the node's disk, or memory. The writer waits if that memory is less than the file.
type spool struct {
	ctx    context.Context
	file   *tier.Spool
	ring   *sched.Ring // if there is a file
	memory []byte      // if there is none
	free   func()

	filling []byte // the writer's block
	release func() // of that block's room in the ring
	covered int64  // the bundle's bytes that have been written, before compression
	writes  sched.Lane
	writing sync.WaitGroup

	mu      sync.Mutex
	blocks  []*block
	taken   int   // blocks that the reader is done with
	err     error // io.EOF once all blocks are there
	changed sched.Signal
}

type block struct {
	bytes   int
	hash    bundle.Hash
	covered int64
	stored  bool
}

func (s *spool) place(n int) []byte {
	return s.memory[n%(len(s.memory)/blockBytes)*blockBytes:][:blockBytes]
}

// Write implements io.Writer.
func (s *spool) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		if s.filling == nil {
			if err := s.nextBlock(); err != nil {
				return len(b) - len(rest), err
			}
		}
		n := min(len(rest), blockBytes-len(s.filling))
		if s.filling, rest = append(s.filling, rest[:n]...), rest[n:]; len(s.filling) == blockBytes {
			s.flush()
		}
	}
	return len(b), nil
}

func (s *spool) nextBlock() (err error) {
	if s.file != nil {
		s.filling, s.release, err = s.ring.Take(s.ctx, 0)
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.changed.Await(s.ctx, &s.mu, func() bool { return len(s.blocks)-s.taken < len(s.memory)/blockBytes }); err != nil {
		return err
	}
	s.filling = s.place(len(s.blocks))[:0]
	return nil
}

func (s *spool) flush() {
	data, release := s.filling, s.release
	s.filling = nil
	b := &block{bytes: len(data), hash: bundle.Sum(data), covered: s.covered, stored: s.file == nil}
	var offset int64
	s.update(func() {
		offset = int64(len(s.blocks)) * blockBytes
		s.blocks = append(s.blocks, b)
	})
	if s.file == nil {
		return
	}
	s.writing.Add(1)
	s.writes.Add(func() {
		defer s.writing.Done()
		defer release()
		err := s.file.Write(data, offset)
		s.update(func() {
			if b.stored = err == nil; err != nil {
				s.err = cmp.Or(s.err, fmt.Errorf("%w: %w", errSpool, err))
			}
		})
	})
}

func (s *spool) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.changed.Fire()
}

// end is the writer's last call. Its failure, if it has one, goes to the reader.
func (s *spool) end(failure error) {
	if s.filling != nil {
		s.flush()
	}
	s.writing.Wait()
	s.update(func() { s.err = cmp.Or(s.err, failure, io.EOF) })
}

// next returns the verified block n, after which the earlier ones are gone. A file's is read into scratch,
// which is aligned and has room for a whole block.
func (s *spool) next(ctx context.Context, n int, scratch []byte) (data []byte, covered int64, err error) {
	s.update(func() { s.taken = n })
	var b *block
	s.mu.Lock()
	err = s.changed.Await(ctx, &s.mu, func() bool {
		if n < len(s.blocks) && s.blocks[n].stored {
			b = s.blocks[n]
		}
		return b != nil || s.err != nil
	})
	if b == nil || s.err != io.EOF { //nolint:errorlint // it is never wrapped
		err = cmp.Or(err, s.err)
	}
	s.mu.Unlock()
	if err != nil {
		return nil, 0, err
	}
	if s.file == nil {
		data = s.place(n)[:b.bytes]
	} else {
		data = scratch[:b.bytes]
		err = s.file.Read(data, int64(n)*blockBytes)
	}
	if err == nil && bundle.Sum(data) != b.hash {
		err = errors.New("a block has changed")
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", errSpool, err)
	}
	return data, b.covered, nil
}
