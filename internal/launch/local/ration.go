package local

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// rationPeriod is short enough that a rationed agent misses no heartbeat.
const rationPeriod = 50 * time.Millisecond

// Ration slows a node's agent by a factor, by stopping it for the rest of the time, until end is called.
func (c *Cluster) Ration(node int, factor time.Duration) (end func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		var err error
		for ctx.Err() == nil && err == nil {
			err = c.SignalAgent(node, unix.SIGSTOP)
			time.Sleep(rationPeriod - rationPeriod/factor)
			err = errors.Join(err, c.SignalAgent(node, unix.SIGCONT))
			time.Sleep(rationPeriod / factor)
		}
		result <- err
	}()
	return func() error {
		cancel()
		return <-result
	}
}
