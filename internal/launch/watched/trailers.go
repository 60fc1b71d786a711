package watched

import "io"

// Sizes only suggest that a file was given up. A checkpoint of GROMACS settles it, since its writer stops at the first error, and puts
// a trailer last of all. LAMMPS writes its trailer after an error too. Nothing is learnt from a job's own files, whose sections may end alike.

// These are CPT_MAGIC1 and CPT_MAGIC2.
const gromacsHeader, gromacsTrailer = "\x00\x02\x9f\x29", "\x00\x02\x9f\x2b"

// hasTrailer reports whether a file is known to have been written whole.
func hasTrailer(file io.ReaderAt, bytes int64) bool {
	holds := func(text string, at int64) bool {
		found := make([]byte, len(text))
		n, _ := file.ReadAt(found, at) // the copy reports a file that cannot be read
		return string(found[:n]) == text
	}
	return holds(gromacsHeader, 0) && holds(gromacsTrailer, bytes-int64(len(gromacsTrailer)))
}
