package agent

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
)

// A chunk is sent again while its first try still holds its place. Whether that
// try then breaks off, brings wrong bytes or succeeds, the copy is right.
func TestAChunkThatComesTwiceAtOnce(t *testing.T) {
	t.Parallel()
	data := state(1, 100_000)
	x := &bundle.Index{ID: 5, Run: "run", Seq: 1, Shards: []bundle.Shard{{Bytes: int64(len(data)), Hashes: []bundle.Hash{bundle.Sum(data)}}}}
	good := func(dst []byte) error { copy(dst, data); return nil }
	junk := func(dst []byte) error { copy(dst, state(2, len(dst))); return nil }
	for name, first := range map[string]func([]byte) error{
		"broken": func(dst []byte) error { return errors.Join(junk(dst), io.ErrUnexpectedEOF) }, "wrong": junk, "good": good,
	} {
		for where, memory := range map[string]int64{"in memory": 256 << 20, "streamed": 64 << 10} {
			t.Run(name+", "+where, func(t *testing.T) {
				n := newSite(t).start("holder", func(c *Config) { c.Memory = memory })
				in, chunk, ctx := n.held.Receive(x.ID), holdings.ChunkOf(x, bundle.Ref{}), timeout(t)
				defer in.Close()
				again := make(chan error, 1)
				err := in.Put(ctx, chunk, func(dst []byte) error {
					go func() { again <- in.Put(ctx, chunk, good) }()
					select {
					case err := <-again:
						again <- err
						t.Error("the second try ended before the first")
					case <-time.After(50 * time.Millisecond):
					}
					return first(dst)
				})
				assert.Equal(t, name == "good", err == nil, "%v", err)
				require.NoError(t, <-again)
				require.NoError(t, in.Seal(ctx, x))
				require.NoError(t, in.Synced(ctx))
				source := &pb.Source{Bundle: &pb.Bundle{Id: x.ID, Root: x.Root(), Bytes: x.Bytes()}}
				assert.Empty(t, n.do(t, &pb.Task{Kind: pb.Task_CHECK, Source: source}).Error)
			})
		}
	}
}
