package floats

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// Each story gives the NaNs in regions of 1,000 values at checkpoints 1, 2, ..., and the ones that get pinned.
func TestWhichCheckpointsArePinned(t *testing.T) {
	const absent = -1
	for name, story := range map[string]struct {
		u, v      []int64
		values    []int64 // of u, if they change
		reshardAt int
		dismissAt int
		want      []uint64
	}{
		"a land mask":                        {u: []int64{300, 300, 300}},
		"one NaN at sea":                     {u: []int64{300, 300, 301}, want: []uint64{2}},
		"a blow-up that spreads":             {u: []int64{0, 1, 9, 80, 300, 700, 990, 1000}, v: []int64{0, 0, 0, 0, 0, 0, 5, 1000}, want: []uint64{1}},
		"one that lies still, and then runs": {u: []int64{0, 1, 1, 1, 1, 1, 1, 900}, v: []int64{0, 0, 0, 0, 0, 0, 0, 900}, want: []uint64{1}},
		"a new region with a mask":           {u: []int64{0, 0, 0}, v: []int64{absent, 400, 400}},
		"a mask that is set late":            {u: []int64{0, 9, 9, 9, 9, 9, 9}, v: []int64{0, 0, 0, 0, 0, 0, 1}, want: []uint64{1, 6}},
		"a mask that moves":                  {u: []int64{300, 320, 290, 340, 280, 350}, v: []int64{0, 0, 0, 0, 0, 1}, want: []uint64{1, 5}},
		"one that moves, and then blows up":  {u: []int64{300, 290, 340, 280, 1000}, want: []uint64{4}},
		"a buffer that fills and is cleared": {u: []int64{1000, 500, 0, 1000, 500, 0, 1000}},
		"a NaN that comes and goes":          {u: []int64{0, 1, 0, 2, 0, 1, 0, 3}, want: []uint64{1}},
		"a mask that is resized":             {u: []int64{300, 700, 700, 701}, values: []int64{1000, 2000, 2000, 2000}, want: []uint64{3}},
		"a clean region that is resized":     {u: []int64{0, 0, 1}, values: []int64{1000, 2000, 3000}, want: []uint64{2}},
		"a blow-up as a mask is resized":     {u: []int64{300, 1900}, values: []int64{1000, 2000}, want: []uint64{1}},
		"other halos after a reshard":        {u: []int64{300, 310, 310}, reshardAt: 2},
		"a dismissed one":                    {u: []int64{0, 1, 2, 3, 3}, v: []int64{0, 0, 0, 0, 1}, dismissAt: 3, want: []uint64{1, 4}},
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
				if Follow(record, parent, standing); len(record.BlowUps) > len(standing) {
					pinned = append(pinned, record.BlowUps[len(standing)].Clean)
				}
				parent = record
			}
			require.Equal(t, story.want, pinned)
		})
	}
}

func TestRegionsThatGainLongApartPinOnlyAFew(t *testing.T) {
	parent := &pb.Record{}
	for id := range 200 {
		record := &pb.Record{Id: uint64(id)}
		for region := range 20 {
			record.Floats = append(record.Floats, &pb.Floats{Name: fmt.Sprint(region), Values: 1000, Nonfinite: int64(min(1, id/(10*region+1)))})
		}
		Follow(record, parent, parent.BlowUps)
		parent = record
	}
	require.Len(t, parent.BlowUps, maxBlowUps)
	require.Len(t, parent.BlowUps[maxBlowUps-1].Regions, 18)
}

func TestAGainIsSeenAsTheNamesBecomeTooMany(t *testing.T) {
	parent := &pb.Record{Floats: []*pb.Floats{{Name: "u", Values: 5}, {Name: "v", Values: 5}}}
	record := &pb.Record{Step: 7, Floats: []*pb.Floats{{Values: 999, Nonfinite: 1}}}
	Follow(record, parent, nil)
	require.Equal(t, "a float region gained NaNs or infinities by step 7", Describe(record.BlowUps[0]))
}
