package part

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
)

// A question lists moves, each as varints: its offset from the chunk's start, its
// run, its number of levels, and each level's count and spacing. The answer is
// their bytes in that order, and then the hash of those.
const (
	// MaxQuestionBytes bounds a question.
	MaxQuestionBytes = 1 << 20

	hashBytes = int64(len(bundle.Hash{}))
	maxLevels = 8
	maxOffset = 1 << 56
)

// Ask returns the question for the moves' bytes in the chunk that lies from start up to end, and the size of its answer.
func Ask(moves []*Move, start, end int64) (question []byte, answerBytes int64) {
	for _, m := range moves {
		question = binary.AppendVarint(question, m.From-start)
		question = binary.AppendVarint(question, m.Run)
		question = binary.AppendVarint(question, int64(len(m.Levels)))
		for _, l := range m.Levels {
			question = binary.AppendVarint(binary.AppendVarint(question, l.Count), l.From)
		}
		answerBytes += m.Within(start, end)
	}
	return question, answerBytes + hashBytes
}

var errMalformed = errors.New("malformed request for a part of a chunk")

var answers = sync.Pool{New: func() any { return new([bundle.ChunkBytes]byte) }}

// Cut answers a question about a verified chunk. The answer lasts until release.
func Cut(question, chunk []byte) (answer []byte, release func(), err error) {
	moves, err := parse(question)
	if err != nil {
		return nil, nil, err
	}
	end, bytes := int64(len(chunk)), hashBytes
	for _, m := range moves {
		bytes += m.Within(0, end)
	}
	if bytes > bundle.ChunkBytes {
		return nil, nil, errMalformed
	}
	room := answers.Get().(*[bundle.ChunkBytes]byte)
	answer = room[:0]
	for _, m := range moves {
		m.each(m.Levels, m.From, 0, end, func(from, _, n int64) { answer = append(answer, chunk[from:from+n]...) })
	}
	sum := bundle.Sum(answer)
	return append(answer, sum[:]...), func() { answers.Put(room) }, nil
}

func parse(question []byte) (moves []Move, err error) {
	next := func(least, most int64) int64 {
		value, n := binary.Varint(question)
		if n <= 0 || value < least || value > most {
			err = errMalformed
			return least
		}
		question = question[n:]
		return value
	}
	for len(question) > 0 && err == nil {
		m := Move{From: next(-maxOffset, maxOffset), Run: next(1, maxOffset)}
		room := int64(2 * maxOffset) // that the next level has to fit in
		for range next(0, maxLevels) {
			l := Level{Count: next(2, room)}
			l.From = next(1, room)
			if l.Count-1 > (room-1)/l.From {
				return nil, errMalformed
			}
			m.Levels = append(m.Levels, l)
			room = min(room-(l.Count-1)*l.From, l.From)
		}
		if m.Run > room {
			return nil, errMalformed
		}
		moves = append(moves, m)
	}
	return moves, err
}

// Paste verifies the answer to Ask, and puts each move's bytes in the memory that dst gives for its index.
func Paste(moves []*Move, start, end int64, answer []byte, dst func(move int) []byte) error {
	answer, sum := answer[:int64(len(answer))-hashBytes], answer[int64(len(answer))-hashBytes:]
	if bundle.Sum(answer) != bundle.Hash(sum) {
		return fmt.Errorf("%w: a part of a chunk does not match its hash", bundle.ErrCorrupt)
	}
	for i, m := range moves {
		memory := dst(i)
		m.each(m.Levels, m.From-start, m.To, end-start, func(_, to, n int64) { answer = answer[copy(memory[to:to+n], answer):] })
	}
	return nil
}
