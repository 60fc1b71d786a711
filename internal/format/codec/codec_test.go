package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const chunkBytes = 2 << 20

type example struct {
	name     string
	data     []byte
	id       ID
	minRatio float64
}

func bytesOf(order binary.ByteOrder, values any) []byte {
	data, _ := binary.Append(nil, order, values)
	return data
}

// waves is a smooth field in rows of 360, with land.
func waves[F float32 | float64](n int, noise float64) []F {
	random, values := rand.New(rand.NewPCG(1, 2)), make([]F, n)
	for i := range values {
		x, y := float64(i%360)/57, float64(i/360)/41
		if math.Sin(x+1)*math.Cos(y/2) < 0.6 {
			values[i] = F(10*math.Sin(x)*math.Cos(y) + math.Sin(3*x+2*y) + noise*random.NormFloat64())
		}
	}
	return values
}

func examples() []example {
	noise := make([]byte, chunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var text []byte
	counts := make([]int32, chunkBytes/4)
	for i := range counts {
		counts[i] = int32(i/3) + int32(noise[i]%4)
		if len(text) < chunkBytes-100 {
			text = fmt.Appendf(text, "step %d of the run has residual %d\n", i, noise[i])
		}
	}
	little, smooth := binary.LittleEndian, waves[float64](chunkBytes/8, 0)
	filled, widened, uniform := waves[float64](chunkBytes/8, 0.01), waves[float64](chunkBytes/8, 0.01), make([]float64, chunkBytes/8)
	islands := slices.Clone(filled)
	for i, value := range filled {
		if islands[i] = value + 20; i%5 < 2 {
			islands[i] = math.NaN()
		}
		filled[i], widened[i] = cmp.Or(value, -1e34), float64(float32(value))
		uniform[i] = float64(little.Uint64(noise[8*i:])>>11) / (1 << 53)
	}
	partly, mask := waves[float64](chunkBytes/8, 0.01), make([]float32, chunkBytes/4)
	copy(partly[len(partly)*2/3:], partly)
	for i := 0; i < len(mask); i += 500 + int(noise[i]) {
		mask[i] = float32(1+noise[i+1]%3) / 3
	}
	return []example{
		{"smooth64", bytesOf(little, smooth), Lanes, 1.7},
		{"smooth64-big", bytesOf(binary.BigEndian, smooth), Lanes, 1.7},
		{"smooth64-unaligned", bytesOf(little, smooth)[3:], Lanes, 1.7},
		{"noisy64", bytesOf(little, waves[float64](chunkBytes/8, 0.01)), Lanes, 1.4},
		{"filled64", bytesOf(little, filled), Lanes, 1.4},
		{"islands64", bytesOf(little, islands), Lanes, 1.4},
		{"widened64", bytesOf(little, widened), Lanes, 3},
		{"smooth32", bytesOf(little, waves[float32](chunkBytes/4, 0)), Lanes, 3.2},
		{"noisy32", bytesOf(little, waves[float32](chunkBytes/4, 0.01)), Lanes, 1.75},
		{"int32", bytesOf(little, counts), Lanes, 6},
		{"partly-copied64", bytesOf(little, partly), Zstd, 1.5},
		{"nearly-empty32", bytesOf(little, mask), Zstd, 300},
		{"text", text, Zstd, 5},
		{"zeros", make([]byte, chunkBytes), Lanes, 100000},
		{"random64", bytesOf(little, uniform), Raw, 1},
		{"random", noise, Raw, 1},
	}
}

// store returns what a bundle would hold of a chunk.
func store(room, chunk []byte) ([]byte, ID) {
	if encoded, id := Encode(room[:0], chunk); id != Raw {
		return encoded, id
	}
	return chunk, Raw
}

// roundTrip returns the encoded size.
func roundTrip(t require.TestingT, data []byte) int {
	encoded, id := Encode([]byte("kept"), data)
	require.Equal(t, "kept", string(encoded[:4]))
	if id == Raw {
		require.Len(t, encoded, 4)
		return len(data)
	}
	require.Less(t, len(encoded)-4, len(data))
	decoded := bytes.Repeat([]byte{0xaa}, len(data))
	require.NoError(t, Decode(decoded, encoded[4:], id))
	require.True(t, bytes.Equal(data, decoded), "codec %d changed the data", id)
	return len(encoded) - 4
}

func TestSamplesShrinkAndComeBack(t *testing.T) {
	for _, s := range examples() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			_, id := Encode(nil, s.data)
			require.Equal(t, s.id, id)
			size, w := roundTrip(t, s.data), takeWorkspace()
			defer w.release()
			require.GreaterOrEqual(t, float64(len(s.data))/float64(size), s.minRatio)
			require.LessOrEqual(t, size, len(w.encoder.EncodeAll(s.data, nil)))
		})
	}
}

var special = []uint64{0, signBit, 1, signBit | 1, 1<<63 - 1, 1<<64 - 1, 0x7ff0 << 48, 0xfff0 << 48, 0x7ff0<<48 | 1, 0x7fef<<48 | 1, 0x3ff0 << 48}

func TestSpecialValuesComeBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		words := rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom(special), rapid.Uint64()), 3, 200).Draw(t, "words")
		data := bytes.Repeat(bytesOf(binary.LittleEndian, words), rapid.IntRange(1, 400).Draw(t, "repeats"))
		roundTrip(t, data[:len(data)-rapid.IntRange(0, 7).Draw(t, "cut")])
	})
}

