package tier

import (
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/bundle"
)

// BenchmarkFirstCopy has many workers fill a copy for which no pages are stocked.
func BenchmarkFirstCopy(b *testing.B) {
	const workers, each, length = 32, 64, 1_050_000
	const bytes = workers * each * length
	data := bundle.Seal(make([]byte, length))
	var before, after unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &before)
	for b.Loop() {
		p := NewPool(4*bytes, func() {})
		k := p.Keep(false)
		if err := k.Promise(bytes, 2*bytes); err != nil {
			b.Fatal(err)
		}
		var all sync.WaitGroup
		for rank := range uint32(workers) {
			all.Go(func() {
				for chunk := range uint32(each) {
					if err := k.Add(b.Context(), bundle.Ref{Rank: rank, Chunk: chunk}, data); err != nil {
						b.Error(err)
					}
				}
			})
		}
		all.Wait()
		k.Abort()
		p.Close()
	}
	_ = unix.Getrusage(unix.RUSAGE_SELF, &after)
	busy := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	b.ReportMetric(busy.Seconds()*1e9/bytes/float64(b.N), "cpu-s/GB")
	b.ReportMetric(float64(after.Minflt-before.Minflt)*hugePage/bytes/float64(b.N), "faults/page")
}

func TestPopulateSparesTheNeighbours(t *testing.T) {
	data, unmap, err := mapAligned(-1, 3*hugePage)
	if err != nil {
		t.Fatal(err)
	}
	defer unmap()
	for _, c := range []struct{ from, to, pages int }{
		{5, 5, 0}, {5, 6, 1}, {hugePage, 2 * hugePage, 1}, {hugePage - 1, hugePage + 1, 2}, {hugePage - 1, 2*hugePage + 1, 3},
	} {
		for i := range data {
			data[i] = 1
		}
		new(faults).populate(data[c.from:c.to])
		written := map[int]bool{}
		for i, value := range data {
			if value == 1 {
				continue
			}
			if written[i/hugePage] = true; i < c.from || i >= c.to {
				t.Errorf("%+v: byte %d was written", c, i)
			}
		}
		if len(written) != c.pages {
			t.Errorf("%+v: %d pages were written", c, len(written))
		}
	}
}
