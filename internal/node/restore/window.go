package restore

import (
	"context"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
)

// A window is at most this share of its shard, since its pages are new.
const windowShare = 4

// Window returns a small buffer through which a shard can pass in order, if it lies compressed in this node's buffers, and else nil.
// To unpack it where it lies would take one more trip through memory, and would have to wait for whatever still reads it there.
func (r *Reader) Window(s *bundle.Shard) *tier.Buffer {
	var end int64
	for _, region := range s.Regions {
		if region.File || region.Offset < end {
			return nil
		}
		end = region.Offset + region.Bytes
	}
	half := min(r.Workers, len(s.Hashes)/2/windowShare)
	if half == 0 {
		return nil
	}
	return r.src.held.Pool.Window(holdings.KeyOf(r.Index, s.Rank), 2*int64(half)*bundle.ChunkBytes)
}

// Slide verifies the bytes of a shard from an offset into half of its window, each at its offset modulo the window's size.
// It returns their end, which is the offset for the next call.
func (r *Reader) Slide(ctx context.Context, s *bundle.Shard, window *tier.Buffer, from int64) (to int64, err error) {
	size := int64(len(window.Bytes()))
	to = min(s.Bytes, from+size/2)
	order := &Order{Place: func(ref bundle.Ref) []byte {
		return window.Chunk(size, ref.Chunk%uint32(size/bundle.ChunkBytes))[:r.Index.Len(ref)]
	}}
	for at := from; at < to; at += bundle.ChunkBytes {
		order.Refs = append(order.Refs, bundle.Ref{Rank: s.Rank, Chunk: uint32(at / bundle.ChunkBytes)})
	}
	return to, r.Read(ctx, order)
}
