package agent

import (
	"bytes"
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/node/snapshot"
)

// A real rank checkpoints while its agent can do nothing, under a cap that holds one snapshot and one that holds many.
func TestCheckpointDoesNotWaitForTheAgent(t *testing.T) {
	t.Parallel()
	for _, memory := range []int64{shardBytes * 5 / 4, 256 << 20} {
		s := newSite(t)
		s.join = cluster.Run
		two := func(c *Config) { c.Nodes = 2 }
		n := s.start("a", two, func(c *Config) { c.Memory = memory })
		s.start("b", two)
		socket := filepath.Join(s.dir, "agent.sock")
		ctx, stop := context.WithCancel(t.Context())
		var server sync.WaitGroup
		host := &ticketSpy{Host: n.runs}
		server.Go(func() { assert.NoError(t, snapshot.Serve(ctx, snapshot.Config{Socket: socket}, host)) })
		t.Cleanup(server.Wait)
		t.Cleanup(stop)

		c, err := client.Open(client.Options{Socket: socket, Run: "run", Size: 1, MaxStall: patience})
		require.NoError(t, err)
		t.Cleanup(func() { c.Close() })
		data := state(0, shardBytes)
		require.NoError(t, c.Protect("u", data))
		// Twice, so that the rank has mapped whichever buffer is offered.
		for step := range int64(2) {
			require.NoError(t, c.Checkpoint(step, client.Required))
			_, err = c.Wait(client.Durable, patience)
			require.NoError(t, err)
		}

		require.Eventually(t, func() bool {
			n.Lock()
			if !host.ticket.Load().Blank() {
				return true
			}
			n.Unlock()
			return false
		}, patience, time.Millisecond)
		copy(data, state(1, shardBytes))
		err = c.Checkpoint(2, 0)
		clear(data)
		n.Unlock()
		require.NoError(t, err)

		_, err = c.Wait(client.Saved, patience)
		require.NoError(t, err)
		_, err = c.Restore()
		require.NoError(t, err)
		require.True(t, bytes.Equal(state(1, shardBytes), data))
	}
}

type ticketSpy struct {
	snapshot.Host
	ticket atomic.Pointer[snapshot.Ticket]
}

func (s *ticketSpy) Open(hello snapshot.Hello, publish func(snapshot.Status)) (snapshot.Rank, error) {
	s.ticket.Store(hello.Ticket)
	return s.Host.Open(hello, publish)
}
