package arrays

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/arrays/arraystest"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/part"
	"halyard.example/kedge/internal/format/pb"
)

func encode(cells []int64) []byte {
	data, _ := binary.Append(nil, binary.NativeEndian, cells)
	return data
}

func bundleName(position uint32) string { return fmt.Sprint("bundle ", position) }

// checkpoint is saved blocks, with each in a shard of its own.
type checkpoint struct {
	indexes []*bundle.Index
	shards  [][]byte
	covered map[int64]bool
}

func save(random *rand.Rand, blocks []arraystest.Block, bundles int) *checkpoint {
	c := &checkpoint{covered: map[int64]bool{}}
	for range bundles {
		c.indexes = append(c.indexes, &bundle.Index{})
	}
	for rank, b := range blocks {
		data := encode(b.Saved(c.covered))
		// Most blocks straddle the end of a chunk, often within a cell.
		offset := bundle.ChunkBytes - random.Int64N(min(int64(len(data)), bundle.ChunkBytes)+1)
		c.shards = append(c.shards, append(make([]byte, offset, offset+int64(len(data))), data...))
		x := c.indexes[random.IntN(bundles)]
		x.Shards = append(x.Shards, bundle.Shard{Rank: uint32(rank), Bytes: offset + int64(len(data)), Regions: []bundle.Region{
			{Name: "block", Offset: offset, Bytes: int64(len(data)), Description: b.Description("u")},
		}})
	}
	return c
}

func (c *checkpoint) atlas() (*pb.Atlas, error) {
	var all []*pb.Atlas
	for _, x := range c.indexes {
		a, err := Of(x.Shards)
		if err != nil {
			return nil, err
		}
		all = append(all, a)
	}
	return Join(all, bundleName, nil)
}

// restore fills one node's blocks from the bundles that its wish is routed to, half of the chunks through parts.
func (c *checkpoint) restore(t *testing.T, random *rand.Rand, saved *pb.Atlas, wanted []arraystest.Block) {
	var blocks []*Block
	var targets []*Target
	for _, w := range wanted {
		memory := make([]byte, 8*len(w.Cells()))
		b, err := Parse(bundle.Region{Name: "new", Bytes: int64(len(memory)), Description: w.Description("u")})
		require.NoError(t, err)
		require.NoError(t, Accepts(saved, b))
		blocks, targets = append(blocks, b), append(targets, b.Target(&memory))
	}
	wish, err := Wish(slices.Values(blocks))
	require.NoError(t, err)
	plan := NewPlan(saved, targets)
	positions := NewRouter(saved).Route(wish, 0)
	for _, position := range positions {
		require.NoError(t, plan.Survey(c.indexes[position]))
	}
	plan.Settle()
	for _, position := range positions {
		reads, err := plan.Reads(c.indexes[position])
		require.NoError(t, err)
		for _, ref := range reads.Refs() {
			copies, chunk := reads[ref], bundle.Slice(c.shards[ref.Rank], ref.Chunk)
			question, bytes := part.Ask(copies.Moves, copies.Start, copies.End)
			if random.IntN(2) == 0 {
				copies.Take(chunk)
				continue
			}
			answer, release, err := part.Cut(question, chunk)
			require.NoError(t, err)
			require.Len(t, answer, int(bytes))
			require.NoError(t, part.Paste(copies.Moves, copies.Start, copies.End, answer, copies.Memory))
			answer[random.IntN(len(answer))]++
			require.ErrorIs(t, part.Paste(copies.Moves, copies.Start, copies.End, answer, copies.Memory), bundle.ErrCorrupt)
			release()
		}
	}
	require.NoError(t, plan.Complete())
	for i, w := range wanted {
		want, wantUncovered := w.Restored(c.covered)
		got := encode(slices.Repeat([]int64{arraystest.Unset}, len(want)))
		filled, uncovered := blocks[i].Filled(targets[i])
		for _, m := range filled {
			m.Copy(got, *targets[i].Memory, 0)
		}
		require.Equal(t, encode(want), got)
		require.Equal(t, wantUncovered, uncovered)
	}
}

func randomShape(random *rand.Rand, dims int) (shape []int64) {
	for range dims {
		shape = append(shape, 1+random.Int64N([]int64{200, 30, 12, 7}[dims-1]))
	}
	return shape
}

