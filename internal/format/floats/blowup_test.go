package floats

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// Each story gives the NaNs in regions of 1,000 values at checkpoints 1, 2, ..., and the ones that are left pinned.
func TestWhichCheckpointsArePinned(t *testing.T) {
	const absent = -1
	for name, story := range map[string]struct {
		u, v      []int64
		values    []int64 // of u, if they change
		reshardAt int
		dismissAt int
		want      []uint64
	}{
		"a land mask":                              {u: []int64{300, 300, 300}},
		"one NaN at sea":                           {u: []int64{300, 300, 301}, want: []uint64{2}},
		"a blow-up that spreads":                   {u: []int64{0, 1, 9, 80, 300, 700, 990, 1000}, v: []int64{0, 0, 0, 0, 0, 0, 5, 1000}, want: []uint64{1}},
		"one that lies still, and then runs":       {u: []int64{0, 1, 1, 1, 1, 1, 1, 900}, v: []int64{0, 0, 0, 0, 0, 0, 0, 900}, want: []uint64{1, 7}},
		"a slow creep with a jump in it":           {u: []int64{0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 5, 900, 900, 900, 900, 901, 901, 901, 901, 902}, want: []uint64{1, 5, 9, 13, 21, 29}},
		"a jump within a quarter of a moving mask": {u: append(slices.Repeat([]int64{210, 200}, 20), 250, 240), want: []uint64{2, 4, 40}},
		"a creep that turns into a blow-up":        {u: []int64{0, 1, 2, 3, 4, 5, 6, 8, 12, 20, 900}, want: []uint64{1, 7}},
		"a new region with a mask":                 {u: []int64{0, 0, 0}, v: []int64{absent, 400, 400}},
		"a mask that is set late":                  {u: []int64{0, 9, 9, 9, 9, 9, 9}, v: []int64{0, 0, 0, 0, 0, 0, 1}, want: []uint64{1, 6}},
		"a mask that moves":                        {u: []int64{300, 320, 290, 290, 280, 270}, v: []int64{0, 0, 0, 0, 0, 1}, want: []uint64{1, 5}},
		"one that moves, and then blows up":        {u: []int64{300, 290, 340, 280, 1000}, want: []uint64{2, 4}},
		"unset at first, and then a creep":         {u: []int64{10, 0, 0, 0, 1, 2, 3}, want: []uint64{4}},
		"all unset at first, and then a creep":     {u: []int64{1000, 0, 1, 2, 3}, want: []uint64{2}},
		"NaNs that come and go, and then a creep":  {u: []int64{0, 9, 0, 9, 0, 9, 0, 9, 0, 9, 0, 1, 2, 3}, want: []uint64{1, 3, 11}},
		"a creep beside a mask that moves":         {u: []int64{5, 6, 7, 6, 7, 6, 7, 6, 7, 6, 7}, v: []int64{0, 0, 0, 0, 0, 0, 1, 2, 3, 4, 5}, want: []uint64{1, 4, 6}},
		"a buffer that fills and is cleared":       {u: slices.Repeat([]int64{1000, 500, 0}, 20), want: []uint64{3, 6, 9}},
		"one that then rests, and blows up":        {u: append(slices.Repeat([]int64{1000, 500, 0}, 20), 0, 0, 0, 1, 2), want: []uint64{3, 6, 63}},
		"a creep under a mask that always moves":   {u: append(slices.Repeat([]int64{100, 90}, 20), 110, 120, 130, 140), want: []uint64{2, 4, 42}},
		"a creep as a mask is resized":             {u: []int64{100, 220, 120, 260, 140}, values: []int64{1000, 2000, 1000, 2000, 1000}, want: []uint64{3}},
		"a mask that is resized":                   {u: []int64{300, 700, 700, 701}, values: []int64{1000, 2000, 2000, 2000}, want: []uint64{3}},
		"a clean region that is resized":           {u: []int64{0, 0, 1}, values: []int64{1000, 2000, 3000}, want: []uint64{2}},
		"a blow-up as a mask is resized":           {u: []int64{300, 1900}, values: []int64{1000, 2000}, want: []uint64{1}},
		"other halos after a reshard":              {u: []int64{300, 310, 310}, values: []int64{1000, 1020, 1020}, reshardAt: 2},
		"one NaN at sea after a reshard":           {u: []int64{300, 301, 301}, reshardAt: 2, want: []uint64{1}},
		"a dismissed one":                          {u: []int64{0, 1, 2, 3, 3}, v: []int64{0, 0, 0, 0, 1}, dismissAt: 3, want: []uint64{1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			parent, pinned := &pb.Record{}, []uint64(nil)
			for i, nonfinite := range story.u {
				record := &pb.Record{Id: uint64(i + 1), Size: parent.Size, Floats: []*pb.Floats{{Name: "u", Values: 1000, Nonfinite: nonfinite}}}
				if story.values != nil {
					record.Floats[0].Values = story.values[i]
				}
				if story.v != nil && story.v[i] != absent {
					record.Floats = append(record.Floats, &pb.Floats{Name: "v", Values: 1000, Nonfinite: story.v[i]})
				}
				if i+1 == story.reshardAt {
					record.Size++
				}
				standing := parent.BlowUps
				if i+1 == story.dismissAt {
					standing = nil
				}
				Follow(record, parent, standing)
				for _, b := range record.BlowUps {
					if b.Id == record.Id {
						pinned = append(slices.DeleteFunc(pinned, func(id uint64) bool { return id+1 == b.Replaces }), b.Clean)
					}
				}
				parent = record
			}
			require.Equal(t, story.want, pinned)
		})
	}
}

