package store

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// callsAtOnce lets one round trip serve all of a checkpoint's directories.
const callsAtOnce = 64

// Each calls use for 0 to count-1, as many at once as s takes. It returns the first error, after which no call starts.
func Each(s Store, count int, use func(i int) error) error {
	var next atomic.Int64
	work := func() error {
		for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
			if err := use(i); err != nil {
				next.Store(int64(count))
				return err
			}
		}
		return nil
	}
	width := min(count, s.Properties().AtOnce)
	if width <= 1 {
		return work()
	}
	var workers errgroup.Group
	for range width {
		workers.Go(work)
	}
	return workers.Wait()
}
