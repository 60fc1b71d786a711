package codec

import (
	"math"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// kernels are the inner loops for one width of word. Those in Go define the results, and a processor's own must
// match them. The latter check no bounds, so callers keep to the sizes given with the former.
type kernels struct {
	gather     func(b *block, words []byte) (all uint64)
	scatter    func(b *block, words []byte)
	difference func(b *block)
	accumulate func(b *block)
	measure    func(b *block, out []byte) (sum int)
	pack       func(b *block, out []byte)
	unpack     func(b *block, in []byte) (sum int)
}

// processor is every loop that has a twin in assembly.
type processor struct {
	narrow, wide kernels
	likest       func(changes []int32, spots *[strideSpots]int, from, to int) uint32
	writeBitmap  func(out []byte, units []uint64) int
	readBitmap   func(units []uint64, in []byte) int
}

func kernelsOf[W word]() kernels {
	return kernels{gather[W], scatter[W], difference[W], accumulate[W], measure[W], pack[W], unpack[W]}
}

var portable = processor{kernelsOf[uint32](), kernelsOf[uint64](), likest, writeBitmap, readBitmap}

// best is for this processor.
var best = portable

type word interface{ uint32 | uint64 }

func bitsOf[W word]() uint { return 8 * uint(unsafe.Sizeof(W(0))) }

// wordsOf views b as whole words of this processor, which need not be aligned.
func wordsOf[W word](b []byte) []W {
	return unsafe.Slice((*W)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/int(unsafe.Sizeof(W(0))))
}

// ordered takes a word from a byte order to this processor's, or back.
func ordered[W word](x W, bigEndian bool) W {
	if bigEndian == cpu.IsBigEndian {
		return x
	}
	return W(bits.ReverseBytes64(uint64(x)) >> (64 - 8*unsafe.Sizeof(x)))
}

// guess returns twice the magnitude that is expected of words[i]. Dead words are land or padding, so a formula that would
// touch one gives way to a simpler one. It only adds, and never uses a NaN, so every processor computes the same bits.
func guess[W word](b *block, words []W, i int) W {
	near := ordered(words[i-b.stride], b.bigEndian)
	if near<<1 == W(b.fill) {
		return W(b.base)
	}
	if b.reach == 1 {
		return near << 1
	}
	far := ordered(words[i-2*b.stride], b.bigEndian)
	if unsafe.Sizeof(far) == 4 {
		x, y := math.Float32frombits(uint32(near)), math.Float32frombits(uint32(far))
		if line := x + (x - y); far<<1 != W(b.fill) && !math.IsNaN(float64(line)) {
			return W(math.Float32bits(line)) << 1
		}
	} else {
		x, y := math.Float64frombits(uint64(near)), math.Float64frombits(uint64(far))
		if line := x + (x - y); far<<1 != W(b.fill) && !math.IsNaN(line) {
			return W(math.Float64bits(line)) << 1
		}
	}
	return near << 1
}

// gather makes the block's bitmaps, and a residual for each live word. It returns the residuals ORed together.
func gather[W word](b *block, data []byte) uint64 {
	words, residuals, count := wordsOf[W](data), wordsOf[W](b.residuals[:]), 0
	var all W
	for unit := range b.units {
		var live, signs uint64
		from := b.from + unit*unitWords
		for j, x := range words[from:][:unitWords] {
			x = ordered(x, b.bigEndian)
			signs |= uint64(x>>(8*unsafe.Sizeof(x)-1)) << (j & 63)
			if x<<1 != W(b.fill) {
				r := x<<1 - W(b.base)
				if b.reach > 0 {
					r = x<<1 - guess(b, words, from+j)
				}
				residuals[count] = r
				live, all, count = live|1<<(j&63), all|r, count+1
			}
		}
		b.live[unit], b.signs[unit] = live, signs
	}
	b.count = count
	return uint64(all)
}

// scatter undoes gather.
func scatter[W word](b *block, data []byte) {
	words, residuals, count := wordsOf[W](data), wordsOf[W](b.residuals[:]), 0
	for unit := range b.units {
		live, signs := b.live[unit], b.signs[unit]
		for i := b.from + unit*unitWords; i < b.from+(unit+1)*unitWords; i++ {
			x := W(b.fill)
			if live&1 != 0 {
				expected := W(b.base)
				if b.reach > 0 {
					expected = guess(b, words, i)
				}
				x, count = expected+residuals[count], count+1
			}
			words[i] = ordered(x>>1|W(signs)<<(8*unsafe.Sizeof(x)-1), b.bigEndian)
			live, signs = live>>1, signs>>1
		}
	}
}

// difference takes from each residual the one before it.
func difference[W word](b *block) {
	var before W
	residuals := wordsOf[W](b.residuals[:])[:b.count]
	for i, r := range residuals {
		residuals[i], before = r-before, r
	}
}

// accumulate undoes difference.
func accumulate[W word](b *block) {
	var sum W
	residuals := wordsOf[W](b.residuals[:])[:b.count]
	for i, r := range residuals {
		sum += r
		residuals[i] = sum
	}
}

// measure writes the groups' lengths, and returns their sum. There is at least one residual, and zeros fill the last group.
func measure[W word](b *block, out []byte) (sum int) {
	residuals := wordsOf[W](b.residuals[:])
	for g := range b.groups() {
		var all W
		for _, r := range (*[groupWords]W)(residuals[g*groupWords:]) {
			all |= r ^ r<<1
		}
		length := bits.Len64(uint64(all >> (b.shift & 63)))
		out[g], sum = byte(length), sum+length
	}
	return sum
}

// pack writes the rows after the lengths. out has blockRoom bytes, less the block's head.
func pack[W word](b *block, out []byte) {
	size, lanes := bitsOf[W](), 8*rowBytes/bitsOf[W]()
	residuals, rows := wordsOf[W](b.residuals[:]), wordsOf[W](out[b.groups():])
	var at uint
	for g, stored := range out[:b.groups()] {
		group, length := (*[groupWords]W)(residuals[g*groupWords:]), uint(stored)
		for from := uint(0); from < groupWords; from, at = from+lanes, at+length {
			two, used := rows[at/size*lanes:][:2*lanes], at%size
			for lane := range lanes {
				r := group[from+lane] >> (b.shift & 63) & (1<<(length&63) - 1)
				two[lane] = ordered(ordered(two[lane], false)&(1<<used-1)|r<<used, false)
				two[lanes+lane] = ordered(r>>1>>(size-1-used), false)
			}
		}
	}
}

// unpack undoes pack, and returns the sum of the lengths. Whatever they are, it reads no more than pack could write.
func unpack[W word](b *block, in []byte) int {
	size, lanes := bitsOf[W](), 8*rowBytes/bitsOf[W]()
	residuals, rows := wordsOf[W](b.residuals[:]), wordsOf[W](in[b.groups():])
	var at uint
	for g, stored := range in[:b.groups()] {
		group, length := (*[groupWords]W)(residuals[g*groupWords:]), uint(stored)%size
		mask, top := W(1)<<length-1, W(1)<<length>>1
		for from := uint(0); from < groupWords; from, at = from+lanes, at+length {
			two, used := rows[at/size*lanes:][:2*lanes], at%size
			for lane := range lanes {
				r := ordered(two[lane], false)>>used | ordered(two[lanes+lane], false)<<1<<(size-1-used)
				group[from+lane] = (r&mask ^ top - top) << (b.shift & 63)
			}
		}
	}
	return int(at * lanes / groupWords)
}