// Blocks are uneven, in either order, and sometimes absent. The expected memory is worked out cell by cell.
func TestAnyLayoutGetsTheSavedCells(t *testing.T) {
	for seed := range 400 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		global := randomShape(random, 1+seed%4)
		blocks := arraystest.Divide(random, global, 1+random.IntN(12))
		land := seed % 3 / 2 * random.IntN(len(blocks))
		c := save(random, blocks[land:], 1+random.IntN(4))
		saved, err := c.atlas()
		require.NoError(t, err)
		require.Equal(t, land > 0, saved.Arrays[0].Uncovered)
		for node := range slices.Chunk(arraystest.Divide(random, global, 1+random.IntN(12)), 1+random.IntN(4)) {
			c.restore(t, random, saved, node)
		}
		c.restore(t, random, saved, blocks[random.IntN(len(blocks)):]) // those that have not moved keep their own halos
	}
}

func TestBlocksWithNoInteriorGiveTheirHalos(t *testing.T) {
	for seed := range 400 {
		random := rand.New(rand.NewPCG(uint64(seed), 2))
		global := randomShape(random, 1+seed%4)
		blocks := arraystest.Divide(random, global, 2+random.IntN(12))
		for i := range blocks[:len(blocks)/2] {
			b, d := &blocks[i], random.IntN(len(global))
			b.Offset, b.Interior = slices.Clone(b.Offset), slices.Clone(b.Interior)
			b.Offset[d] += random.Int64N(b.Interior[d] + 1)
			b.Interior[d] = 0
		}
		c := save(random, blocks, 1+random.IntN(8))
		saved, err := c.atlas()
		require.NoError(t, err)
		for node := range slices.Chunk(arraystest.Divide(random, global, 1+random.IntN(12)), 1+random.IntN(4)) {
			c.restore(t, random, saved, node)
		}
	}
}

func TestScatteredBlocksAreCoveredRoughlyAndStillFound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	global := []int64{60, 60}
	blocks := arraystest.Divide(random, global, 200)
	c := save(random, blocks[:len(blocks)/2], 1)
	saved, err := c.atlas()
	require.NoError(t, err)
	require.LessOrEqual(t, len(saved.Tilings[0].Owners), maxCover)
	blocks = arraystest.Divide(random, global, 400)
	c.restore(t, random, saved, blocks[:len(blocks)/2])
}

func TestAnyOverlapIsRefused(t *testing.T) {
	for seed := range 200 {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		global := randomShape(random, 1+seed%4)
		// The blocks cover the array, so that any other must overlap one.
		blocks := append(arraystest.Divide(random, global, 1+random.IntN(20)), arraystest.Divide(random, global, 30)[0])
		_, err := save(random, blocks, 1+random.IntN(6)).atlas()
		require.ErrorContains(t, err, `blocks of "u" overlap`)
	}
}

func TestContradictionsAreRefused(t *testing.T) {
	const first = "type=<f8\nshape=4\norder=C\nglobal=8\noffset=0\nhalo=0:0\n"
	const same = "type=<f8\nshape=4\norder=C\nsame=01\n"
	for _, c := range []struct{ first, second, want string }{
		{first, "type=<i8\nshape=4\norder=C\nglobal=8\noffset=4\nhalo=0:0\n", "describe it alike"},
		{first, "type=<f8\nshape=4\norder=C\nglobal=9\noffset=4\nhalo=0:0\n", "describe it alike"},
		{first, same, "describe it alike"},
		{same, "type=<f8\nshape=4\norder=C\nsame=02\n", "hold different bytes"},
		{first, "type=<f8\nshape=4\norder=C\nglobal=8\noffset=5\nhalo=0:0\n", "impossible description"},
		{first, "type=<f8\nshape=5\norder=C\nglobal=8\noffset=4\nhalo=0:1\n", "impossible description"},
		{first, "type=<f8\nshape=4\norder=C\nglobal=8\noffset=4\nhalo=3:3\n", "impossible description"},
		{first, "type=\nglobal=8\n", "impossible description"},
	} {
		shards := []bundle.Shard{
			{Rank: 0, Regions: []bundle.Region{{Name: "u", Bytes: 32, Description: c.first}}},
			{Rank: 1, Regions: []bundle.Region{{Name: "u", Bytes: 32, Description: c.second}}},
		}
		_, err := Of(shards)
		require.ErrorContains(t, err, c.want)
		_, err = (&checkpoint{indexes: []*bundle.Index{{Shards: shards[:1]}, {Shards: shards[1:]}}}).atlas()
		require.ErrorContains(t, err, c.want)
	}
}

