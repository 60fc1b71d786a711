package tick

import (
	"context"
	"runtime"
)

// collectEvery is under the two minutes after which Go collects by itself, at another moment on each node.
const collectEvery = 10 * Chores

// Collect runs the garbage collector on all nodes together, until ctx ends.
func Collect(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-After(collectEvery):
			runtime.GC()
		}
	}
}
