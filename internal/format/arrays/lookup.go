package arrays

import (
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// Lookup finds an array's blocks in a bundle, without a look at all its regions. It is several times smaller than they are.
type Lookup struct {
	Index  *bundle.Index // with no regions
	Bytes  int           // about all that it holds
	texts  []string
	blocks map[string][]listed
}

// listed is a region, with each text as its place in texts. A rank's blocks mostly share
// the lines that say where they lie, and an array's blocks the other lines.
type listed struct {
	shard, name, where, what int32
	offset, bytes            int64
}

// NewLookup parses each region once.
func NewLookup(x *bundle.Index) (*Lookup, error) {
	const overhead = 64 // of a shard, a text or an array
	bare := *x
	bare.Shards = slices.Clone(x.Shards)
	l, numbers := &Lookup{Index: &bare, blocks: map[string][]listed{}}, map[string]int32{}
	number := func(text string) int32 {
		n, known := numbers[text]
		if !known {
			n, l.texts, l.Bytes = int32(len(l.texts)), append(l.texts, strings.Clone(text)), l.Bytes+overhead+len(text)
			numbers[text] = n
		}
		return n
	}
	for i, s := range x.Shards {
		bare.Shards[i].Regions, l.Bytes = nil, l.Bytes+overhead+len(s.Hashes)*len(bundle.Hash{})
		for _, r := range s.Regions {
			b, err := Parse(r)
			if err != nil {
				return nil, err
			} else if b == nil {
				continue
			}
			where, what := partLines(r.Description)
			array, block := number(b.Array), listed{int32(i), number(r.Name), number(where), number(what), r.Offset, r.Bytes}
			l.blocks[l.texts[array]] = append(l.blocks[b.Array], block)
		}
	}
	for _, blocks := range l.blocks {
		l.Bytes += overhead + cap(blocks)*int(unsafe.Sizeof(listed{}))
	}
	return l, nil
}

func partLines(description string) (where, what string) {
	for line := range strings.SplitSeq(description, "\n") {
		switch key, _, _ := strings.Cut(line, "="); key {
		case "":
		case "shape", "offset", "halo":
			where += line + "\n"
		default:
			what += line + "\n"
		}
	}
	return where, what
}

// Excerpt returns what a plan's Survey and Reads need of the index. It is of no other use, since a shard may be in it twice.
func (l *Lookup) Excerpt(p *Plan) *bundle.Index {
	x := &bundle.Index{}
	for array := range p.arrays {
		for _, b := range l.blocks[array] {
			s := l.Index.Shards[b.shard]
			s.Regions = []bundle.Region{{Name: l.texts[b.name], Offset: b.offset, Bytes: b.bytes, Description: l.texts[b.where] + l.texts[b.what]}}
			x.Shards = append(x.Shards, s)
		}
	}
	return x
}

// Need is a digest that is equal for blocks that have their cells in the same bundles.
type Need xxh3.Uint128

// NeedOf returns false if the saved atlas, which may be nil, does not accept the block.
func NeedOf(saved *pb.Atlas, b *Block) (Need, bool) {
	if saved == nil || Accepts(saved, b) != nil {
		return Need{}, false
	}
	array := Find(saved, b.Array)
	key := binary.AppendUvarint(nil, uint64(array.Tiling))
	if !b.Same {
		key = appendBox(appendBox(binary.AppendVarint(key, array.Halo), &b.Interior), &b.Extent)
	}
	return Need(xxh3.Hash128(key)), true
}