// No piece of a sample holds both a level and its copy.
func TestCopiedLevelsShrinkAsWithZstd(t *testing.T) {
	w := takeWorkspace()
	defer w.release()
	for _, level := range []int{4608, 9001, 60000} {
		for _, data := range [][]byte{
			bytesOf(binary.BigEndian, slices.Repeat(waves[float64](level, 0.01), chunkBytes/8/level)),
			bytesOf(binary.LittleEndian, slices.Repeat(waves[float32](level, 0.01), chunkBytes/4/level)),
		} {
			require.LessOrEqual(t, roundTrip(t, data), len(w.encoder.EncodeAll(data, nil)), "levels of %d", level)
		}
	}
}

// An agent collects garbage often, and on the ranks' cores.
func TestNumbersLeaveNoGarbage(t *testing.T) {
	room, decoded := make([]byte, chunkBytes), make([]byte, chunkBytes)
	for _, s := range examples() {
		if s.id != Zstd {
			require.Zero(t, testing.AllocsPerRun(3, func() {
				encoded, id := store(room, s.data)
				_ = Decode(decoded[:len(s.data)], encoded, id)
			}), s.name)
		}
	}
}

func TestWrongSizeOrFormatIsAnError(t *testing.T) {
	for _, s := range examples() {
		encoded, id := store(nil, s.data)
		require.Error(t, Decode(make([]byte, len(s.data)+8), encoded, id), s.name)
		require.Error(t, Decode(make([]byte, len(s.data)-8), encoded, id), s.name)
		require.Error(t, Decode(make([]byte, len(s.data)), encoded[:len(encoded)-1], id), s.name)
	}
	require.ErrorContains(t, Decode(nil, nil, 99), "newer kedge")
}

// Any bytes come back, and as an encoding they give the same result on every processor.
func FuzzCodec(f *testing.F) {
	f.Add([]byte{}, uint16(0))
	for _, s := range examples() {
		encoded, _ := Encode(nil, s.data[:5000])
		f.Add(encoded, uint16(5000))
		f.Add(s.data[:5000], uint16(0))
	}
	for _, stored := range fixtures(f) {
		f.Add(stored.encoded, uint16(stored.size))
	}
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		for id := range Lanes + 1 {
			onEachProcessor(t, func() []byte {
				decoded := fenced(t, make([]byte, size))
				return result(decoded, Decode(decoded, fenced(t, data), id))
			})
		}
		roundTrip(t, data)
	})
}

// BenchmarkCodec also measures, in both byte orders, the *.f64be files in $KEDGE_BENCH_DATA.
func BenchmarkCodec(b *testing.B) {
	all := examples()
	files, _ := filepath.Glob(filepath.Join(os.Getenv("KEDGE_BENCH_DATA"), "*.f64be"))
	for _, file := range files {
		big, err := os.ReadFile(file)
		require.NoError(b, err)
		little := bytes.Clone(big)
		for word := range slices.Chunk(little, 8) {
			slices.Reverse(word)
		}
		all = append(all, example{name: filepath.Base(file), data: big}, example{name: filepath.Base(file) + "-little", data: little})
	}
	w := takeWorkspace()
	for _, s := range all {
		chunks := slices.Collect(slices.Chunk(s.data, chunkBytes))
		encoded, ids, out := make([][]byte, len(chunks)), make([]ID, len(chunks)), make([]byte, chunkBytes)
		measure := func(name string, step func(i int)) {
			b.Run(s.name+"/"+name, func(b *testing.B) {
				b.SetBytes(int64(len(s.data)))
				for b.Loop() {
					for i := range chunks {
						step(i)
					}
				}
				b.ReportMetric(float64(len(s.data))/float64(len(slices.Concat(encoded...))), "ratio")
			})
		}
		rooms := slices.Collect(slices.Chunk(make([]byte, 2*chunkBytes*len(chunks)), 2*chunkBytes))
		measure("zstd", func(i int) { encoded[i] = w.encoder.EncodeAll(chunks[i], rooms[i][:0]) })
		measure("encode", func(i int) { encoded[i], ids[i] = store(rooms[i], chunks[i]) })
		measure("decode", func(i int) { require.NoError(b, Decode(out[:len(chunks[i])], encoded[i], ids[i])) })
		for _, chunk := range chunks {
			roundTrip(b, chunk)
		}
	}
}

// columns is a field on an unstructured mesh: each point's levels lie together, with zeros below its floor. In some waters all points are alike.
func columns(points int) []float64 {
	const levels = 47
	random, values := rand.New(rand.NewPCG(3, 4)), make([]float64, points*levels)
	for point := range points {
		for level := range 30 + int(10*math.Sin(float64(point)/23)) {
			if values[point*levels+level] = float64(point/400) + 22*math.Exp(-float64(level)/11); point/40%2 == 0 {
				values[point*levels+level] += math.Sin(float64(point)/9) + 0.01*random.NormFloat64()
			}
		}
	}
	return values
}

func TestHasteLeavesZstdToChunksThatItWouldShrinkMuch(t *testing.T) {
	unseen := Observer{Original: func(int, []byte) {}, Encoded: func(int, []byte) {}}
	mesh := bytesOf(binary.LittleEndian, columns(chunkBytes/8/47))
	hasty, id, err := Pack(nil, mesh, Hasty, unseen)
	require.NoError(t, err)
	require.Equal(t, Lanes, id)
	var s survey
	require.True(t, s.zstdPays(mesh, hasty, detect(mesh), Thorough))
	require.False(t, s.zstdPays(mesh, hasty, detect(mesh), Hasty))
	require.Less(t, len(hasty)-roundTrip(t, mesh), len(mesh)/10)

	text, err := os.ReadFile("codec.go")
	require.NoError(t, err)
	for _, data := range [][]byte{bytesOf(binary.BigEndian, slices.Repeat(waves[float64](60000, 0.01), 4)), text} {
		hasty, _, err := Pack(nil, data, Hasty, unseen)
		require.NoError(t, err)
		require.Equal(t, roundTrip(t, data), len(hasty))
	}
}
