package snapshot

import (
	"bufio"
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
	// Arrays outlines the global arrays of the probed checkpoint that any rank can load.
	Arrays() []Region
	// Reshard gathers the regions' cells from the probed checkpoint, each at its offset in a buffer of
	// the given size. Prefetch then returns that buffer. A failure ends the restore, as one of Prefetch does.
	Reshard(ctx context.Context, regions []Region, bytes int64) ([]Filled, error)
	// Resharded describes the run's last restore.
	Resharded() Relayout
	// NoteArrays comes before Restored, with the rank's part of Arrays and Loaded in pb.RoundReport. It keeps the map.
	NoteArrays(hashes []uint64, loaded map[string]int64)
}

// Relayout is how a run's layout differs from that of the checkpoint which it restored.
type Relayout struct {
	Resharded bool     // some rank got other blocks than it saved
	Dropped   bool     // some rank lacks a block that it saved
	Unloaded  []string // with Resharded: the arrays that have saved cells which no rank took
}

// Filled is what the checkpoint had for one region.
type Filled struct {
	Patches   []*part.Move // the bytes in the buffer that were filled
	Uncovered int64        // cells of its interior that were not
}

// noteArrays passes on the files that come with the end of a restore.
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
	loaded := map[string]int64{}
	for _, file := range r.files[1:] {
		lines := bufio.NewScanner(io.NewSectionReader(file, 0, maxEntries*(maxName+32)))
		for lines.Scan() {
			count, array, _ := strings.Cut(lines.Text(), " ")
			cells, err := strconv.ParseInt(count, 10, 64)
			if err != nil {
				return errMalformed
			}
			loaded[array] += cells
		}
		if lines.Err() != nil {
			return errMalformed
		}
	}
	rank.NoteArrays(hashes, loaded)
	return nil
}

// answerRestored tells a rank how the run's layout has changed.
func (s *session) answerRestored(r request, layout Relayout) error {
	reply := message{kind: kindReply, id: r.id}
	if layout.Dropped {
		reply.arg[1] = 1
	}
	if !layout.Resharded {
		send(s.conn, reply)
		return nil
	}
	reply.arg[0] = 1
	unloaded := make([]Region, len(layout.Unloaded))
	for i, name := range layout.Unloaded {
		unloaded[i].Name = name
	}
	return s.sendRegions(reply, unloaded)
}

func (s *session) arrays(r request) error {
	rank, ok := s.rank.(Resharder)
	if !ok {
		return errMalformed
	}
	return s.sendRegions(message{kind: kindReply, id: r.id}, rank.Arrays())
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
