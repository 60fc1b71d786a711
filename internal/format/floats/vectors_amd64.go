package floats

import "golang.org/x/sys/cpu"

const (
	stride = 128 // bytes in one turn of the loop
	// A call adds up in 16 bits, and cannot be preempted.
	longestCall = 512 << 10
)

// countVectors counts in as much of data as it can, and returns the rest.
func (f *format) countVectors(data []byte) (n int64, rest []byte) {
	for cpu.X86.HasAVX2 && len(data) >= stride {
		bytes := min(len(data), longestCall) &^ (stride - 1)
		var sums [16]uint16
		matchAVX2(&data[0], bytes, f.exponent, f.exponent|f.others, &sums)
		for _, sum := range sums {
			n += int64(sum)
		}
		data = data[bytes:]
	}
	return n, data
}

// matchAVX2 counts, for each place in 32 bytes, the 16-bit words that under mask equal want.
//
//go:noescape
func matchAVX2(data *byte, bytes int, mask, want uint64, sums *[16]uint16)