func TestTheCheckpointBeforeOtherHalosIsKeptUntilNothingRises(t *testing.T) {
	next := func(parent *pb.Record, values, nonfinite int64) *pb.Record {
		return follow(parent, func(counts tally) { counts.addRegion("u", values, nonfinite) })
	}
	clean := next(&pb.Record{}, 1000, 300)
	doubted := next(next(clean, 1020, 320), 1040, 340)
	require.Empty(t, doubted.BlowUps)
	require.Equal(t, []uint64{clean.Id}, CalmPoints(doubted))
	require.Empty(t, CalmPoints(next(doubted, 1040, 340)))
	require.Equal(t, clean.Id, next(doubted, 1040, 341).BlowUps[0].Calm)
}

func TestEachRegionsFirstGainKeepsItsPin(t *testing.T) {
	parent := &pb.Record{}
	for id := range 200 {
		record := &pb.Record{Id: uint64(id)}
		for region := range 20 {
			record.Floats = append(record.Floats, &pb.Floats{Name: fmt.Sprintf("%02d", region), Values: 1000, Nonfinite: int64(min(1, id/(10*region+1)))})
		}
		Follow(record, parent, parent.BlowUps)
		parent = record
	}
	require.Len(t, parent.BlowUps, 20)
	for i, b := range parent.BlowUps {
		require.Equal(t, []string{fmt.Sprintf("%02d", i)}, b.Regions)
	}
}

// The names become too many at the second checkpoint. One mask shrinks by more than another region gains.
func TestAGainIsSeenAmongAnyNumberOfRegions(t *testing.T) {
	parent := &pb.Record{}
	for step, regions := range []int{maxNames, 5 * maxNames, 5 * maxNames, 5 * maxNames} {
		counts := tally{}
		counts.addRegion("ice", 1000, int64(900-100*step))
		counts.addRegion("salt", 1000, int64(step/3))
		for region := range regions - 2 {
			counts.addRegion(fmt.Sprint(region), 1000, 0)
		}
		record := &pb.Record{Step: int64(step), Floats: counts.list()}
		Follow(record, parent, parent.BlowUps)
		parent = record
	}
	require.Len(t, parent.BlowUps, 1)
	require.Equal(t, "a float region gained NaNs or infinities by step 3", Describe(parent.BlowUps[0]))
}
