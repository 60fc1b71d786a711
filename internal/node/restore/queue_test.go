package restore

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/transfer"
)

// Each reader keeps its turn for as long as it may, so the disk gives 12 MB in each second of the test's clock, on any machine.
func TestAReadOutlastsTheQueueAtASoundDisk(t *testing.T) {
	life, end := context.WithCancel(t.Context())
	held, err := holdings.Open(board.New(life, "a", slog.New(slog.DiscardHandler)), holdings.Caps{Dir: t.TempDir(), Memory: 1 << 30})
	require.NoError(t, err)
	defer held.Close()
	defer end()
	_, err = held.Mount("store")
	require.NoError(t, err)
	shard := make([]byte, bundle.ChunkBytes)
	x := &bundle.Index{ID: 5, Run: "run", Seq: 1, Shards: []bundle.Shard{{Bytes: bundle.ChunkBytes, Hashes: []bundle.Hash{bundle.Sum(shard)}}}}
	in := held.NewIntake(x.ID)
	require.NoError(t, in.Copy(life, x, bundle.Ref{}, bundle.Seal(shard)))
	require.NoError(t, in.Seal(life, x))

	r := &Reader{src: New(held, nil, time.Minute), tiers: &Tally{}}
	for name, read := range map[string]holdings.Read{
		"its own": r.held(held.Get(x.ID), transfer.CrawlRate, storeHedges*hedgeDelay).read,
		"a peer's": func(ctx context.Context, x *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
			chunk, release, err := held.Read(ctx, x.ID, ref, false)
			return chunk.Packed(), release, err
		},
	} {
		queue := func(t *testing.T) {
			began := time.Now()
			var readers sync.WaitGroup
			for range 90 {
				readers.Go(func() {
					if _, release, err := read(t.Context(), x, bundle.Ref{}); assert.NoError(t, err) {
						time.Sleep(time.Second)
						release()
					}
				})
			}
			readers.Wait()
			assert.Greater(t, time.Since(began), 12*time.Second)
			time.Sleep(time.Minute)
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, queue) })
	}
}
