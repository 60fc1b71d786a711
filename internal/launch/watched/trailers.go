package watched

import (
	"io"
	"slices"
)

// Sizes only suggest that a file was given up. Some formats settle it: their writers fail at any
// error, and put a trailer last of all. Nothing is learnt from a job's own files, whose sections may end alike.

// frame is how each whole file of a format begins and ends.
type frame struct{ header, trailer string }

var frames = []frame{
	{"\x00\x02\x9f\x29", "\x00\x02\x9f\x2b"}, // a checkpoint of GROMACS: CPT_MAGIC1 and CPT_MAGIC2
	{"", "LammpS RestartT\x00"},              // a restart file of LAMMPS, or one rank's part of it
}

// hasTrailer reports whether a file is known to have been written to its end. A file of LAMMPS may also begin with its trailer.
func hasTrailer(file io.ReaderAt, bytes int64) bool {
	holds := func(text string, at int64) bool {
		found := make([]byte, len(text))
		n, _ := file.ReadAt(found, at) // the copy reports a file that cannot be read
		return string(found[:n]) == text
	}
	return slices.ContainsFunc(frames, func(f frame) bool {
		return bytes > int64(len(f.header+f.trailer)) && holds(f.trailer, bytes-int64(len(f.trailer))) && holds(f.header, 0)
	})
}
