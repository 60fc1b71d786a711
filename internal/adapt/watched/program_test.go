package watched

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	modelRanks, modelNodes = 3, 2
	modelSteps, setEvery   = 40, 2
	pieceBytes             = 64
)

// habits are the ways in which a program that keeps the contract may differ.
type habits struct {
	preallocates, closesLate, logs, buffers, logsLate, purges, marks, givesUp, hasInput bool
}

// program is a model whose ranks make one change to their files at a time, in an order that a seed decides.
// A rank's set is two files on its node and a piece of a shared one. It also appends to a shared log of its own.
type program struct {
	*testing.T
	habits
	root    string
	rand    *rand.Rand
	ranks   []func() (struct{}, bool) // those still running; a fast one is there several times
	stops   []func()
	purgers map[int]int // by step
}

type piece struct {
	path   string
	offset int64
	data   []byte
}

func (p *program) nodeDir(node int) string { return filepath.Join(p.root, fmt.Sprint("node", node)) }

func (p *program) path(rank int, format string, args ...any) string {
	return filepath.Join(p.nodeDir(rank%modelNodes), fmt.Sprintf(format, args...))
}

func (p *program) pieces(rank, step int) (all []piece) {
	for i, path := range []string{p.path(rank, "shared/all.%d", step), p.path(rank, "own/r.%d.%d.a", step, rank), p.path(rank, "own/r.%d.%d.b", step, rank)} {
		all = append(all, piece{path: path, data: bytes.Repeat([]byte{1, byte(rank), byte(step), byte(i)}, pieceBytes/4)})
	}
	all[0].offset = int64(rank) * pieceBytes
	return all
}

func logOf(from, to int) (text string) {
	for step := from; step <= to; step++ {
		text += fmt.Sprintf("STEP\n%d\n99 atoms\n", step)
	}
	return text
}

func (p *program) start(from int) {
	p.purgers = map[int]int{}
	for rank := range modelRanks {
		next, stop := iter.Pull(func(yield func(struct{}) bool) { p.run(rank, from, func() bool { return yield(struct{}{}) }) })
		p.stops = append(p.stops, stop)
		for range 2 + p.rand.IntN(3) {
			p.ranks = append(p.ranks, next)
		}
	}
}

// advance reports whether the program still runs after some more changes.
func (p *program) advance(changes int) bool {
	for ; changes > 0 && len(p.ranks) > 0; changes-- {
		i := p.rand.IntN(len(p.ranks))
		if _, runs := p.ranks[i](); !runs {
			p.ranks = append(p.ranks[:i], p.ranks[i+1:]...)
		}
	}
	return len(p.ranks) > 0
}

func (p *program) kill() {
	for _, stop := range p.stops {
		stop()
	}
	p.ranks, p.stops = nil, nil
}

func (p *program) open(path string, flags int) *os.File {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o600)
	require.NoError(p, err)
	return f
}

// writeAndClose writes some of a piece.
func (p *program) writeAndClose(f *os.File, of piece, from, to int) {
	_, err := f.WriteAt(of.data[from:to], of.offset+int64(from))
	require.NoError(p, err)
	require.NoError(p, f.Close())
}

// run is a rank. It calls lives after each change.
func (p *program) run(rank, from int, lives func() bool) {
	var buffer string
	var late *os.File
	var unwritten piece
	defer func() { late.Close() }()
	flush := func(bytes int) {
		f := p.open(p.path(rank, "shared/log.%d", rank), os.O_APPEND)
		_, err := f.WriteString(buffer[:bytes])
		require.NoError(p, err)
		require.NoError(p, f.Close())
		buffer = buffer[bytes:]
	}
	log := func(step int) {
		if buffer += logOf(step, step); !p.buffers {
			flush(len(buffer))
		} else if p.rand.IntN(3) == 0 {
			flush(p.rand.IntN(len(buffer) + 1))
		}
	}
	closeLate := func() {
		if late != nil {
			p.writeAndClose(late, unwritten, pieceBytes/2, pieceBytes)
		}
	}
	for step := from + 1; step <= modelSteps; step++ {
		var changes []func()
		if !p.logsLate {
			changes = append(changes, func() { log(step) })
		}
		if step%setEvery == 0 {
			changes = append(changes, p.writeSet(rank, step, func(last piece) { closeLate(); late, unwritten = p.open(last.path, 0), last })...)
		}
		if p.logsLate {
			changes = append(changes, func() { log(step) })
		}
		for _, change := range changes {
			if change(); !lives() {
				return
			}
		}
	}
	closeLate()
	flush(len(buffer))
}

// writeSet returns the changes that make a set. A file is opened anew for each.
func (p *program) writeSet(rank, step int, leaveOpen func(piece)) (changes []func()) {
	pieces := p.pieces(rank, step)
	write := func(of piece, from, to int) {
		changes = append(changes, func() { p.writeAndClose(p.open(of.path, 0), of, from, to) })
	}
	for i, one := range pieces {
		// A job with no checkpoint rightly ends with an error if its last two sets differ.
		stump := p.givesUp && step%6 == 2 && step < modelSteps-setEvery && rank == step%modelRanks && i == 1
		if p.preallocates && !stump {
			write(piece{one.path, one.offset, make([]byte, pieceBytes)}, 0, pieceBytes)
		}
		if write(one, 0, pieceBytes/2); p.closesLate && i == len(pieces)-1 {
			changes = append(changes, func() { leaveOpen(one) })
		} else if !stump {
			write(one, pieceBytes/2, pieceBytes)
		}
	}
	if p.marks {
		write(piece{path: p.path(rank, "own/done.%d.%d", step, rank)}, 0, 0)
	}
	if old := step - 2*setEvery; p.purges && old > 0 {
		for i, one := range p.pieces(rank, old) {
			changes = append(changes, func() {
				if i == 0 {
					p.purgers[old]++
				}
				if i > 0 || p.purgers[old] == modelRanks {
					os.Remove(one.path) // it may have gone with its node
				}
			})
		}
	}
	return changes
}

// flaw says what is wrong with the files that a launch is to start from.
func (p *program) flaw(step int) string {
	for rank := range modelRanks {
		for _, one := range p.pieces(rank, step) {
			if data, _ := os.ReadFile(one.path); (step > 0 || p.hasInput) && !bytes.HasPrefix(data[min(int(one.offset), len(data)):], one.data) {
				return one.path + " is torn"
			}
		}
		for later := step + 1; later <= modelSteps; later++ {
			for _, one := range p.pieces(rank, later) {
				if stampOf(one.path) != (stamp{}) {
					return one.path + " is still there"
				}
			}
		}
		if log, _ := os.ReadFile(p.path(rank, "shared/log.%d", rank)); p.logs && string(log) != logOf(1, step) {
			return fmt.Sprintf("at step %d, the log is %q", step, log)
		}
	}
	return ""
}
