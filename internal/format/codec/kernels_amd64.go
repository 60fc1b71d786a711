package codec

import "golang.org/x/sys/cpu"

// tables are what the assembly looks up for one width of word.
type tables struct {
	// By a bit for each lane: the 32-bit parts that put the lanes whose bits are clear first, and their bytes.
	compress [256][8]uint32
	kept     [256]uint64
	// By a bit for each lane: the parts that spread the first lanes over those whose bits are set. These parts have their top bit set.
	expand  [256][8]uint32
	lengths [64]length
	swap    [rowBytes]byte // the bytes of each word, reversed
	last    [8]uint32      // the parts of the last lane, in every lane
}

// length holds the constants for a number of bits.
type length struct {
	bits, rest uint64 // rest is what they leave of a word
	mask, top  uint64 // in each word: all of those bits, and the highest
}

var narrowTables, wideTables tables

func (t *tables) fill(width int) {
	parts := width / 4
	all := 1<<(8/parts) - 1
	for set := range all + 1 {
		n := uint32(0)
		for part := range 8 {
			if set>>(part/parts)&1 == 1 {
				t.compress[all^set][n], t.expand[set][part], n = uint32(part), 1<<31|n, n+1
				t.kept[all^set] += 4
			}
			t.last[part] = uint32(8 - parts + part%parts)
		}
	}
	each := uint64(1<<(8*width) + 1)
	for n := range uint64(8 * width) {
		t.lengths[n] = length{n, uint64(8*width) - n, (1<<n - 1) * each, 1 << n >> 1 * each}
	}
	for i := range rowBytes {
		t.swap[i] = byte(i%16 ^ (width - 1))
	}
}

// These are compress and expand for the bytes of a word. An index with its top bit set gives zero.
var compressBytes, expandBytes [256][8]byte

func fillByteTables() {
	for set := range 256 {
		for i := range 8 {
			compressBytes[set][i] = byte(narrowTables.compress[255^set][i])
			expandBytes[set][i] = byte(narrowTables.expand[set][i]) | ^byte(set>>i)<<7
		}
	}
}

func init() {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT && cpu.X86.HasPCLMULQDQ {
		narrowTables.fill(4)
		wideTables.fill(8)
		fillByteTables()
		best = processor{
			kernels{gather32, scatter32, difference32, accumulate32, measure32, pack32, unpack32},
			kernels{gather64, scatter64, difference64, accumulate64, measure64, pack64, unpack64},
			likestAVX2, writeBitmapAVX2, readBitmapAVX2,
		}
	}
}

func gather32(b *block, words []byte) (all uint64)
func gather64(b *block, words []byte) (all uint64)
func scatter32(b *block, words []byte)
func scatter64(b *block, words []byte)
func difference32(b *block)
func difference64(b *block)
func accumulate32(b *block)
func accumulate64(b *block)
func measure32(b *block, out []byte) (sum int)
func measure64(b *block, out []byte) (sum int)
func pack32(b *block, out []byte)
func pack64(b *block, out []byte)
func unpack32(b *block, in []byte) (sum int)
func unpack64(b *block, in []byte) (sum int)
func likestAVX2(changes []int32, spots *[strideSpots]int, from, to int) uint32
func writeBitmapAVX2(out []byte, units []uint64) int
func readBitmapAVX2(units []uint64, in []byte) int
