package s3server

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

func TestReadersThatHaveLeftAreNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &throttle{rate: turnBytes}
		time.Sleep(time.Hour)
		ctx, leave := context.WithTimeout(t.Context(), time.Second/2)
		defer leave()
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() { assert.Error(t, (&transfer{ctx: ctx, throttle: budget}).send(io.Discard, nil, turnBytes)) })
		}
		group.Wait()
		start := time.Now()
		move(t, budget, turnBytes)
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestCostsQueueAndLatenciesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, start := &throttle{opCost: time.Millisecond, latency: 50 * time.Millisecond}, time.Now()
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() { assert.NoError(t, budget.operate(t.Context(), "GetObject")) })
		}
		group.Wait()
		require.Equal(t, 150*time.Millisecond, time.Since(start))
	})
}

// watched notes the moments at which it is read.
type watched struct {
	io.Reader
	moments *sync.Map
}

func (w watched) Read(p []byte) (int, error) {
	w.moments.Store(time.Now(), true)
	return w.Reader.Read(p)
}

func TestWritersWakeTogetherAndEndOnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, seconds = 4, 20
		budget, start := &throttle{rate: 4 << 20}, time.Now()
		var moments sync.Map
		var group sync.WaitGroup
		for range writers {
			group.Go(func() {
				r := &transfer{ctx: t.Context(), throttle: budget, writing: true, from: watched{bytes.NewReader(make([]byte, seconds<<20)), &moments}}
				defer r.end()
				_, err := io.Copy(io.Discard, r)
				assert.NoError(t, err)
			})
		}
		group.Wait()
		assert.InEpsilon(t, seconds, time.Since(start).Seconds(), 0.01)
		count := 0
		for range moments.Range {
			count++
		}
		// Besides the beats, each read of a first turn has its own moment. Unaligned, there would be 10,000.
		assert.Less(t, count, 10*seconds)
	})
}

func TestServersWithNoRateShareTheFirstsBudgetAndKnee(t *testing.T) {
	for clients, seconds := range map[int]float64{1: 16, 4: 64, 16: 512} {
		synctest.Test(t, func(t *testing.T) {
			budgets := []*throttle{{rate: 1 << 20, knee: 4, draws: map[int]draw{}}}
			for server := 1; server < 3; server++ {
				budgets = append(budgets, &throttle{pool: func(_ context.Context, d draw) (time.Duration, error) {
					d.Server = server
					return budgets[first].grant(d), nil
				}})
			}
			start := time.Now()
			var group sync.WaitGroup
			for i := range clients {
				group.Go(func() { move(t, budgets[1+i%2], 16<<20) })
			}
			group.Wait()
			require.InEpsilon(t, seconds, time.Since(start).Seconds(), 0.03)
		})
	}
}
