package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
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

// onEachProcessor requires the same bytes from the loops in Go and from this processor's own, and returns them.
func onEachProcessor(t *testing.T, work func() []byte) []byte {
	own := best
	defer func() { best = own }()
	got := work()
	best = portable
	require.True(t, bytes.Equal(work(), got), "the kernels differ")
	return got
}

// result is what a call to Decode yields.
func result(decoded []byte, err error) []byte {
	if err != nil {
		return []byte(err.Error())
	}
	return bytes.Clone(decoded)
}

func requireDecodes(t *testing.T, want, encoded []byte, id ID) {
	got := onEachProcessor(t, func() []byte {
		decoded := fenced(t, bytes.Repeat([]byte{0xaa}, len(want)))
		return result(decoded, Decode(decoded, fenced(t, encoded), id))
	})
	require.True(t, bytes.Equal(want, got))
}

func TestEveryProcessorMakesAndReadsTheSameBytes(t *testing.T) {
	all := examples()
	for _, extra := range []int{0, 1, 7, 9} {
		all = append(all, example{name: "rough", data: bytesOf(binary.LittleEndian, rough(rand.New(rand.NewPCG(1, uint64(extra))), 1<<16+extra))})
	}
	for _, s := range all {
		t.Run(s.name, func(t *testing.T) {
			encoded := onEachProcessor(t, func() []byte {
				encoded, id := store(fenced(t, s.data), fenced(t, s.data))
				return append([]byte{byte(id)}, encoded...)
			})
			requireDecodes(t, s.data, encoded[1:], ID(encoded[0]))
		})
	}
}

// forced returns n rough words and a few bytes, and their encoding with a layout and models that are drawn at random.
func forced(t *testing.T, seed uint64, n int) (data, encoded []byte) {
	random := rand.New(rand.NewPCG(3, seed))
	l := layout{width: 4 + 4*random.IntN(2), bigEndian: random.IntN(2) == 1, skip: random.IntN(8)}
	data = make([]byte, l.skip)
	unused, zeros := 64-8*l.width, random.IntN(2)*random.IntN(8*l.width)
	l.fill = special[random.IntN(2)*random.IntN(len(special))] >> unused << (unused + 1) >> unused
	for _, word := range rough(random, n) {
		word = word >> unused >> zeros << zeros
		if l.bigEndian {
			word = bits.ReverseBytes64(word) >> unused
		}
		data = binary.LittleEndian.AppendUint64(data, word)[:len(data)+l.width]
	}
	data = append(data, "abc"[:random.IntN(4)]...)
	return data, onEachProcessor(t, func() []byte {
		random, out := rand.New(rand.NewPCG(4, seed)), make([]byte, 2*len(data)+100)
		size, ok := new(workspace).encodeLanes(out, fenced(t, data), l, func(b *block, _ []byte) {
			b.model = model{stride: minStride + random.IntN(40), order: random.IntN(maxOrder + 1)}
			b.reach = min(random.IntN(maxReach+1), b.from/b.stride)
		}, func([]byte) {})
		require.True(t, ok)
		return out[:size]
	})
}

// An encoder picks only the models that suit its data, so this forces each on data that suits none.
func TestKernelsAgreeOnEveryModel(t *testing.T) {
	for seed := range 300 {
		data, encoded := forced(t, uint64(seed), 37*seed)
		requireDecodes(t, data, encoded, Lanes)
	}
}

func TestDamageNeverTakesAKernelOutOfBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for seed := range uint64(10) {
		data, good := forced(t, seed, 3*blockWords)
		decoded, room := fenced(t, data), fenced(t, good)
		for range 100 {
			damaged := room[random.IntN(2)*random.IntN(len(good)/2):]
			copy(damaged, good)
			for range 1 + random.IntN(50) {
				damaged[random.IntN(len(damaged))] = byte(random.Uint32())
			}
			onEachProcessor(t, func() []byte { return result(decoded, Decode(decoded, damaged, Lanes)) })
		}
	}
}
