package run

import (
	"context"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
)

// SimulatedAgent stands in for the command argv on a host. It returns once ctx ends, or the host has died.
type SimulatedAgent func(ctx context.Context, host string, argv []string)

var simulatedAgent atomic.Pointer[SimulatedAgent]

// SimulateAgents has agent take the place of every agent that Run would start, until stop. It is for tests, one at a time.
func SimulateAgents(agent SimulatedAgent) (stop func()) {
	simulatedAgent.Store(&agent)
	return func() { simulatedAgent.Store(nil) }
}

// simulatedRope ends its agent when it is closed.
type simulatedRope struct {
	io.Writer
	end context.CancelFunc
}

func (r simulatedRope) Close() error {
	r.end()
	return nil
}

// simulate needs a.mu.
func (a *agents) simulate(agent SimulatedAgent, hosts, argv []string) {
	for _, host := range hosts {
		ctx, end := context.WithCancel(context.Background())
		unstarted := &exec.Cmd{Process: new(os.Process)} // a signal to it fails
		a.running[unstarted] = tethered{Cmd: unstarted, rope: simulatedRope{io.Discard, end}, hosts: []string{host}}
		a.ended.Go(func() {
			agent(ctx, host, argv)
			a.mu.Lock()
			defer a.mu.Unlock()
			delete(a.running, unstarted)
		})
	}
}
