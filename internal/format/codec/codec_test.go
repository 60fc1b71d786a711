package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const chunkBytes = 2 << 20

type example struct {
	name     string
	data     []byte
	minRatio float64
}

func pack(order binary.ByteOrder, values any) []byte {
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
	return []example{
		{"smooth64", pack(little, smooth), 1.7},
		{"smooth64-big", pack(binary.BigEndian, smooth), 1.7},
		{"smooth64-unaligned", pack(little, smooth)[3:], 1.7},
		{"noisy64", pack(little, waves[float64](chunkBytes/8, 0.01)), 1.4},
		{"smooth32", pack(little, waves[float32](chunkBytes/4, 0)), 3.5},
		{"noisy32", pack(little, waves[float32](chunkBytes/4, 0.01)), 1.85},
		{"int32", pack(little, counts), 3},
		{"text", text, 5},
		{"zeros", make([]byte, chunkBytes), 1000},
		{"random", noise, 1},
	}
}

// roundTrip returns the encoded size.
func roundTrip(t require.TestingT, data []byte) int {
	encoded, id := Encode([]byte("kept"), data)
	require.Equal(t, "kept", string(encoded[:4]))
	require.LessOrEqual(t, len(encoded)-4, len(data))
	decoded := bytes.Repeat([]byte{0xaa}, len(data))
	require.NoError(t, Decode(decoded, encoded[4:], id))
	require.True(t, bytes.Equal(data, decoded), "codec %d changed the data", id)
	return len(encoded) - 4
}

func TestSamplesShrinkAndComeBack(t *testing.T) {
	for _, s := range examples() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			require.GreaterOrEqual(t, float64(len(s.data))/float64(roundTrip(t, s.data)), s.minRatio)
		})
	}
}

var special = []uint64{0, signBit, 1, signBit | 1, 1<<63 - 1, 1<<64 - 1, 0x7ff0 << 48, 0xfff0 << 48, 0x7ff0<<48 | 1, 0x7fef<<48 | 1, 0x3ff0 << 48}

// Every layout must be lossless on every bit pattern, whether or not Encode would pick it.
func TestFieldKeepsSpecialValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		words := rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom(special), rapid.Uint64()), 3, 200).Draw(t, "words")
		data := bytes.Repeat(pack(binary.LittleEndian, words), rapid.IntRange(1, 40).Draw(t, "repeats"))
		data = data[:len(data)-rapid.IntRange(0, 7).Draw(t, "cut")]
		roundTrip(t, data)
		l := layout{rapid.SampledFrom([]int{4, 8}).Draw(t, "width"), rapid.Bool().Draw(t, "big"), rapid.IntRange(0, 3).Draw(t, "skip")}
		w := takeWorkspace()
		defer w.release()
		decoded := make([]byte, len(data))
		require.NoError(t, Decode(decoded, w.encodeField(nil, data, l, false), Field))
		require.Equal(t, data, decoded)
	})
}

// No piece of a sample holds both a level and its copy.
func TestCopiedLevelsShrinkAsWithZstd(t *testing.T) {
	w := takeWorkspace()
	defer w.release()
	for _, level := range []int{4608, 9001, 60000} {
		for _, data := range [][]byte{
			pack(binary.BigEndian, slices.Repeat(waves[float64](level, 0.01), chunkBytes/8/level)),
			pack(binary.LittleEndian, slices.Repeat(waves[float32](level, 0.01), chunkBytes/4/level)),
		} {
			require.LessOrEqual(t, roundTrip(t, data), len(w.encoder.EncodeAll(data, nil)), "levels of %d", level)
		}
	}
}

// An agent collects garbage often, and on the ranks' cores.
func TestAChunkLeavesLittleGarbage(t *testing.T) {
	data := pack(binary.LittleEndian, waves[float64](chunkBytes/8, 0.01))
	room, decoded := make([]byte, chunkBytes), make([]byte, chunkBytes)
	var before, after runtime.MemStats
	for range 2 {
		runtime.GC()
		runtime.ReadMemStats(&before)
		encoded, id := Encode(room[:0], data)
		require.NoError(t, Decode(decoded, encoded, id))
		runtime.ReadMemStats(&after)
	}
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(chunkBytes/8))
}

func TestWrongSizeOrFormatIsAnError(t *testing.T) {
	for _, s := range examples() {
		encoded, id := Encode(nil, s.data)
		require.Error(t, Decode(make([]byte, len(s.data)+8), encoded, id), s.name)
		require.Error(t, Decode(make([]byte, len(s.data)-8), encoded, id), s.name)
		require.Error(t, Decode(make([]byte, len(s.data)), encoded[:len(encoded)-1], id), s.name)
	}
	require.ErrorContains(t, Decode(nil, nil, 99), "newer kedge")
}

func FuzzCodec(f *testing.F) {
	f.Add([]byte{}, uint16(0))
	for _, s := range examples() {
		encoded, _ := Encode(nil, s.data[:4000])
		f.Add(encoded, uint16(4000))
		f.Add(s.data[:4000], uint16(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		for id := range Field + 1 {
			_ = Decode(make([]byte, size), data, id) // must not panic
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
		measure("zstd", func(i int) { encoded[i] = w.encoder.EncodeAll(chunks[i], encoded[i][:0]) })
		measure("encode", func(i int) { encoded[i], ids[i] = Encode(encoded[i][:0], chunks[i]) })
		measure("decode", func(i int) { require.NoError(b, Decode(out[:len(chunks[i])], encoded[i], ids[i])) })
		for _, chunk := range chunks {
			roundTrip(b, chunk)
		}
	}
}