func TestOutputsAreArraysUntilTheyAreTheRanksOwn(t *testing.T) {
	for name, c := range map[string]struct {
		ranks    int
		path     func(rank int) string
		portable bool
	}{
		"a few":                  {8, func(rank int) string { return fmt.Sprint("out.", rank) }, true},
		"too many":               {MaxArrays + 9, func(rank int) string { return fmt.Sprint("out.", rank) }, false},
		"one name on every rank": {8, func(int) string { return "out" }, false},
	} {
		for _, perBundle := range []int{1, 3, c.ranks} {
			saved := &checkpoint{}
			for rank := range c.ranks {
				if rank%perBundle == 0 {
					saved.indexes = append(saved.indexes, &bundle.Index{})
				}
				x := saved.indexes[rank/perBundle]
				x.Shards = append(x.Shards, bundle.Shard{Rank: uint32(rank), Regions: []bundle.Region{
					{Name: c.path(rank), Bytes: 24, Description: fmt.Sprintf("type=<i8\nshape=3\norder=C\nsame=%x\noutput=1\n", rank)},
					{Name: "time", Bytes: 8, Description: "type=<f8\nshape=\norder=C\nsame=1\n"},
				}})
			}
			a, err := saved.atlas()
			require.NoError(t, err, name)
			require.Equal(t, c.portable, Portable(a), name)
			require.NotNil(t, Find(a, "time"), name)
		}
	}
}

func oneRankEach(regions ...[]bundle.Region) *checkpoint {
	c := &checkpoint{}
	for rank, own := range regions {
		c.indexes = append(c.indexes, &bundle.Index{Shards: []bundle.Shard{{Rank: uint32(rank), Bytes: 16, Regions: own}}})
	}
	return c
}

func TestTooManyArraysBindTheLayout(t *testing.T) {
	counters := func(from, to, sum int) (regions []bundle.Region) {
		for i := from; i < to; i++ {
			regions = append(regions, bundle.Region{Name: fmt.Sprint("n", i), Bytes: 8, Description: fmt.Sprintf("type=<i8\nshape=\norder=C\nsame=%x\n", sum)})
			sum = 1
		}
		return regions
	}
	for _, c := range []*checkpoint{
		oneRankEach(counters(0, 5001, 1), counters(0, 5000, 1)),
		oneRankEach(counters(0, 9, 1), counters(0, 5000, 1)),
		oneRankEach(counters(0, 3000, 1), counters(3000, 6000, 1), counters(0, 9, 1)),
		{indexes: []*bundle.Index{{Shards: []bundle.Shard{{Regions: counters(0, 5001, 1)}, {Rank: 1, Regions: counters(0, 5000, 1)}}}}},
	} {
		_, err := c.atlas()
		require.ErrorIs(t, err, errUnevenCrowd)
	}
	a, err := oneRankEach(counters(0, 5000, 1), counters(0, 5000, 1)).atlas()
	require.NoError(t, err)
	require.Empty(t, a.Arrays)
	require.NotEmpty(t, a.Undescribed)
	a, err = oneRankEach(counters(0, MaxArrays, 1), counters(0, MaxArrays, 1)).atlas()
	require.NoError(t, err)
	require.True(t, Portable(a))
	_, err = oneRankEach(counters(0, 5000, 1), counters(0, 5000, 2)).atlas()
	require.ErrorContains(t, err, "hold different bytes")
}

func TestIntegersAndQuadruplePrecisionDiffer(t *testing.T) {
	sum := func(floats string) []bundle.Region {
		return []bundle.Region{{Name: "sum", Bytes: 16, Description: "type=|V16\n" + floats + "shape=\norder=C\nsame=1\n"}}
	}
	quad, integer, plain := sum("floats=binary128\n"), sum("floats=none\n"), sum("")
	_, err := oneRankEach(quad, integer).atlas()
	require.ErrorContains(t, err, "describe it alike")
	saved := oneRankEach(quad)
	a, err := saved.atlas()
	require.NoError(t, err)
	b, _ := Parse(plain[0])
	require.NoError(t, Accepts(a, b))
	b, _ = Parse(integer[0])
	require.ErrorContains(t, Accepts(a, b), "was saved as")

	a.Arrays[0].Floats = "" // as release 0.5.0 recorded it
	_, err = NewPlan(a, []*Target{b.Target(nil)}).Reads(saved.indexes[0])
	require.ErrorContains(t, err, "was saved as")
}
