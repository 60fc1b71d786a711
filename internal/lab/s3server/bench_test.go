package s3server

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/store/storetest"
)

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkStore moves 512 MiB, or what the rate allows in 3 s, and gives the processor time of both ends.
// A rate of 0 is no limit, and -1 is a plain directory.
func BenchmarkStore(b *testing.B) {
	data := noise(512 << 20)
	for _, c := range []struct{ rate, clients int }{{-1, 1}, {-1, 8}, {0, 1}, {0, 8}, {5e6, 4}, {400e6, 1}, {400e6, 32}, {400e6, 256}} {
		s := storetest.Open(b, b.TempDir())
		if c.rate >= 0 {
			s = serve(b, Config{Dir: b.TempDir(), Rate: int64(c.rate), OpCost: DefaultOpCost, Knee: DefaultKnee}).open(b)
		}
		data := data
		if c.rate > 0 {
			data = data[:min(len(data), 3*c.rate)]
		}
		part := data[:len(data)/c.clients]
		measure := func(name string, step func(key string) error) {
			b.Run(fmt.Sprintf("%s/rate=%d/clients=%d", name, c.rate, c.clients), func(b *testing.B) {
				b.SetBytes(int64(len(data)))
				before := processorTime()
				for b.Loop() {
					var group errgroup.Group
					for i := range c.clients {
						group.Go(func() error { return step(fmt.Sprint(i)) })
					}
					require.NoError(b, group.Wait())
				}
				b.ReportMetric((processorTime()-before).Seconds()*1000*(1<<30)/float64(b.N*len(data)), "cpu-ms/GiB")
			})
		}
		measure("put", func(key string) error { return s.Put(b.Context(), key, struct{ io.Reader }{bytes.NewReader(part)}) })
		measure("read", func(key string) error {
			r, err := s.Read(b.Context(), key, 0, int64(len(part)))
			if err != nil {
				return err
			}
			_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, r, make([]byte, 1<<20))
			return errors.Join(err, r.Close())
		})
	}
}
