package floats

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// naive decodes each value.
func naive(name string, data []byte) (n int64) {
	order := map[byte]binary.ByteOrder{'<': binary.LittleEndian, '>': binary.BigEndian}[name[0]]
	for value := range slices.Chunk(data, int(formats[name].bytes)) {
		var x float64
		switch len(value) {
		case 8:
			x = math.Float64frombits(order.Uint64(value))
		case 4:
			x = float64(math.Float32frombits(order.Uint32(value)))
		default:
			if order.Uint16(value)>>10&31 == 31 {
				x = math.NaN()
			}
		}
		if math.IsNaN(x) || math.IsInf(x, 0) {
			n++
		}
	}
	return n
}

func TestCountsAgreeWithDecodingHoweverTheShardIsCut(t *testing.T) {
	nearlySet := rapid.SampledFrom([]byte{0, 0xff, 0xff, 0x7f, 0xf0, 0xe0, 0x80, 0x7c, 0x7e, 0xfe})
	rapid.Check(t, func(t *rapid.T) {
		var shard []byte
		var regions []bundle.Region
		var want []*pb.Floats
		for i := range rapid.IntRange(1, 5).Draw(t, "regions") {
			name := rapid.SampledFrom([]string{"<f2", ">f2", "<f4", ">f4", "<f8", ">f8", "<c8", ">c8", "<c16", ">c16", "<i8"}).Draw(t, "type")
			size, values := 8, rapid.IntRange(0, 200).Draw(t, "values")
			if f := formats[name]; f != nil {
				size = int(f.bytes)
			}
			data := rapid.SliceOfN(nearlySet, size*values, size*values).Draw(t, "data")
			regions = append(regions, bundle.Region{Name: fmt.Sprint(i), Offset: int64(len(shard)), Bytes: int64(len(data)), Description: "shape=1\ntype=" + name + "\n"})
			shard = slices.Concat(shard, data, make([]byte, -len(data)&63))
			if f := formats[name]; f != nil {
				want = append(want, &pb.Floats{Name: fmt.Sprint(i), Values: int64(values), Nonfinite: naive(name, data), Regions: 1, Affected: min(1, naive(name, data))})
				require.Equal(t, naive(name, data), f.countWords(data))
			}
		}
		c, piece := NewCounter(regions), 8*rapid.IntRange(1, 100).Draw(t, "piece")
		for offset := 0; offset < len(shard); offset += piece {
			c.Count(int64(offset), shard[offset:min(offset+piece, len(shard))])
		}
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(Report([]*Counter{c})))
	})
}

func TestALongRunOfNaNsDoesNotOverflow(t *testing.T) {
	require.EqualValues(t, 4<<20, formats["<f2"].count(slices.Repeat([]byte{0xff}, 8<<20)))
}

func TestManyNamesAreSummedAlikeWhereverTheRanksAre(t *testing.T) {
	counter := func(first, names int) *Counter {
		var regions []bundle.Region
		for i := range names {
			regions = append(regions, bundle.Region{Name: fmt.Sprint(first + i), Offset: 64 * int64(i), Bytes: 8, Description: "type=<f8"})
		}
		return NewCounter(regions)
	}
	a, b, c := counter(0, maxNames), counter(maxNames, 1), counter(0, 1)
	var sums [][]*pb.Floats
	for _, nodes := range [][2][]*Counter{{{a, b}, {c}}, {{a, c}, {b}}} {
		sum := Sum([]*pb.Bundle{{Floats: Report(nodes[0])}, {Floats: Report(nodes[1])}})
		require.True(t, grouped(sum))
		require.LessOrEqual(t, len(sum), maxNames)
		sums = append(sums, sum)
	}
	require.Equal(t, sums[0], sums[1])
}

// BenchmarkCount gives the cost of counting beside that of hashing, over more than the caches hold.
func BenchmarkCount(b *testing.B) {
	shard, f := slices.Repeat([]byte{1}, 1<<30), formats["<f8"]
	for _, piece := range []int{256 << 10, bundle.ChunkBytes} {
		for _, way := range []struct {
			name  string
			count func([]byte) int64
		}{{"hash", func([]byte) int64 { return 0 }}, {"hash+vectors", f.count}, {"hash+words", f.countWords}} {
			b.Run(fmt.Sprintf("%dKiB/%s", piece>>10, way.name), func(b *testing.B) {
				for b.Loop() {
					for data := range slices.Chunk(shard, piece) {
						bundle.Sum(data)
						way.count(data)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Milliseconds())/float64(b.N), "ms/GiB")
			})
		}
	}
}
