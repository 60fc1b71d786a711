package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/store"
)

// The floors are the least that the hardware takes for all ranks to move their
// shards at once. The baselines are what a program without Kedge does. Each name
// is also the request that measures it.
const (
	floorMemcpy     = "floor: memcpy"
	floorSocket     = "floor: socket"
	floorDiskWrite  = "floor: disk write"
	floorDiskRead   = "floor: disk read"
	floorStoreWrite = "floor: store write"
	floorStoreRead  = "floor: store read"
	baselineDisk    = "baseline: file per rank, local disk"
	baselineStore   = "baseline: file per rank, store"

	opMakeBuffer = "make buffer"
	opTidy       = "tidy"
)

const writeBytes = 16 << 20

// floors measures those that apply. Each read needs its write before it in names.
func (t *team) floors(names ...string) error {
	if _, err := t.ask(request{Op: opMakeBuffer}); err != nil {
		return err
	}
	for _, name := range names {
		repeats := min(3, t.Repeats)
		switch name {
		case floorStoreWrite, floorStoreRead:
			repeats = 1 // the throttle makes them slow, and steady
		case floorDiskWrite, floorDiskRead, baselineDisk:
			if t.Diskless {
				continue
			}
		}
		for range repeats {
			replies, err := t.ask(request{Op: name})
			if err != nil {
				return err
			}
			t.report.add(name, Seconds, replies.took())
		}
		if name == floorStoreWrite {
			// Nothing can write a file to the store faster than by just writing it.
			t.report.add(baselineStore, Seconds, t.report.Figure(name).Median)
		}
	}
	_, err := t.ask(request{Op: opTidy})
	return err
}

// floor is a rank's part of a floor.
func (r *rank) floor(ctx context.Context, req request, rep *reply) (err error) {
	pieces, total := r.shard.pieces()
	path, key := filepath.Join(req.Disk, fmt.Sprint("floor-", r.rank)), fmt.Sprint("floors/", r.rank)
	switch req.Op {
	case opMakeBuffer:
		if r.buffer, err = unix.Mmap(-1, 0, total, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			return err
		}
		_ = unix.Madvise(r.buffer, unix.MADV_HUGEPAGE) // only a hint
		fallthrough
	case floorMemcpy:
		rest := r.buffer
		for _, piece := range pieces {
			rest = rest[copy(rest, piece):]
		}
		return nil
	case floorSocket:
		return overLoopback(pieces, r.buffer)
	case floorDiskWrite, baselineDisk:
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		rep.Began = time.Now()
		if req.Op == baselineDisk {
			return writeFile(path, 0, pieces)
		}
		return writeFile(path, unix.O_DIRECT, slices.Collect(slices.Chunk(r.buffer[:wholePages(total)], writeBytes)))
	case floorDiskRead:
		return readDirect(path, r.buffer[:wholePages(total)])
	case floorStoreWrite:
		return withStore(func(s store.Store) error { return s.Put(ctx, key, bytes.NewReader(r.buffer)) })
	case floorStoreRead:
		return withStore(func(s store.Store) error {
			file, err := s.Read(ctx, key, 0, int64(total))
			if err != nil {
				return err
			}
			defer file.Close()
			_, err = io.ReadFull(file, r.buffer)
			return err
		})
	case opTidy:
		return errors.Join(unix.Munmap(r.buffer), os.RemoveAll(path), withStore(func(s store.Store) error { return s.Delete(ctx, key) }))
	}
	return errors.New("unknown request")
}

// wholePages rounds down, as direct I/O needs.
func wholePages(bytes int) int { return bytes &^ (os.Getpagesize() - 1) }

func withStore(use func(store.Store) error) error {
	shared, err := store.Open(os.Getenv("KEDGE_STORE"))
	if err != nil {
		return err
	}
	defer shared.Close()
	return use(shared)
}

// overLoopback sends pieces through one plain TCP connection.
func overLoopback(pieces net.Buffers, into []byte) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return err
	}
	defer receiver.Close()
	var both errgroup.Group
	both.Go(func() error { _, err := pieces.WriteTo(sender); return err })
	both.Go(func() error { _, err := io.ReadFull(receiver, into); return err })
	return both.Wait()
}

func writeFile(path string, flags int, pieces net.Buffers) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = pieces.WriteTo(file)
	return errors.Join(err, file.Sync(), file.Close())
}

func readDirect(path string, into []byte) error {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.ReadFull(file, into)
	return err
}
