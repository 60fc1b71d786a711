package store

import (
	"context"
	"io"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHugeFileFitsInS3sParts(t *testing.T) {
	data := make([]byte, blockBytes)
	for _, size := range []int64{maxParts * leastPartBytes, maxParts*leastPartBytes + 1, 300 << 30} {
		sink := newPartSink(t.Context(), size, func(context.Context, *part) error { return nil })
		sink.End(size)
		for offset := int64(0); offset < size; offset += blockBytes {
			require.NoError(t, sink.await(func(p Progress) bool { return offset < p.Awaited }))
			sink.Add(data[:min(blockBytes, size-offset)], offset)
		}
		require.NoError(t, sink.await(func(p Progress) bool { return p.Freed == size }))
		require.NoError(t, sink.finish(true))
	}
}

func TestRecalledMemoryIsNeverRead(t *testing.T) {
	recalled := make(chan struct{})
	sink := newPartSink(t.Context(), 0, func(_ context.Context, p *part) error {
		<-recalled
		_, err := io.ReadAll(p.body())
		return err
	})
	sink.Add([]byte("bytes"), 0)
	sink.End(5)
	sink.Recall()
	close(recalled)
	require.ErrorIs(t, sink.await(func(p Progress) bool { return p.Freed > 0 }), fs.ErrClosed)
	require.Error(t, sink.finish(true))
}

func TestPartsDoNotAllBeginInOneBeat(t *testing.T) {
	sink := newPartSink(t.Context(), 0, func(ctx context.Context, _ *part) error {
		<-ctx.Done()
		return ctx.Err()
	})
	sink.tended = true
	data := make([]byte, leastPartBytes)
	for i := range int64(MostParts + 1) {
		sink.Add(data, i*leastPartBytes)
	}
	for _, begun := range []int{MostParts / 2, MostParts, MostParts} {
		require.Equal(t, begun, sink.begun)
		_, err := sink.Progress()
		require.NoError(t, err)
	}
	require.Error(t, sink.finish(false))
}
