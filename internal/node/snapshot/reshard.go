package snapshot

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/format/part"
)

// Resharder is a Rank that can be restored with other blocks than it saved.
type Resharder interface {
	// Reshard gathers the regions' cells from the probed checkpoint, each at its offset in a buffer of
	// the given size. Prefetch then returns that buffer. A failure ends the restore, as one of Prefetch does.
	Reshard(ctx context.Context, regions []Region, bytes int64) ([]Filled, error)
	// Resharded reports whether the run's last restore did so for any rank, and whether any lacked a block that it saved.
	Resharded() (resharded, dropped bool)
	// NoteArrays comes before Restored, with the rank's part of pb.RoundReport.Arrays.
	NoteArrays(hashes []uint64)
}

// Filled is what the checkpoint had for one region.
type Filled struct {
	Patches   []*part.Move // the bytes in the buffer that were filled
	Uncovered int64        // cells of its interior that were not
}

// noteArrays passes on the file that comes with the end of a restore, unless the rank's library is of release 0.3.0 or earlier.
func noteArrays(rank Resharder, r request) error {
	if len(r.files) == 0 {
		return nil
	}
	words, err := io.ReadAll(io.NewSectionReader(r.files[0], 0, 2*maxEntries*8))
	if err != nil || len(words)%8 != 0 {
		return errMalformed
	}
	var hashes []uint64
	for word := range slices.Chunk(words, 8) {
		hashes = append(hashes, binary.NativeEndian.Uint64(word))
	}
	rank.NoteArrays(hashes)
	return nil
}

func (s *session) reshard(r request) error {
	rank, ok := s.rank.(Resharder)
	if !ok || len(r.files) != 1 {
		return errMalformed
	}
	list, err := io.ReadAll(io.NewSectionReader(r.files[0], 0, maxEntries*(maxName+maxDescription+32)))
	if err != nil {
		return err
	}
	regions, bytes, ok := layOut(string(list))
	if !ok {
		return errMalformed
	}
	filled, err := rank.Reshard(r.ctx, regions, bytes)
	if err != nil {
		return err
	}
	var words []int64
	for i, f := range filled {
		words = append(words, regions[i].Offset, f.Uncovered, int64(len(f.Patches)))
		for _, m := range f.Patches {
			words = append(words, m.From-regions[i].Offset, m.Run, int64(len(m.Levels)))
			for _, l := range m.Levels {
				words = append(words, l.Count, l.From)
			}
		}
	}
	patches, err := newMemfd("kedge-patches", bytesOf(words))
	if err != nil {
		return err
	}
	defer patches.Close()
	send(s.conn, message{kind: kindReply, id: r.id, arg: [4]uint64{uint64(bytes)}}, int(patches.Fd()))
	return nil
}

// layOut parses a rank's list of regions, and places them as a snapshot would.
func layOut(list string) (regions []Region, end int64, ok bool) {
	fields := strings.Split(list, "\x00")
	for ; len(fields) > 3; fields = fields[3:] {
		bytes, err := strconv.ParseUint(fields[0], 10, 63)
		offset := (end + regionAlign - 1) / regionAlign * regionAlign
		if end = offset + int64(min(bytes, math.MaxInt64/2)); err != nil || end > maxBytes {
			return nil, 0, false
		}
		regions = append(regions, Region{Name: fields[1], Offset: offset, Bytes: int64(bytes), Description: fields[2]})
	}
	return regions, end, len(fields) == 1
}
