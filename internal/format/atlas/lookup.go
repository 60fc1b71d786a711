package atlas

import (
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// Lookup finds an array's blocks in a bundle, without a look at all its regions.
type Lookup struct {
	index  *bundle.Index
	places map[string][][2]int32 // of a shard in the index, and of a region in that
}

// NewLookup parses each region once.
func NewLookup(x *bundle.Index) (*Lookup, error) {
	l := &Lookup{x, map[string][][2]int32{}}
	for i, s := range x.Shards {
		for j, r := range s.Regions {
			b, err := Parse(r)
			if err != nil {
				return nil, err
			} else if b != nil {
				l.places[b.Array] = append(l.places[b.Array], [2]int32{int32(i), int32(j)})
			}
		}
	}
	return l, nil
}

// Excerpt returns what a plan's Survey and Reads need of the index. It is of no other use, since a shard may be in it twice.
func (l *Lookup) Excerpt(p *Plan) *bundle.Index {
	x := &bundle.Index{}
	for array := range p.arrays {
		for _, at := range l.places[array] {
			s := l.index.Shards[at[0]]
			s.Regions = s.Regions[at[1]:][:1]
			x.Shards = append(x.Shards, s)
		}
	}
	return x
}

// Need is equal for blocks that have their cells in the same bundles.
type Need struct {
	tiling           uint32
	halo             int64
	interior, extent Box
}

// NeedOf returns false if the saved atlas, which may be nil, does not accept the block.
func NeedOf(saved *pb.Atlas, b *Block) (Need, bool) {
	if saved == nil || Accepts(saved, b) != nil {
		return Need{}, false
	}
	array := Find(saved, b.Array)
	if b.Same {
		return Need{tiling: array.Tiling}, true
	}
	return Need{array.Tiling, array.Halo, b.Interior, b.Extent}, true
}
