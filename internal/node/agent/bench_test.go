package agent

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/snapshot"
)

var (
	benchNodes = flag.Int("nodes", 2, "nodes in a benchmark, an even number")
	benchMiB   = flag.Int("mib", 256, "state of each node in a benchmark")
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSave is the data path alone, for profiles: pairs of nodes, with no
// leader and no drain. It times from the call until the copies would commit,
// and counts the CPU, the rank's copy included, until all are synced.
func BenchmarkSave(b *testing.B) {
	for name, change := range map[string]func(*Config){
		"diskless": diskless,
		"disk":     func(*Config) {},
		"tight":    func(c *Config) { c.Memory = int64(*benchMiB) << 20 * 5 / 4 },
	} {
		b.Run(name, func(b *testing.B) {
			s, data := newSite(b), state(1, *benchMiB<<20)
			var nodes []*node
			var ranks []snapshot.Rank
			for i := range *benchNodes {
				nodes = append(nodes, s.start(fmt.Sprint(i), func(c *Config) { c.Memory, c.Keep = 5*int64(len(data)), 1 }, change))
				ranks = append(ranks, nodes[i].open(b, "run", uint32(i), uint32(*benchNodes)))
			}
			var seq uint64
			round := func() (saved time.Duration) {
				seq++
				start, ids := time.Now(), make([]uint64, len(nodes))
				var all sync.WaitGroup
				for i, n := range nodes {
					all.Go(func() {
						n.Obey(&pb.Orders{Partners: peers(nodes[i^1])})
						ids[i] = saveOnce(b, n, nodes[i^1], ranks[i], seq, data)
					})
				}
				all.Wait()
				saved = time.Since(start)
				for i, n := range nodes {
					n.until(b, "syncs", func(r *pb.Report) bool {
						return holds(ids[i], n.held.Disk != nil)(r) && holds(ids[i^1], n.held.Disk != nil)(r)
					})
					n.Obey(&pb.Orders{Runs: outcome("run", &pb.Outcome{Seq: seq, Step: int64(10 * seq), Id: seq}), Drop: ids})
				}
				time.Sleep(100 * time.Millisecond)
				return saved
			}
			round()
			var times []time.Duration
			cpu := cpuTime()
			for b.Loop() {
				times = append(times, round())
			}
			slices.Sort(times)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(times[len(times)/2].Seconds()*1e3, "ms-to-saved")
			b.ReportMetric((cpuTime()-cpu).Seconds()/float64(b.N**benchNodes**benchMiB)*1024, "cpu-s/GiB")
		})
	}
}

func saveOnce(b *testing.B, owner, partner *node, k snapshot.Rank, seq uint64, data []byte) uint64 {
	r := request(seq, len(data))
	r.Required = true
	c, err := k.Begin(b.Context(), r)
	require.NoError(b, err)
	for i := range uint32(bundle.Chunks(r.Bytes)) {
		copy(bundle.Slice(c.Buffer().Bytes(), i), bundle.Slice(data, i))
		c.Ready(int(i))
	}
	c.Complete(0, 0)
	c.Release()
	id := owner.sealed(b, seq).Id
	partner.until(b, "a copy", holds(id, false))
	owner.until(b, "a sync", func(r *pb.Report) bool {
		return holds(id, owner.held.Disk != nil)(r) || holds(id, true)(partner.Report())
	})
	return id
}

// BenchmarkRestore times the staging of one shard from each tier but the store.
// A reader of the disk or a peer is a new process, with no buffers.
func BenchmarkRestore(b *testing.B) {
	s, data := newSite(b), state(1, *benchMiB<<20)
	roomy := func(c *Config) { c.Memory = 4 * int64(len(data)) }
	owner, partner := s.start("owner", roomy), s.start("partner", roomy)
	source := &pb.Source{Bundle: saveAndEnd(b, data, owner, partner), Holders: peers(partner)}
	for _, tier := range []string{"memory", "disk", "peer"} {
		b.Run(tier, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				if tier != "memory" {
					owner.stop()
					owner = s.start(map[string]string{"disk": "owner", "peer": "spare"}[tier], roomy)
				}
				owner.Lock()
				r := owner.sources.NewReader(&restore.Known{}, &restore.Tally{}, func() *pb.Source { return source })
				owner.Unlock()
				r.Workers = restore.PrefetchShards
				b.StartTimer()
				shard, err := r.Shard(b.Context(), 0)
				require.NoError(b, err)
				require.NoError(b, r.Prefetch(b.Context(), shard, restore.Prefetching{}))
			}
		})
	}
}
