package holdings

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/transfer"
)

func mounted(t *testing.T, diskless bool) *Set {
	ctx, cancel := context.WithCancel(t.Context())
	set, err := Open(board.New(ctx, "holder", slog.New(slog.DiscardHandler)), Caps{Dir: t.TempDir(), Memory: 1 << 30, Diskless: diskless})
	require.NoError(t, err)
	t.Cleanup(set.Close)
	t.Cleanup(cancel)
	_, err = set.Mount("store")
	require.NoError(t, err)
	return set
}

var (
	shard = bytes.Repeat([]byte("ocean"), 20_000)
	index = &bundle.Index{ID: 5, Run: "run", Seq: 1, Shards: []bundle.Shard{{Bytes: int64(len(shard)), Hashes: []bundle.Hash{bundle.Sum(shard)}}}}
	chunk = ChunkOf(index, bundle.Ref{}, bundle.Seal(shard))
)

func guest(t *testing.T, set *Set, id uint64) transfer.Receiver {
	in, err := set.Receive(t.Context(), transfer.Offer{Bundle: id})
	require.NoError(t, err)
	return in
}

func good(dst []byte) error { copy(dst, shard); return nil }

func inBothPlaces(t *testing.T, test func(*testing.T, *Set)) {
	for name, diskless := range map[string]bool{"in memory": true, "on the disk": false} {
		t.Run(name, func(t *testing.T) { test(t, mounted(t, diskless)) })
	}
}

// Whether a try at a chunk breaks off or brings wrong bytes, the next makes the copy right. One more is refused.
func TestAChunkThatComesAgain(t *testing.T) {
	inBothPlaces(t, func(t *testing.T, set *Set) {
		in, ctx := guest(t, set, index.ID), t.Context()
		defer in.Close()
		junk := func(dst []byte) error { clear(dst); return nil }
		require.ErrorIs(t, in.Put(ctx, chunk, func([]byte) error { return io.ErrUnexpectedEOF }), io.ErrUnexpectedEOF)
		require.ErrorIs(t, in.Put(ctx, chunk, junk), bundle.ErrCorrupt)
		require.Error(t, in.Seal(ctx, index))
		require.NoError(t, in.Put(ctx, chunk, good))
		require.Error(t, in.Put(ctx, chunk, junk))
		require.NoError(t, in.Seal(ctx, index))
		assert.Equal(t, set.Disk == nil, in.Unsynced() != nil)
		p, release, err := set.Read(ctx, index.ID, bundle.Ref{}, true)
		require.NoError(t, err)
		defer release()
		assert.True(t, bytes.Equal(shard, p.Bytes()))
	})
}

func TestACopyThatIsClosedBeforeItsSealLeavesNothing(t *testing.T) {
	inBothPlaces(t, func(t *testing.T, set *Set) {
		in := guest(t, set, index.ID)
		require.NoError(t, in.Put(t.Context(), chunk, good))
		in.Close()
		require.ErrorIs(t, in.Seal(t.Context(), index), ErrGivenUp)
		assert.Nil(t, set.Get(index.ID))
	})
}

func TestAChunkThatIsLentOutlastsItsCopy(t *testing.T) {
	set := mounted(t, true)
	receive := func(x *bundle.Index, data []byte) {
		in := guest(t, set, x.ID)
		require.NoError(t, in.Put(t.Context(), ChunkOf(x, bundle.Ref{}, bundle.Seal(data)), func(dst []byte) error { copy(dst, data); return nil }))
		require.NoError(t, in.Seal(t.Context(), x))
	}
	receive(index, shard)
	p, release, err := set.Read(t.Context(), index.ID, bundle.Ref{}, false)
	require.NoError(t, err)
	defer release()
	set.Lock()
	set.Drop(index.ID)
	set.Unlock()
	other := bytes.ToUpper(shard)
	receive(&bundle.Index{ID: 6, Shards: []bundle.Shard{{Bytes: int64(len(other)), Hashes: []bundle.Hash{bundle.Sum(other)}}}}, other)
	assert.True(t, bytes.Equal(shard, p.Bytes()))
}
