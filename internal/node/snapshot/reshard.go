package snapshot

import (
	"context"
	"io"
	"math"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/format/part"
)

// Resharder is a Rank that can be restored with other blocks than it saved.
type Resharder interface {
	// Reshard gathers the regions' cells from the probed checkpoint, each at its offset in a buffer of
	// the given size. Prefetch then returns that buffer. A failure ends the restore, as one of Prefetch does.
	Reshard(ctx context.Context, regions []Region, bytes int64) ([]Filled, error)
	// Resharded reports whether the run's last restore did so for any rank.
	Resharded() bool
}

// Filled is what the checkpoint had for one region.
type Filled struct {
	Patches   []*part.Move // the bytes in the buffer that were filled
	Uncovered int64        // cells of its interior that were not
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
