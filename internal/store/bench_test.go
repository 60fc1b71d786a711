package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/standin"
)

// BenchmarkStore moves 512 MiB. A rate of 0 is no limit, and -1 is a plain directory.
func BenchmarkStore(b *testing.B) {
	data := noise(512 << 20)
	for _, c := range []struct{ rate, clients int }{{-1, 1}, {-1, 8}, {0, 1}, {0, 8}, {400e6, 1}, {400e6, 32}, {400e6, 256}} {
		var s store.Store = store.NewDirectory(b.TempDir())
		if c.rate >= 0 {
			address, _ := serve(b, standin.Config{Dir: b.TempDir(), Rate: int64(c.rate), OpCost: standin.DefaultOpCost, Knee: standin.DefaultKnee})
			s = dial(b, address)
		}
		part := data[:len(data)/c.clients]
		measure := func(name string, step func(key string) error) {
			b.Run(fmt.Sprintf("%s/rate=%d/clients=%d", name, c.rate, c.clients), func(b *testing.B) {
				b.SetBytes(int64(len(data)))
				for b.Loop() {
					var group errgroup.Group
					for i := range c.clients {
						group.Go(func() error { return step(fmt.Sprint(i)) })
					}
					require.NoError(b, group.Wait())
				}
			})
		}
		measure("put", func(key string) error { return s.Put(b.Context(), key, bytes.NewReader(part)) })
		measure("read", func(key string) error {
			r, err := s.Read(b.Context(), key, 0, int64(len(part)))
			if err != nil {
				return err
			}
			_, err = io.Copy(io.Discard, r)
			return errors.Join(err, r.Close())
		})
	}
}
