package snapshot

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
)

const benchBytes = 256 * mib

// timings holds milliseconds by name, and reports their medians.
type timings map[string][]float64

func (t timings) add(name string, d time.Duration) { t[name] = append(t[name], d.Seconds()*1000) }

func (t timings) addMicroseconds(b *testing.B, text string, names ...string) {
	for i, field := range strings.Fields(text) {
		n, err := strconv.Atoi(field)
		require.NoError(b, err)
		t.add(names[i], time.Duration(n)*time.Microsecond)
	}
}

func (t timings) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for name, values := range t {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], name+"-ms")
	}
}

func benchRank(h *fakeHost, regions int, env ...string) *puppet {
	p := newPuppet(h, env...).start()
	p.do("bind")
	p.do("open")
	for i := range regions {
		p.do("malloc", i, benchBytes/regions)
		p.do("fill", i, 0x3ff0) // doubles near 1
	}
	return p
}

// BenchmarkCheckpoint times the pause, and the pause plus the slowdown of the
// next step ("cost"), for one bound rank of 256 MiB in four fields. A step does `work`
// multiply-adds on each value. Use taskset to choose how many cores are free.
func BenchmarkCheckpoint(b *testing.B) {
	for _, pages := range []string{"huge", "small"} {
		for _, work := range []int{1, 16} {
			for _, mode := range []string{"copy", "deferred", "cow"} {
				if mode == "cow" && !canCow() {
					continue
				}
				b.Run(fmt.Sprintf("%s/work=%d/%s", pages, work, mode), func(b *testing.B) { benchCheckpoint(b, pages, work, mode) })
			}
		}
	}
}

func benchCheckpoint(b *testing.B, pages string, work int, mode string) {
	h := newQuickHost(b)
	setting, flags := mode, client.Flags(0)
	if mode == "deferred" {
		setting, flags = "auto", client.Deferred
	}
	p := benchRank(h, 4, "KEDGE_SNAPSHOT="+setting, map[string]string{"huge": "RANK_ON_HUGE_PAGES=1", "small": "KEDGE_HUGE_PAGES=0"}[pages])
	times := timings{}
	p.do("memcpy -", benchBytes)
	h.put(h.take(benchBytes)) // allocating is the host's cost, not the snapshot's
	times.addMicroseconds(b, p.do("cycle -", work, flags), "first-pause", "first-cost")
	for b.Loop() {
		p.do("wait - 60")
		times.addMicroseconds(b, p.do("memcpy -", benchBytes), "memcpy")
		times.addMicroseconds(b, p.do("cycle -", work, flags), "pause", "cost")
	}
	times.report(b)
}

func timed(do func()) time.Duration {
	start := time.Now()
	do()
	return time.Since(start)
}

func BenchmarkRestore(b *testing.B) {
	h := newQuickHost(b)
	p := benchRank(h, 4, "RANK_ON_HUGE_PAGES=1")
	p.do("checkpoint")
	p.do("wait - 60")
	times := timings{}
	for b.Loop() {
		times.addMicroseconds(b, p.do("memcpy -", benchBytes), "memcpy")
		times.add("restore", timed(func() { p.do("restore") }))
	}
	times.report(b)
}

// BenchmarkFiles compares the checkpoint call with the write to tmpfs before it.
func BenchmarkFiles(b *testing.B) {
	for _, shape := range [][2]int{{1, benchBytes}, {64, mib}, {1, mib}} {
		b.Run(fmt.Sprintf("%dx%dMiB", shape[0], shape[1]/mib), func(b *testing.B) {
			h := newQuickHost(b)
			c, data, times := open(b, h, client.Options{}), random(shape[1]), timings{}
			for b.Loop() {
				times.add("write", timed(func() {
					for i := range shape[0] {
						path, err := c.WritePath(strconv.Itoa(i))
						require.NoError(b, err)
						require.NoError(b, os.WriteFile(path, data, 0o600))
					}
				}))
				times.add("pause", timed(func() { require.NoError(b, c.Checkpoint(0, 0)) }))
				_, err := c.Wait(client.Saved, client.Forever)
				require.NoError(b, err)
			}
			times.report(b)
		})
	}
}

// BenchmarkManyRanks has 128 ranks, each of 500 regions of 16 KiB, call at once.
func BenchmarkManyRanks(b *testing.B) {
	h := newQuickHost(b)
	ranks, times := manyRanks(h, 128, 500, 16<<10), timings{}
	for b.Loop() {
		times.add("all", timed(func() { together(ranks, "checkpoint") }))
		together(ranks, "wait - 60")
	}
	times.report(b)
}

func manyRanks(h *fakeHost, size, regions, bytes int) []*puppet {
	ranks := make([]*puppet, size)
	for i := range ranks {
		ranks[i] = startRank(h, "KEDGE_RUN=many", fmt.Sprint("KEDGE_RANK=", i), fmt.Sprint("KEDGE_SIZE=", size))
		for region := range regions {
			ranks[i].tell("malloc", region, bytes)
			ranks[i].tell("fill", region, i*regions+region)
		}
		for range 2 * regions {
			code, text := ranks[i].answer()
			require.Zero(h.t, code, text)
		}
	}
	return ranks
}

func together(ranks []*puppet, command string) {
	for _, p := range ranks {
		p.tell(command)
	}
	for _, p := range ranks {
		code, text := p.answer()
		require.Zero(p.t, code, text)
	}
}
