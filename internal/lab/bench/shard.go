package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/lab/mapped"
)

const (
	// blockWords is small enough for a core's own cache, so that more passes
	// over a block cost arithmetic and no memory traffic.
	blockWords = 16 << 10
	unevenness = 0.25
)

// regionShares are the sizes of each four regions in turn, in tenths of the four.
var regionShares = []int{4, 3, 2, 1}

// region is one of a rank's arrays.
type region struct {
	name  string
	words []uint64
}

// shard is a rank's state. Every word follows from its place and a generation,
// so a restore can be checked without a second copy.
type shard struct {
	key     uint64
	regions []region
}

// shardBytes makes each even rank larger, and the next one as much smaller.
func shardBytes(mean int64, seed uint64, rank, size int) int64 {
	if rank == size-1 && rank%2 == 0 {
		return mean
	}
	more := int64(float64(mean) * unevenness * rand.New(rand.NewPCG(seed, uint64(rank/2))).Float64())
	return mean + more*int64(1-2*(rank%2))
}

func newShard(bytes int64, regions int, seed uint64, rank int) (*shard, error) {
	s := &shard{key: mix(mix(seed) + uint64(rank))}
	shares := 0
	for i := range regions {
		shares += regionShares[i%len(regionShares)]
	}
	for i := range regions {
		words, err := mapped.Words[uint64](max(1, int(bytes)/8*regionShares[i%len(regionShares)]/shares))
		if err != nil {
			return nil, err
		}
		s.regions = append(s.regions, region{fmt.Sprint("field", i), words})
	}
	return s, nil
}

// mix is a bijection whose output does not compress.
func mix(x uint64) uint64 {
	x = (x ^ x>>31) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
	return x ^ x>>32
}

func (s *shard) base(generation uint64, region int) uint64 {
	return mix(mix(s.key+generation) + uint64(region))
}

// rewrite is one step: it goes once through the state, and computes each block passes times.
func (s *shard) rewrite(generation uint64, passes int, beforeRegion func(name string) error, afterBlock func()) error {
	for r, region := range s.regions {
		if err := beforeRegion(region.name); err != nil {
			return err
		}
		next := s.base(generation, r)
		for block := range slices.Chunk(region.words, blockWords) {
			for pass := passes - 1; pass >= 0; pass-- {
				for i := range block {
					block[i] = mix(next + uint64(i+pass))
				}
			}
			next += uint64(len(block))
			afterBlock()
		}
	}
	return nil
}

// check compares every word with what a generation had.
func (s *shard) check(generation uint64) error {
	for r, region := range s.regions {
		base := s.base(generation, r)
		for i, word := range region.words {
			if want := mix(base + uint64(i)); word != want {
				return fmt.Errorf("wrong data: byte %d of %s starts %#x, not %#x", 8*i, region.name, word, want)
			}
		}
	}
	return nil
}

func (s *shard) pieces() (pieces [][]byte, total int) {
	for _, region := range s.regions {
		pieces, total = append(pieces, client.Bytes(region.words)), total+8*len(region.words)
	}
	return pieces, total
}
