package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
)

// socket lets real ranks reach a node.
func (s *site) socket(n *node) string {
	path := filepath.Join(s.dir, n.config.Name+".sock")
	ctx, stop := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(s.t, snapshot.Serve(ctx, snapshot.Config{Socket: path}, n.runs)) })
	s.t.Cleanup(server.Wait)
	s.t.Cleanup(stop)
	return path
}

// churnState is a rank's state at a step. It keeps its size for a few steps, so that offered buffers fit.
func churnState(rank int, step int64) []byte {
	size := 1 + rand.New(rand.NewPCG(uint64(rank), uint64(step/3))).IntN(shardBytes)
	return state(uint64(rank)<<12+uint64(step), size)
}

// Ranks that change their size and never wait for a save meet offered buffers that are
// withdrawn, refused or too small, and files that were larger or smaller. Every restore is exact.
func TestRanksThatChangeSizeRestoreExactly(t *testing.T) {
	t.Parallel()
	const size, rounds, calls = 4, 3, 9
	for name, change := range map[string]func(*Config){
		"roomy":    func(*Config) {},
		"tight":    func(c *Config) { c.Memory, c.Disk = 2*shardBytes*5/4, 20*shardBytes },
		"diskless": diskless,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.join = cluster.Run
			two := func(c *Config) { c.Nodes = 2 }
			sockets := []string{s.socket(s.start("a", two, change)), s.socket(s.start("b", two, change))}
			for round := range rounds {
				var ranks errgroup.Group
				for rank := range size {
					c, err := client.Open(client.Options{Socket: sockets[rank%2], Run: fmt.Sprint("run", round), Rank: rank, Size: size, MaxStall: patience})
					require.NoError(t, err)
					ranks.Go(func() error {
						defer c.Close()
						return churn(t, c, rank, round > 0, calls)
					})
				}
				require.NoError(t, ranks.Wait())
			}
		})
	}
}

// churn checks the newest checkpoint, and then makes more. The first is waited for, and any other may be skipped.
func churn(t *testing.T, c *client.Client, rank int, resumes bool, calls int64) error {
	var from client.Info
	if resumes {
		size, err := c.SavedSize("u")
		if err != nil {
			return err
		}
		data := make([]byte, size)
		if err := c.Protect("u", data); err != nil {
			return err
		}
		if from, err = c.Restore(); err != nil {
			return err
		}
		assert.True(t, bytes.Equal(churnState(rank, from.Step), data), "rank %d, step %d", rank, from.Step)
	}
	for step := from.Step + 1; step <= from.Step+calls; step++ {
		data, flags := churnState(rank, step), []client.Flags{0, client.Deferred}[rand.IntN(2)]
		if step == from.Step+1 {
			flags = client.Required
		}
		if err := c.Protect("u", data); err != nil {
			return err
		}
		time.Sleep(rand.N(20 * time.Millisecond))
		if err := c.Checkpoint(step, flags); err != nil && !errors.Is(err, client.ErrSkipped) {
			return err
		}
		if err := c.BeforeWrite(""); err != nil {
			return err
		}
		clear(data)
		if flags == client.Required {
			if _, err := c.Wait(client.Saved, patience); err != nil {
				return err
			}
		}
	}
	return nil
}

// A rank copies the start of a large shard while the rest is verified. A chunk that
// turns out bad after that comes from another copy, or the restore fails.
func TestDamageFoundWhileARankCopies(t *testing.T) {
	t.Parallel()
	const chunks = 20
	s := newSite(t)
	s.join = cluster.Run
	slowDrains := func(c *Config) { c.Nodes, c.DrainRate = 2, 1 }
	a, b := s.start("a", slowDrains), s.start("b", slowDrains)
	socket := s.socket(a)
	want := state(1, chunks*bundle.ChunkBytes)
	data := bytes.Clone(want)
	cut := len(data) / 64 * 63 / 64 * 64
	open := func(run string, names ...string) *client.Client {
		c, err := client.Open(client.Options{Socket: socket, Run: run, Size: 1, MaxStall: patience})
		require.NoError(t, err)
		t.Cleanup(func() { c.Close() })
		for _, name := range names {
			require.NoError(t, c.Protect(name, map[string][]byte{"u": data[:cut], "v": data[cut:]}[name]))
		}
		return c
	}
	c := open("first", "u", "v")
	require.NoError(t, c.Checkpoint(1, client.Required))
	_, err := c.Wait(client.Saved, patience)
	require.NoError(t, err)
	require.NoError(t, c.Close())
	id := a.Report().Holdings[0].Bundle
	spoil := func(chunk int, nodes ...*node) {
		for _, n := range nodes {
			n.until(t, "a synced copy", holds(id, true))
			flip(t, n.file(t, id), chunk)
			n.evict(id)
		}
	}

	spoil(chunks-3, a)
	for i, order := range [][]string{{"u", "v"}, {"v", "u"}} {
		clear(data)
		a.evict(id)
		c = open(fmt.Sprint("again", i), order...)
		_, err = c.Restore()
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, data), "regions %v", order)
		require.NoError(t, c.Close())
	}

	a.until(t, "a mended copy", func(r *pb.Report) bool {
		return len(r.Tasks) <= 1 && !a.held.Get(id).File.Damaged.Load()
	})
	spoil(chunks-2, b, a)
	c = open("last", "u", "v")
	_, err = c.Restore()
	require.ErrorIs(t, err, client.ErrLost)
	require.ErrorIs(t, c.Checkpoint(1, 0), client.ErrUnsafe, "half a state must not be saved")
}
