package agent

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
)

// Whether the first try at a chunk breaks off or brings wrong bytes, a second makes the copy right. A third is refused.
func TestAChunkThatComesAgain(t *testing.T) {
	t.Parallel()
	data := state(1, 100_000)
	x := &bundle.Index{ID: 5, Run: "run", Seq: 1, Shards: []bundle.Shard{{Bytes: int64(len(data)), Hashes: []bundle.Hash{bundle.Sum(data)}}}}
	good := func(dst []byte) error { copy(dst, data); return nil }
	junk := func(dst []byte) error { copy(dst, state(2, len(dst))); return nil }
	for name, first := range map[string]func([]byte) error{
		"broken": func(dst []byte) error { return errors.Join(junk(dst), io.ErrUnexpectedEOF) }, "wrong": junk,
	} {
		for where, change := range map[string]func(*Config){"in memory": diskless, "on the disk": func(*Config) {}} {
			t.Run(name+", "+where, func(t *testing.T) {
				n := newSite(t).start("holder", change)
				in, chunk, ctx := n.held.Receive(x.ID), holdings.ChunkOf(x, bundle.Ref{}, bundle.Raw(data).Form), timeout(t)
				defer in.Close()
				require.Error(t, in.Put(ctx, chunk, first))
				require.Error(t, in.Seal(ctx, x))
				require.NoError(t, in.Put(ctx, chunk, good))
				require.Error(t, in.Put(ctx, chunk, junk))
				require.NoError(t, in.Seal(ctx, x))
				assert.Equal(t, n.held.Disk == nil, in.Unsynced() != nil)
				source := &pb.Source{Bundle: &pb.Bundle{Id: x.ID, Root: x.Root(), Bytes: x.Bytes()}}
				assert.Empty(t, n.do(t, &pb.Task{Kind: pb.Task_CHECK, Source: source}).Error)
			})
		}
	}
}
