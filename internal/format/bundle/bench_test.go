package bundle

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/codec"
)

func hugeMemory(b *testing.B, bytes int) []byte {
	memory, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(b, err)
	b.Cleanup(func() { _ = unix.Munmap(memory) })
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	return memory
}

func threadTime() int64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return t.Nano()
}

// BenchmarkBurst gives the processor time of each step, in picoseconds a byte, on chunks that come from memory. Each of -cpu
// threads has a shard of its own. The data is noise, and the *.f64be files in $KEDGE_BENCH_DATA.
func BenchmarkBurst(b *testing.B) {
	samples := map[string][]byte{"noise": make([]byte, 2*ChunkBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(samples["noise"])
	files, _ := filepath.Glob(filepath.Join(os.Getenv("KEDGE_BENCH_DATA"), "*.f64be"))
	for _, file := range files {
		data, err := os.ReadFile(file)
		require.NoError(b, err)
		for word := range slices.Chunk(data, 8) {
			slices.Reverse(word)
		}
		if len(data) >= ChunkBytes { // or a chunk would hold copies
			samples[filepath.Base(file)] = data
		}
	}
	for name, sample := range samples {
		b.Run(name, func(b *testing.B) { timeBurst(b, sample) })
	}
}

// worker is what one thread of a burst has.
type worker struct {
	shard, room []byte
	index       Index
	sealed      [benchChunks]Sealed
}

const benchChunks = 96

func timeBurst(b *testing.B, sample []byte) {
	workers, took := make([]worker, runtime.GOMAXPROCS(0)), map[string]int64{}
	for i := range workers {
		w := &workers[i]
		w.shard, w.room = hugeMemory(b, benchChunks*ChunkBytes), hugeMemory(b, ChunkBytes)
		w.index.Shards = []Shard{{Bytes: int64(len(w.shard)), Hashes: make([]Hash, benchChunks)}}
	}
	step := func(work func(w *worker, i uint32, chunk []byte) error) int64 {
		var all errgroup.Group
		var ns atomic.Int64
		for n := range workers {
			all.Go(func() (err error) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				start := threadTime()
				for i := uint32(0); i < benchChunks && err == nil; i++ {
					err = work(&workers[n], i, Slice(workers[n].shard, i))
				}
				ns.Add(threadTime() - start)
				return err
			})
		}
		require.NoError(b, all.Wait())
		return ns.Load()
	}
	fill := func(w *worker, i uint32, chunk []byte) error {
		clear(w.room)
		copy(chunk[copy(chunk, sample[int(i)*ChunkBytes%len(sample):]):], sample)
		return nil
	}
	for range b.N {
		step(fill)
		took["hash"] += step(func(w *worker, i uint32, chunk []byte) error {
			w.index.Shards[0].Hashes[i] = Sum(chunk)
			return nil
		})
		took["pack"] += step(func(w *worker, i uint32, chunk []byte) (err error) {
			if w.sealed[i], err = Pack(chunk, w.room, nil); w.sealed[i].form.Codec != codec.Raw {
				w.sealed[i] = w.sealed[i].CopyTo(chunk)
			}
			return err
		})
		took["unpack"] += step(func(w *worker, i uint32, chunk []byte) error {
			_, err := w.index.Unpack(Ref{Chunk: i}, Packed{Form: w.sealed[i].form, Data: w.room[:copy(w.room, w.sealed[i].data)]}, chunk)
			return err
		})
	}
	for name, ns := range took {
		b.ReportMetric(1000*float64(ns)/float64(b.N*len(workers)*benchChunks*ChunkBytes), name+"-ps/B")
	}
}
