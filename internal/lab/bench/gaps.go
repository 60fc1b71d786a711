package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/node/affinity"
)

const (
	ringBytes    = 8 << 20 // of a core; 130,000 switches
	kernelThread = 0x00200000
)

// turn is a thread's arrival on a core.
type turn struct {
	at       time.Duration
	pid, tid int
}

// trace is the kernel's account of who ran on the ranks' cores.
type trace struct {
	// stop returns the turns on each core. It may be called again.
	stop func() [][]turn
}

// traceSwitches needs root. For any other user there are no turns, and nobody is named for a gap.
func traceSwitches(ctx context.Context, cores affinity.Cores) (*trace, error) {
	turns := make([][]turn, len(cores))
	var rings [][]byte
	unmap := func() {
		for _, ring := range rings {
			_ = unix.Munmap(ring)
		}
	}
	if os.Geteuid() != 0 {
		cores = nil
	}
	for _, core := range cores {
		ring, err := openRing(core)
		if err != nil {
			unmap()
			return nil, fmt.Errorf("trace the switches on core %d: %w", core, err)
		}
		rings = append(rings, ring)
	}
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	reading.Go(func() {
		defer unmap()
		for more := true; more; {
			more = rpc.Sleep(ctx, time.Second)
			for i, ring := range rings {
				turns[i] = readRing(ring, turns[i])
			}
		}
	})
	return &trace{func() [][]turn { cancel(); reading.Wait(); return turns }}, nil
}

func openRing(core int) ([]byte, error) {
	fd, err := unix.PerfEventOpen(&unix.PerfEventAttr{
		Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_DUMMY, Size: uint32(unsafe.Sizeof(unix.PerfEventAttr{})),
		Bits:        unix.PerfBitContextSwitch | unix.PerfBitSampleIDAll | unix.PerfBitUseClockID,
		Sample_type: unix.PERF_SAMPLE_TID | unix.PERF_SAMPLE_TIME, Clockid: unix.CLOCK_MONOTONIC,
	}, -1, core, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	return unix.Mmap(fd, 0, os.Getpagesize()+ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// readRing empties a ring. A switch is four words: a header, the other thread, this thread and the time.
func readRing(ring []byte, turns []turn) []turn {
	control := (*unix.PerfEventMmapPage)(unsafe.Pointer(&ring[0]))
	at, head, order := control.Data_tail, atomic.LoadUint64(&control.Data_head), binary.NativeEndian
	word := func(i uint64) []byte { return ring[control.Data_offset+(at+8*i)%ringBytes:] }
	for ; at < head; at += uint64(order.Uint16(word(0)[6:])) {
		if order.Uint32(word(0)) == unix.PERF_RECORD_SWITCH_CPU_WIDE && order.Uint16(word(0)[4:])&unix.PERF_RECORD_MISC_SWITCH_OUT == 0 {
			turns = append(turns, turn{time.Duration(order.Uint64(word(3))), int(order.Uint32(word(2))), int(order.Uint32(word(2)[4:]))})
		}
	}
	atomic.StoreUint64(&control.Data_tail, at)
	return turns
}

// collect puts the ranks' steps and gaps in the record, on the first machine's clock.
func (r *ranks) collect(turns [][]turn, convert func(time.Duration) time.Duration) error {
	if len(r.slots) == 0 {
		return nil
	}
	ends, err := readTimes(filepath.Join(r.dir, "steps0"))
	for i, end := range ends {
		ends[i] = convert(end)
	}
	if r.record.Step = r.Step; r.manyHosts() {
		r.record.Machines = []Times{ends}
	} else {
		r.record.StepEnds = ends
	}
	if err != nil || r.MemoryBound {
		return err
	}
	takers := map[int]Taker{}
	for _, pid := range r.agents() {
		takers[pid] = Library
	}
	for i := range r.slots {
		takers[int(r.slots[i].pid.Load())] = Library
	}
	whose := func(pid int) Taker {
		if _, known := takers[pid]; !known {
			takers[pid] = r.identify(pid)
		}
		return takers[pid]
	}
	for i := range r.slots {
		times, err := readTimes(filepath.Join(r.dir, fmt.Sprint("gaps", i)))
		if err != nil {
			return err
		}
		others := slices.DeleteFunc(turns[i], func(t turn) bool { return int64(t.tid) == r.slots[i].pid.Load() })
		var gaps Gaps
		for _, g := range shareOut(times, others, whose) {
			if g.To-g.From >= r.ShortestGap || g.Taker == Library {
				gaps = append(gaps, Gap{Span{convert(g.From), convert(g.To)}, g.Taker})
			}
		}
		r.record.Ranks = append(r.record.Ranks, gaps)
	}
	return nil
}

func (r *ranks) identify(pid int) Taker {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Stranger
	}
	switch stat, _ := process.Stat(); {
	case stat.Flags&kernelThread != 0:
		return Kernel
	case r.NetworkProcess != "" && stat.Comm == r.NetworkProcess:
		return Network
	}
	return Stranger
}

// shareOut divides each gap, a pair of times, among the threads that ran in it. The first is also charged for its waking,
// and the last for the rank's return.
func shareOut(times []time.Duration, turns []turn, whose func(pid int) Taker) (gaps Gaps) {
	for pair := range slices.Chunk(times, 2) {
		g := Gap{Span{pair[0], pair[1]}, Unseen}
		for ; len(turns) > 0 && turns[0].at < g.To; turns = turns[1:] {
			if turns[0].at < g.From {
				continue
			}
			taker := whose(turns[0].pid)
			if g.Taker != Unseen && g.Taker != taker {
				gaps = append(gaps, Gap{Span{g.From, turns[0].at}, g.Taker})
				g.From = turns[0].at
			}
			g.Taker = taker
		}
		gaps = append(gaps, g)
	}
	return gaps
}

func readTimes(path string) ([]time.Duration, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	times := make([]time.Duration, len(raw)/8)
	_, err = binary.Decode(raw, binary.NativeEndian, times)
	return times, err
}
