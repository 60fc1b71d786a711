package arrays

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// Lookup finds the blocks of a bundle that a plan may want, without a look at all its regions. It is many times smaller than they are.
type Lookup struct {
	Index  *bundle.Index // with no regions
	Bytes  int           // about all that it holds
	texts  []string
	arrays map[string]*listing
}

// groupBlocks of an array's blocks in a row share a hull. Those mostly lie together.
const groupBlocks = 32

// listing is the blocks of one array, as varints. A rank's blocks mostly share the lines that give
// their shape, and an array's blocks the other lines, so each text is only its place in texts.
type listing struct {
	blocks []byte
	count  int
	groups []group // the whole ones
}

type group struct {
	hull Box
	end  int // in blocks
}

// NewLookup parses each region once.
func NewLookup(x *bundle.Index) (*Lookup, error) {
	const overhead = 64 // of a shard, a text or an array
	bare := *x
	bare.Shards = slices.Clone(x.Shards)
	l, numbers := &Lookup{Index: &bare, arrays: map[string]*listing{}}, map[string]int64{}
	number := func(text string) int64 {
		n, known := numbers[text]
		if !known {
			n, l.texts, l.Bytes = int64(len(l.texts)), append(l.texts, strings.Clone(text)), l.Bytes+overhead+len(text)
			numbers[text] = n
		}
		return n
	}
	hulls := map[*listing]Box{} // of the groups that are not whole yet
	for i, s := range x.Shards {
		bare.Shards[i].Regions, l.Bytes = nil, l.Bytes+overhead+len(s.Hashes)*len(bundle.Hash{})
		for _, r := range s.Regions {
			b, err := Parse(r)
			if err != nil {
				return nil, err
			} else if b == nil {
				continue
			}
			list := l.arrays[b.Array]
			if list == nil {
				list = &listing{}
				l.arrays[strings.Clone(b.Array)], l.Bytes = list, l.Bytes+2*overhead+len(b.Array)
			}
			shape, others := partLines(r.Description)
			fields := []int64{int64(i), number(shape), number(others), r.Offset, r.Bytes, int64(b.Interior.Dims)}
			for _, field := range append(fields, b.Interior.Lo[:b.Interior.Dims]...) {
				list.blocks = binary.AppendUvarint(list.blocks, uint64(field))
			}
			hull, begun := hulls[list]
			if !begun {
				hull = b.Extent
			}
			hull.include(&b.Extent)
			if hulls[list], list.count = hull, list.count+1; list.count%groupBlocks == 0 {
				list.groups = append(list.groups, group{hull, len(list.blocks)})
				delete(hulls, list)
			}
		}
	}
	for _, list := range l.arrays {
		l.Bytes += cap(list.blocks) + cap(list.groups)*int(unsafe.Sizeof(group{}))
	}
	return l, nil
}

// partLines leaves out the offset, which differs for each block.
func partLines(description string) (shape, others string) {
	for line := range strings.SplitSeq(description, "\n") {
		switch key, _, _ := strings.Cut(line, "="); key {
		case "", "offset":
		case "shape", "halo":
			shape += line + "\n"
		default:
			others += line + "\n"
		}
	}
	return shape, others
}

// Excerpt returns what a plan's Survey and Reads need of the index. It is of no other use,
// since a shard may be in it twice, and each region has the name of its array.
func (l *Lookup) Excerpt(p *Plan) *bundle.Index {
	x := &bundle.Index{}
	for array, w := range p.arrays {
		list, start := l.arrays[array], 0
		if list == nil {
			continue
		}
		for _, g := range list.groups {
			wanted := w.saved.GetSame()
			if w.tree.find(&g.hull, func(int) { wanted = true }); wanted {
				l.addShards(x, array, list.blocks[start:g.end])
			}
			start = g.end
		}
		l.addShards(x, array, list.blocks[start:])
	}
	return x
}

// addShards gives x a shard for each of the listed blocks.
func (l *Lookup) addShards(x *bundle.Index, array string, blocks []byte) {
	next := func() int64 {
		field, length := binary.Uvarint(blocks)
		blocks = blocks[length:]
		return int64(field)
	}
	for len(blocks) > 0 {
		s, shape, others, offset, bytes := l.Index.Shards[next()], l.texts[next()], l.texts[next()], next(), next()
		corner := make([]string, next())
		for d := range corner {
			corner[d] = strconv.FormatInt(next(), 10)
		}
		s.Regions = []bundle.Region{{Name: array, Offset: offset, Bytes: bytes, Description: shape + others + "offset=" + strings.Join(corner, ",")}}
		x.Shards = append(x.Shards, s)
	}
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
