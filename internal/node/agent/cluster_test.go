package agent

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/node/snapshot"
)

// The whole path under the real leader: save, drain, lose a node with its
// disk, restore on its replacement, then restore from the store alone.
func TestUnderTheRealLeader(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.join = cluster.Run
	names := []string{"a", "b", "c"}
	startAll := func(allocation string) (nodes []*node) {
		for _, name := range names {
			nodes = append(nodes, s.start(name, func(c *Config) { c.Nodes, c.Allocation = len(names), allocation }))
		}
		return nodes
	}
	const size = 6
	shard := func(rank, seq uint64) []byte { return state(100*seq+rank, int(rank)*shardBytes/4) }
	launch := func(run string, nodes []*node, body func(k snapshot.Rank, rank uint64) error) {
		var ranks errgroup.Group
		for rank := range uint32(size) {
			k := nodes[int(rank)%len(nodes)].open(t, run, rank, size)
			defer k.Close(true)
			ranks.Go(func() error { return body(k, uint64(rank)) })
		}
		require.NoError(t, ranks.Wait())
	}
	restoreLast := func(k snapshot.Rank, rank uint64) error {
		info, data, err := restoreShard(timeout(t), k)
		assert.EqualValues(t, 40, info.Step)
		assert.True(t, bytes.Equal(shard(rank, 4), data), "rank %d", rank)
		return err
	}

	nodes := startAll("one")
	launch("first", nodes, func(k snapshot.Rank, rank uint64) error {
		info, _, err := k.Probe(timeout(t))
		assert.Zero(t, info.ID)
		for seq := uint64(1); seq <= 4 && err == nil; seq++ {
			var c snapshot.Capture
			data := shard(rank, seq)
			if c, err = k.Begin(timeout(t), request(seq, len(data))); err == nil {
				fill(c, data)
				_, err = k.Wait(timeout(t), seq, seq == 4)
			}
		}
		return err
	})

	wipe := func(n *node) {
		n.stop()
		require.NoError(t, os.RemoveAll(n.config.Dir))
	}
	wipe(nodes[1])
	nodes[1] = s.start("b")
	launch("second", nodes, restoreLast)
	for _, n := range nodes {
		assert.Zero(t, n.sources.StoreRead.Load())
	}
	for _, n := range nodes { // only now, since a second lost node starts a repair from the store
		wipe(n)
	}
	launch("third", startAll("two")[1:], restoreLast)
}
