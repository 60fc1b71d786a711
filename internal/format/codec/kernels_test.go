package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// fenced copies data to memory that ends where it does, so that a kernel which strays past it faults.
func fenced(t *testing.T, data []byte) []byte {
	page := unix.Getpagesize()
	size := (len(data) + page - 1) / page * page
	memory, err := unix.Mmap(-1, 0, size+page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	require.NoError(t, unix.Mprotect(memory[size:], unix.PROT_NONE))
	return append(memory[size-len(data):size-len(data):size], data...)
}

// rough returns ordinary numbers, with runs of zeros and every kind of special value among them.
func rough(random *rand.Rand, n int) []uint64 {
	words, rarity := make([]uint64, n), 8+random.IntN(60)
	for i := 0; i < n; i++ {
		switch random.IntN(rarity) {
		case 0:
			i += random.IntN(12)
		case 1:
			words[i] = special[random.IntN(len(special))]
		case 2:
			words[i] = random.Uint64() >> random.IntN(64)
		case 3:
			words[i] = words[max(0, i-1)]
		default:
			words[i] = math.Float64bits(math.Sin(float64(i) / 9))
		}
	}
	return words
}

func TestEveryProcessorMakesAndReadsTheSameBytes(t *testing.T) {
	own := best
	defer func() { best = own }()
	all := examples()
	for _, extra := range []int{0, 1, 7, 9} {
		all = append(all, example{name: "rough", data: pack(binary.LittleEndian, rough(rand.New(rand.NewPCG(1, uint64(extra))), 8*margin+extra))})
	}
	for _, s := range all {
		data, decoded := fenced(t, s.data), fenced(t, s.data)
		best = portable
		want, id := Encode(nil, data)
		for _, best = range []kernels{portable, own} {
			got, _ := Encode(nil, data)
			require.True(t, bytes.Equal(want, got), s.name)
			clear(decoded)
			require.NoError(t, Decode(decoded, fenced(t, want), id))
			require.True(t, bytes.Equal(data, decoded), s.name)
		}
	}
}

// An encoder picks only the models that suit its data, so this forces each on data that suits none.
func TestKernelsAgreeOnEveryModel(t *testing.T) {
	random, w := rand.New(rand.NewPCG(3, 4)), new(workspace)
	for round := range 100 * int(predictors) {
		n, m := 1+random.IntN(blockWords), model{predictor(round) % predictors, 2 + random.IntN(40)}
		l := layout{width: 4 + 4*random.IntN(2)}
		words := make([]uint64, margin+n)
		l.load(words[margin:], pack(binary.LittleEndian, rough(random, n)))
		w.findSpans(words[margin:], margin)
		live := 0
		for _, s := range w.spans {
			live += s.to - s.from
		}
		var outputs [][]byte
		for _, k := range []kernels{portable, best} {
			values, symbols, out, at := make([]uint64, live), make([]byte, live), make([]byte, 8*live+32), uint(round%70)
			last := k.guess(words, w.spans, values, symbols, 0, m, l.shift())
			end := k.pack(out, at, values)
			out = out[:(end+7)/8]
			outputs = append(outputs, append(symbols, out...))

			built := make([]uint64, len(words))
			require.Equal(t, end, k.unpack(values, symbols, out, at, l.shift()))
			require.Equal(t, last, k.build(built, w.spans, values, symbols, 0, m, l.shift()))
			require.Equal(t, words[margin:], built[margin:], m)
		}
		require.Equal(t, outputs[0], outputs[1], m)
	}
}

func TestDamageNeverTakesAKernelOutOfBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	data := pack(binary.LittleEndian, waves[float64](8*margin+3, 0.01))
	good, id := Encode(nil, data)
	require.Equal(t, Field, id)
	decoded, room := fenced(t, data), fenced(t, good)
	for range 200 {
		damaged := room[random.IntN(2)*random.IntN(len(good)/2):]
		copy(damaged, good)
		damaged[random.IntN(1<<(3+random.IntN(14)))] = byte(random.Uint32())
		require.NotPanics(t, func() { _ = Decode(decoded, damaged, id) })
	}
}
