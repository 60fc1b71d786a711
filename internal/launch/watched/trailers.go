package watched

import "io"

// Sizes only suggest that a file was given up. A checkpoint of GROMACS ends in a trailer, and is at times a little shorter than the others.
// Nothing is learnt from a job's own files, whose sections may end alike.

// excusedLoss is half of what a failed write costs a file, which is a buffer of the C library. GROMACS may miss the error, and write its
// trailer all the same. The other half allows for sums of energies that this file has, and those before it lack.
const excusedLoss = 4096 / 2

// These are CPT_MAGIC1 and CPT_MAGIC2.
const gromacsHeader, gromacsTrailer = "\x00\x02\x9f\x29", "\x00\x02\x9f\x2b"

// hasTrailer reports whether a file is known to have been written to its end.
func hasTrailer(file io.ReaderAt, bytes int64) bool {
	holds := func(text string, at int64) bool {
		found := make([]byte, len(text))
		n, _ := file.ReadAt(found, at) // the copy reports a file that cannot be read
		return string(found[:n]) == text
	}
	return holds(gromacsHeader, 0) && holds(gromacsTrailer, bytes-int64(len(gromacsTrailer)))
}
