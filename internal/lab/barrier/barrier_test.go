package barrier

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func listen(t *testing.T, size int) (listeners []net.Listener, addresses []string) {
	for range size {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, addresses = append(listeners, l), append(addresses, l.Addr().String())
	}
	return listeners, addresses
}

// In a tree of three levels, no rank passes before all have come, all get the same answer, and all hear of a loss.
func TestRanksKeepTogether(t *testing.T) {
	const size = 20
	listeners, addresses := listen(t, size)
	var arrived atomic.Int64
	var ranks sync.WaitGroup
	for rank := range size {
		ranks.Go(func() {
			b, err := Join(t.Context(), listeners[rank], "run", rank, addresses)
			if err != nil {
				t.Error(err)
				return
			}
			defer b.Close()
			for round := range size + 1 {
				arrived.Add(1)
				got, err := b.Any(rank == round)
				if came := arrived.Load(); err != nil || got != (round < size) || came < int64(round+1)*size {
					t.Errorf("rank %d, round %d: %v, %v, after %d arrivals", rank, round, got, err, came)
				}
			}
			if rank == size-1 {
				return
			}
			if _, err := b.Any(false); err == nil {
				t.Errorf("rank %d passed a barrier without the last rank", rank)
			}
		})
	}
	ranks.Wait()
}

func TestAnotherRunIsNotLetIn(t *testing.T) {
	listeners, addresses := listen(t, 2)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var ranks sync.WaitGroup
	for rank, run := range []string{"old", "new"} {
		ranks.Go(func() {
			if _, err := Join(ctx, listeners[rank], run, rank, addresses); err == nil {
				t.Errorf("rank %d joined a rank of another run", rank)
			}
		})
	}
	ranks.Wait()
}
