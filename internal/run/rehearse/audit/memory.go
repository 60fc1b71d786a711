package audit

import (
	"encoding/binary"
	"fmt"
	"io"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	word = 8
	// pieceBytes is how much of a variable is read at once.
	pieceBytes = 1 << 20
	// anAddress stands for every pointer, since addresses differ from run to run.
	anAddress = 0x6b656467652d3e2a
)

// mapping is a line of /proc/PID/maps.
type mapping struct {
	start, end, offset uint64
	executable         bool
	path               string
}

// memory is a rank's address space. A bad address is an error here, and harms nobody.
type memory struct {
	file interface {
		io.ReaderAt
		io.WriterAt
	}
	mappings []mapping
}

func parseMaps(text string) (all []mapping, err error) {
	for line := range strings.Lines(text) {
		var m mapping
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s %x", &m.start, &m.end, &access, &m.offset); err != nil {
			return nil, fmt.Errorf("the mapping %q: %w", line, err)
		}
		if slash := strings.Index(line, " /"); slash >= 0 {
			m.path = strings.TrimSuffix(line[slash+1:], "\n")
		}
		m.executable = strings.Contains(access, "x")
		all = append(all, m)
	}
	return all, nil
}

// starts returns where each mapped file begins.
func (m memory) starts() map[string]uint64 {
	starts := map[string]uint64{}
	for _, each := range m.mappings {
		if starts[each.path] == 0 && each.offset == 0 {
			starts[each.path] = each.start
		}
	}
	return starts
}

func (m memory) has(address uint64) bool {
	i := sort.Search(len(m.mappings), func(i int) bool { return m.mappings[i].end > address })
	// The kernel's own page lies where the small negative numbers do.
	return i < len(m.mappings) && m.mappings[i].start <= address && address < 1<<63
}

// span is a stretch of memory, or of a variable.
type span struct{ At, Bytes uint64 }

// eachWord visits the aligned words of a piece that was read at an address.
func eachWord(piece []byte, address uint64, visit func(i int, value uint64)) {
	for i := int(-address % word); i+word <= len(piece); i += word {
		visit(i, binary.NativeEndian.Uint64(piece[i:]))
	}
}

// pieces gives use all of s in turn: as it is, and with anAddress for its pointers and its holes.
func (m memory) pieces(s span, holes []span, use func(offset uint64, raw, plain []byte) error) error {
	buffer := make([]byte, 2*min(s.Bytes, pieceBytes))
	for done := uint64(0); done < s.Bytes; {
		n := min(s.Bytes-done, pieceBytes-(s.At+done)%word)
		raw, plain := buffer[:n], buffer[n:2*n]
		if _, err := m.file.ReadAt(raw, int64(s.At+done)); err != nil {
			return err
		}
		copy(plain, raw)
		eachWord(raw, s.At+done, func(i int, value uint64) {
			at := done + uint64(i)
			for len(holes) > 0 && holes[0].At+holes[0].Bytes <= at {
				holes = holes[1:]
			}
			if len(holes) > 0 && holes[0].At <= at || value != 0 && m.has(value) {
				binary.NativeEndian.PutUint64(plain[i:], anAddress)
			}
		})
		if err := use(done, raw, plain); err != nil {
			return err
		}
		done += n
	}
	return nil
}

// sum is the same for the same values in every run. It is 0 for memory that cannot be read.
func (m memory) sum(s span, holes []span) uint64 {
	sum := xxh3.New()
	if m.pieces(s, holes, func(_ uint64, _, plain []byte) error {
		_, err := sum.Write(plain)
		return err
	}) != nil {
		return 0
	}
	return sum.Sum64()
}

// putBack gives s the values of an earlier run. Whatever is a pointer in either run stays as it is.
func (m memory) putBack(s span, holes []span, earlier io.ReaderAt) error {
	return m.pieces(s, holes, func(offset uint64, raw, plain []byte) error {
		was := make([]byte, len(raw))
		if _, err := earlier.ReadAt(was, int64(offset)); err != nil {
			return err
		}
		eachWord(was, s.At+offset, func(i int, value uint64) {
			if value == anAddress || binary.NativeEndian.Uint64(plain[i:]) == anAddress {
				copy(was[i:i+word], raw[i:])
			}
		})
		_, err := m.file.WriteAt(was, int64(s.At+offset))
		return err
	})
}
