package arrays

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// ocean is a job of 128 ranks on each node, whose fields have 8,640 x 4,320 x 50 cells.
type ocean struct {
	across, along int64 // ranks
	fields        int
	roundRobin    bool
}

func (o ocean) nodes() int { return int(o.across * o.along / 128) }

func (o ocean) index(node int) *bundle.Index {
	x := &bundle.Index{}
	for i := range 128 {
		rank := int64(node*128 + i)
		if o.roundRobin {
			rank = int64(i*o.nodes() + node)
		}
		col, row := rank%o.across, rank/o.across
		x0, y0 := 8640*col/o.across, 4320*row/o.along
		nx, ny := 8640*(col+1)/o.across-x0+4, 4320*(row+1)/o.along-y0+4
		description := fmt.Sprintf("type=<f8\nshape=%d,%d,50\norder=F\nglobal=8640,4320,50\noffset=%d,%d,0\nhalo=2:2,2:2,0:0\n", nx, ny, x0, y0)
		s := bundle.Shard{Rank: uint32(rank)}
		for field := range o.fields {
			s.Regions = append(s.Regions, bundle.Region{Name: fmt.Sprint("field", field), Offset: s.Bytes, Bytes: 8 * nx * ny * 50, Description: description})
			s.Bytes += 8 * nx * ny * 50
		}
		x.Shards = append(x.Shards, s)
	}
	return x
}

func (o ocean) atlases(t testing.TB) (all []*pb.Atlas) {
	for node := range o.nodes() {
		a, err := Of(o.index(node).Shards)
		require.NoError(t, err)
		all = append(all, a)
	}
	return all
}

func (o ocean) wish(t testing.TB, node int) (wish *pb.Atlas, targets []*Target) {
	var blocks []*Block
	for _, s := range o.index(node).Shards {
		for _, r := range s.Regions {
			b, _ := Parse(r)
			blocks, targets = append(blocks, b), append(targets, b.Target(nil))
		}
	}
	wish, err := Wish(slices.Values(blocks))
	require.NoError(t, err)
	return wish, targets
}

// plan is one node's work, without the making of the indexes.
func (o ocean) plan(t testing.TB, saved *pb.Atlas, positions []int, targets []*Target) (took time.Duration) {
	p := NewPlan(saved, targets)
	for _, position := range positions {
		x := o.index(position)
		start := time.Now()
		_, err := p.Reads(x)
		took += time.Since(start)
		require.NoError(t, err)
	}
	require.NoError(t, p.Complete())
	return took
}

func TestTheLeaderKeepsNothingForEachOf262144Ranks(t *testing.T) {
	old, next := ocean{across: 512, along: 512, fields: 1}, ocean{across: 640, along: 384, fields: 1}
	saved, err := Join(old.atlases(t), bundleName, nil)
	require.NoError(t, err)
	require.Len(t, saved.Tilings[0].Owners, old.nodes())
	wish, targets := next.wish(t, 1001)
	positions := NewRouter(saved).Route(wish, 0)
	require.LessOrEqual(t, len(positions), 8)
	old.plan(t, saved, positions, targets)
}

// BenchmarkPlanning goes from 262,144 ranks to 245,760, with 20 fields.
func BenchmarkPlanning(b *testing.B) {
	for _, roundRobin := range []bool{false, true} {
		b.Run(fmt.Sprint("round-robin=", roundRobin), func(b *testing.B) {
			old, next := ocean{512, 512, 20, roundRobin}, ocean{640, 384, 20, roundRobin}
			timed := func(unit string, work func()) {
				start := time.Now()
				work()
				b.ReportMetric(time.Since(start).Seconds()*1e3, unit)
			}
			atlases, shards := old.atlases(b), old.index(1001).Shards
			timed("ms-node-checkpoint", func() { _, _ = Of(shards) })
			var saved *pb.Atlas
			timed("ms-leader-first-commit", func() { saved, _ = Join(atlases, bundleName, nil) })
			timed("ms-leader-later-commit", func() { saved, _ = Join(atlases, bundleName, saved) })
			var wishes []*pb.Atlas
			for node := range next.nodes() {
				wish, _ := next.wish(b, node)
				wishes = append(wishes, wish)
			}
			router := NewRouter(saved)
			timed("ms-leader-routes", func() {
				for _, wish := range wishes {
					router.Route(wish, 0)
				}
			})
			wish, targets := next.wish(b, 1001)
			positions := router.Route(wish, 0)
			b.ReportMetric(old.plan(b, saved, positions, targets).Seconds()*1e3, "ms-node-plan")
			b.ReportMetric(float64(len(positions)), "bundles")
			b.ReportMetric(float64(proto.Size(saved)), "record-bytes")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// squares returns an index with the tiles of a square array, in rows or in columns.
func squares(side int, byColumns bool) *bundle.Index {
	s := bundle.Shard{}
	for tile := range side * side {
		row, column := tile/side, tile%side
		if byColumns {
			row, column = column, row
		}
		description := fmt.Sprintf("type=<f4\nshape=6,6\narray=u\nglobal=%d,%d\noffset=%d,%d\nhalo=1:1,1:1\n", 4*side, 4*side, 4*row, 4*column)
		s.Regions, s.Bytes = append(s.Regions, bundle.Region{Name: fmt.Sprint("u", tile), Offset: s.Bytes, Bytes: 144, Description: description}), s.Bytes+144
	}
	return &bundle.Index{Shards: []bundle.Shard{s}}
}

func TestPlansOfAFewTilesEachLookAtFewOthers(t *testing.T) {
	const side, plans = 256, 16
	x := squares(side, false)
	own, err := Of(x.Shards)
	require.NoError(t, err)
	saved, err := Join([]*pb.Atlas{own}, bundleName, nil)
	require.NoError(t, err)
	lookup, err := NewLookup(x)
	require.NoError(t, err)
	require.Less(t, lookup.Bytes, 32*side*side)
	for _, byColumns := range []bool{false, true} {
		looked := 0
		for regions := range slices.Chunk(squares(side, byColumns).Shards[0].Regions, side*side/plans) {
			var targets []*Target
			for _, r := range regions {
				b, _ := Parse(r)
				targets = append(targets, b.Target(nil))
			}
			p := NewPlan(saved, targets)
			excerpt := lookup.Excerpt(p)
			_, err := p.Reads(excerpt)
			require.NoError(t, err)
			require.NoError(t, p.Complete())
			looked += len(excerpt.Shards)
		}
		require.LessOrEqual(t, looked, 4*side*side)
	}
}
