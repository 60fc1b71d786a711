package restore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/board"
)

// race reads ten chunks of a byte from a disk and a holder, each of which takes so long over a chunk. It returns what each gave.
func race(t *testing.T, disk, holder time.Duration, badChunk uint32) (fromDisk, fromHolder int64, left []bundle.Ref) {
	x := &bundle.Index{}
	for rank := range uint32(10) {
		x.Shards = append(x.Shards, bundle.Shard{Rank: rank, Bytes: 1, Hashes: []bundle.Hash{bundle.Sum([]byte{byte(rank)})}})
	}
	r := &Reader{src: &Sources{Board: board.New(t.Context(), "here", nil)}, Index: x, Workers: 2}
	r.blamed.Store("holder", true)
	var tally Tally
	own, other := &origin{node: "here", tier: &tally.disk}, &origin{node: "holder", tier: &tally.peer}
	for from, takes := range map[*origin]time.Duration{own: disk, other: holder} {
		from.read = func(ctx context.Context, _ *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
			if from.slow != nil {
				defer time.AfterFunc(hedgeDelay, from.slow).Stop()
			}
			select {
			case <-time.After(takes):
			case <-ctx.Done():
				return bundle.Packed{}, nil, ctx.Err()
			}
			if from == other && ref.Rank == badChunk {
				ref.Rank++
			}
			return bundle.Raw([]byte{byte(ref.Rank)}), func() {}, nil
		}
	}
	o := &Order{Refs: x.Refs(), Deliver: func(ref bundle.Ref, data []byte) error {
		assert.Equal(t, []byte{byte(ref.Rank)}, data)
		return nil
	}}
	require.NoError(t, r.pass(t.Context(), &try{answers: map[string]error{}}, o, hedged(own, []*origin{other})))
	return tally.disk.Load(), tally.peer.Load(), o.Refs
}

func TestAHolderJoinsInOnlyIfTheDiskIsSlow(t *testing.T) {
	const none = 99
	for name, c := range map[string]struct {
		disk, holder time.Duration
		bad          uint32
		want         []any
	}{
		"a sound disk": {hedgeDelay / 2, 0, none, []any{10, 0, 0}},
		"a hung disk":  {time.Hour, time.Millisecond, none, []any{0, 8, 2}},
		"a bad chunk":  {time.Hour, time.Millisecond, 5, []any{0, 7, 3}},
		"both slow":    {2 * time.Second, 2 * time.Second, none, []any{4, 4, 2}}, // the straggler's last chunks go to the next pass
	} {
		synctest.Test(t, func(t *testing.T) {
			disk, holder, left := race(t, c.disk, c.holder, c.bad)
			assert.Equal(t, c.want, []any{int(disk), int(holder), len(left)}, name)
		})
	}
}
