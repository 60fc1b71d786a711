package floats

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// follow returns the record after parent, with the regions that count adds.
func follow(parent *pb.Record, count func(tally)) *pb.Record {
	counts := tally{}
	count(counts)
	record := &pb.Record{Id: parent.Id + 1, Size: parent.Size, Floats: counts.list()}
	Follow(record, parent, parent.BlowUps)
	return record
}

func cleanOnes(record *pb.Record) (ids []uint64) {
	for _, b := range record.BlowUps {
		ids = append(ids, b.Clean)
	}
	return ids
}

func TestABlowUpAmongHarmlessNaNsKeepsItsPin(t *testing.T) {
	for harmless := range 10 {
		record, ruinedAt := &pb.Record{}, uint64(10*harmless+15)
		for range 200 {
			record = follow(record, func(c tally) {
				for i := range uint64(20) {
					c.addRegion(fmt.Sprint("diagnostic", i), 1000, int64(min(1, record.Id/(10*i+9))))
				}
				c.addRegion("u", 1000, 1000*int64(min(1, record.Id/(ruinedAt-1))))
			})
		}
		require.Contains(t, cleanOnes(record), ruinedAt-1)
		require.Len(t, record.BlowUps, 21, "one for each region")
	}
}

func TestAMovingMaskHasACalmPointFromBeforeTheBlowUp(t *testing.T) {
	const ruinedAt = 101
	for name, mask := range map[string]func(id int64) int64{
		"a tide":    func(id int64) int64 { return 2000 + 100*(id%2) },
		"a season":  func(id int64) int64 { return 2000 + 20*max(id%12, 12-id%12) },
		"a melting": func(id int64) int64 { return max(2000, 3000-10*id) + 30*(id%2) },
	} {
		t.Run(name, func(t *testing.T) {
			record := &pb.Record{}
			for id := int64(1); id < ruinedAt+14; id++ {
				record = follow(record, func(c tally) { c.addRegion("u", 100_000, mask(id)+int64(1)<<max(0, id-ruinedAt+1)/2) })
			}
			b := record.BlowUps[len(record.BlowUps)-1]
			require.Greater(t, b.Clean, uint64(ruinedAt), "the mask hides the first NaNs")
			require.Less(t, b.Calm, uint64(ruinedAt))
			require.Greater(t, b.Calm, uint64(ruinedAt-13))
		})
	}
}

func TestNaNsThatHideInAMovingMaskLeaveItsBaseBehind(t *testing.T) {
	record := &pb.Record{}
	for id := int64(1); id < 80; id++ {
		record = follow(record, func(c tally) { c.addRegion("u", 1000, 200+10*(id%2)+id/41) })
	}
	require.Equal(t, []uint64{40, 78}, CalmPoints(record))
}

func TestManyMasksShareAFewCalmPointsThatAdvance(t *testing.T) {
	record := &pb.Record{}
	for id := range int64(300) {
		record = follow(record, func(c tally) {
			for i := range int64(10) {
				c.addRegion(fmt.Sprint(i), 1000, 100+(id+i)%10)
			}
		})
		require.LessOrEqual(t, len(CalmPoints(record)), maxCalm)
	}
	require.Greater(t, CalmPoints(record)[0], uint64(270))
	for range settledAfter + 1 {
		record = follow(record, func(c tally) { c.addRegion("0", 1000, 100) })
	}
	require.Empty(t, CalmPoints(record), "a mask at rest costs no room")
}

func TestShrinkingMasksInItsGroupDoNotHideAFirstNaN(t *testing.T) {
	record := &pb.Record{}
	for id := range int64(20) {
		record = follow(record, func(c tally) {
			for i := range 8 * maxNames {
				c.addRegion(fmt.Sprint("ice", i), 100, 90-2*id)
			}
			c.addRegion("u", 1000, id/15)
		})
	}
	require.Equal(t, []uint64{15}, cleanOnes(record))
}

func TestAnArrayThatHealsDoesNotHideAFirstNaNInItsGroup(t *testing.T) {
	twin := 0
	for crc32.ChecksumIEEE(fmt.Append(nil, "ice", twin))%maxNames != crc32.ChecksumIEEE([]byte("u"))%maxNames {
		twin++
	}
	record := &pb.Record{}
	for id := range int64(20) {
		record = follow(record, func(c tally) {
			for i := range maxNames {
				c.addRegion(fmt.Sprint("land", i), 100, 50)
			}
			c.addRegion(fmt.Sprint("ice", twin), 100, 1-id/15)
			c.addRegion("u", 1000, id/15)
		})
	}
	require.Equal(t, []uint64{15}, cleanOnes(record))
}

func TestBlocksAreCountedUnderTheirArray(t *testing.T) {
	report := Report([]*Counter{NewCounter([]bundle.Region{
		{Name: "u[0:1]", Bytes: 8, Description: "type=<f8\narray=u\n"}, {Name: "u[1:2]", Offset: 64, Bytes: 8, Description: "type=<f8\narray=u\n"}})})
	require.Equal(t, fmt.Sprint([]*pb.Floats{{Name: "u", Values: 2, Regions: 2}}), fmt.Sprint(report))
}

func TestLongDoublesAreCountedHoweverTheShardIsCut(t *testing.T) {
	set := longDouble.exponent
	var shard []byte
	for _, word := range []uint64{0, set, set & (set - 1), ^uint64(0), ^set, set} {
		// The first half has no bit of the exponent.
		shard = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(shard, ^uint64(0)), word)
	}
	for _, piece := range []int{8, 16, 24} {
		c, offset := NewCounter([]bundle.Region{{Name: "u", Bytes: int64(len(shard)), Description: "type=<f16\n"}}), 0
		for data := range slices.Chunk(shard, piece) {
			c.Count(int64(offset), data)
			offset += len(data)
		}
		require.EqualValues(t, 3, Report([]*Counter{c})[0].Nonfinite)
	}
}

func TestTheRecordsOfEarlierReleasesRaiseOnlyTrueAlarms(t *testing.T) {
	old := func(name string, values, nonfinite int64) *pb.Floats {
		return &pb.Floats{Name: name, Values: values, Nonfinite: nonfinite}
	}
	var many []*pb.Floats
	for i := range 2000 {
		many = append(many, old(fmt.Sprintf("u%04d", i), 5, int64(i/1700)))
	}
	moving := old("u[1]", 5000, 280)
	moving.Falls, moving.Worst = movingAfter, 0.06
	// Each has become an array u of 10,000 values, with a mask of 300.
	for name, floats := range map[string][]*pb.Floats{
		"the same name":               {old("u", 10_000, 300)},
		"release 0.2.0":               {old("", 10_000, 300)},
		"blocks":                      {old("u[0]", 5000, 0), old("u[1]", 5000, 300)},
		"a block with its array name": {old("u", 5000, 0), old("u2", 5000, 300)},
		"blocks in groups":            group(many),
		"blocks whose mask moves":     {old("u[0]", 5000, 0), moving},
	} {
		for _, ruined := range []int64{0, 9000} {
			for _, added := range []int64{0, 50} {
				record := follow(&pb.Record{Id: 7, Floats: floats}, func(c tally) {
					c.addRegion("u", 10_000, 300+ruined)
					c.addRegion("long doubles", added, added)
				})
				record = follow(record, func(c tally) { c.addRegion("u", 10_000, 300+ruined) })
				if ruined == 0 {
					require.Empty(t, record.BlowUps, name)
				} else {
					require.Equal(t, []uint64{7}, cleanOnes(record), name)
				}
			}
		}
	}
}
