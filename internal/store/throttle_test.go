package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// These tests run on a fake clock.

func move(t *testing.T, budget *throttle, size int) {
	r := &transfer{ctx: t.Context(), throttle: budget, from: bytes.NewReader(make([]byte, size))}
	defer r.end()
	_, err := io.Copy(io.Discard, r)
	assert.NoError(t, err)
}

func TestClientsShareOneBudgetThatFallsPastTheKnee(t *testing.T) {
	for clients, seconds := range map[int]float64{1: 1, 4: 4, 16: 32} {
		synctest.Test(t, func(t *testing.T) {
			budget := &throttle{rate: 4 << 20, knee: 4}
			time.Sleep(time.Hour) // earns no burst
			start := time.Now()
			var group sync.WaitGroup
			for range clients {
				group.Go(func() { move(t, budget, 4<<20) })
			}
			group.Wait()
			require.InEpsilon(t, seconds, time.Since(start).Seconds(), 0.02)
			require.Equal(t, clients, budget.snapshot().PeakClients)
		})
	}
}

func TestSmallFilesPassBundles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &throttle{rate: 1 << 20}
		var group sync.WaitGroup
		for range 50 {
			group.Go(func() { move(t, budget, 1<<20) })
		}
		time.Sleep(10 * time.Second)
		start := time.Now()
		move(t, budget, 1<<10)
		require.Less(t, time.Since(start), 2*time.Millisecond)
		group.Wait()
	})
}

func TestOperationsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, start := &throttle{opCost: time.Millisecond}, time.Now()
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() { assert.NoError(t, budget.operate(t.Context())) })
		}
		group.Wait()
		require.Equal(t, 100*time.Millisecond, time.Since(start))
	})
}

// BenchmarkStore moves 512 MiB. A rate of 0 is no limit, and -1 is a plain directory.
func BenchmarkStore(b *testing.B) {
	data := noise(512 << 20)
	for _, c := range []struct{ rate, clients int }{{-1, 1}, {-1, 8}, {0, 1}, {0, 8}, {400e6, 1}, {400e6, 32}, {400e6, 256}} {
		var s Store = newDirectory(b.TempDir())
		if c.rate >= 0 {
			address, _ := serve(b, ServerConfig{Dir: b.TempDir(), Rate: int64(c.rate), OpCost: DefaultOpCost, Knee: DefaultKnee})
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
