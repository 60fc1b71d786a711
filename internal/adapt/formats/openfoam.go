package formats

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// foamTextBytes bounds the banner with the header, and the text between two blocks of a collated file.
const foamTextBytes = 16 << 10

var (
	// The rule below the header has spaces between its stars, and so is not taken for this one.
	foamTrailer = "\n// " + strings.Repeat("*", 73) + " //\n"

	foamHeader    = regexp.MustCompile(`(?m)^FoamFile\s*\{(?:[^"}]|"(?:[^"\\]|\\.)*")*\}`)
	collatedClass = regexp.MustCompile(`(?m)^\s*class\s+decomposedBlockData;`)
	blocksEntry   = regexp.MustCompile(`(?m)^\s*blocks\s+(\d{1,9});`)
	// The directory of all ranks, or of a range of them.
	collatedDirectory = regexp.MustCompile(`(?s)^(?:.*/)?processors(\d{1,9})(?:_(\d{1,9})-(\d{1,9}))?/`)
	blockStart        = regexp.MustCompile(`^(?:\s|//.*\n)*(\d{1,18})\s*(\(?)`)
	onlyComments      = regexp.MustCompile(`^(?:\s|//.*\n)*$`)
)

// foamText reads a file's text in order, whether or not it is compressed.
type foamText struct {
	*bufio.Reader
	plain *io.SectionReader // nil if it is compressed
}

func openFoamText(f file) (*foamText, error) {
	if !f.has(0, "\x1f\x8b") {
		plain := io.NewSectionReader(f, 0, f.Size())
		return &foamText{bufio.NewReaderSize(plain, foamTextBytes), plain}, nil
	}
	unzipped, err := gzip.NewReader(bufio.NewReaderSize(f.from(0), 1<<16))
	if err != nil {
		return nil, err
	}
	return &foamText{Reader: bufio.NewReaderSize(unzipped, foamTextBytes)}, nil
}

// ahead returns the next foamTextBytes, or all that is left, without passing them.
func (t *foamText) ahead() ([]byte, error) {
	text, err := t.Peek(foamTextBytes)
	if errors.Is(err, io.EOF) {
		return text, nil
	}
	return text, err
}

// skip passes so many bytes, and reads them only if it must.
func (t *foamText) skip(n int64) error {
	if t.plain == nil || n <= int64(t.Buffered()) {
		_, err := t.Discard(int(n))
		return err
	}
	_, err := t.plain.Seek(n-int64(t.Buffered()), io.SeekCurrent)
	t.Reset(t.plain)
	return err
}

func isOpenFOAM(f file) bool {
	text, err := openFoamText(f)
	if err != nil {
		return false
	}
	start, _ := text.ahead()
	return foamHeader.Match(start)
}

// checkOpenFOAM requires the line that OpenFOAM ends a file with, or in a collated file, a whole block for each rank.
func checkOpenFOAM(f file) error { return endedIn("its data", readOpenFOAM(f)) }

func readOpenFOAM(f file) error {
	text, err := openFoamText(f)
	if err != nil {
		return err
	}
	start, err := text.ahead()
	if err != nil {
		return err
	}
	at := foamHeader.FindIndex(start)
	if at == nil {
		return errors.New("it has no whole FoamFile header")
	}
	header := start[at[0]:at[1]]
	if !collatedClass.Match(header) {
		return text.checkTrailer()
	}
	blocks := expectedBlocks(f.path, header)
	if blocks < 1 {
		return errors.New("it is collated, and neither its header nor its directory says for how many ranks")
	}
	if err := text.skip(int64(at[1])); err != nil {
		return err
	}
	return text.checkBlocks(blocks)
}

// checkTrailer needs the text at its start.
func (t *foamText) checkTrailer() error {
	if t.plain != nil {
		if err := t.skip(max(0, t.plain.Size()-int64(len(foamTrailer)))); err != nil {
			return err
		}
	}
	for {
		text, err := t.ahead()
		switch {
		case err != nil:
			return err
		case len(text) == foamTextBytes:
			if err := t.skip(int64(foamTextBytes - len(foamTrailer))); err != nil {
				return err
			}
		case bytes.HasSuffix(text, []byte(foamTrailer)):
			return nil
		default:
			return errors.New("it lacks the line of stars that OpenFOAM ends a file with")
		}
	}
}

// expectedBlocks returns how many ranks a collated file is for, or 0. Only some releases put that in the header.
func expectedBlocks(path string, header []byte) int {
	number := func(digits string) int {
		n, _ := strconv.Atoi(digits)
		return n
	}
	if m := collatedDirectory.FindStringSubmatch(path); m != nil && m[2] != "" {
		return number(m[3]) - number(m[2]) + 1
	} else if m != nil {
		return number(m[1])
	}
	if m := blocksEntry.FindSubmatch(header); m != nil {
		return number(string(m[1]))
	}
	return 0
}

// checkBlocks follows the blocks by their lengths. The trailer proves nothing here: it is inside the first block.
func (t *foamText) checkBlocks(blocks int) error {
	for i := range blocks {
		text, err := t.ahead()
		if err != nil {
			return err
		}
		m := blockStart.FindSubmatch(text)
		if m == nil {
			return fmt.Errorf("it has the blocks of only %d of its %d ranks", i, blocks)
		}
		length, _ := strconv.ParseInt(string(m[1]), 10, 64)
		bare := length == 0 && len(m[2]) == 0 // an empty list has no brackets
		if err := t.skip(int64(len(m[0])) + length); err != nil {
			return err
		}
		if bare {
			continue
		}
		if last, err := t.ReadByte(); err != nil {
			return err
		} else if last != ')' {
			return fmt.Errorf("its block %d does not end where its length says", i)
		}
	}
	rest, err := t.ahead()
	if err == nil && (len(rest) == foamTextBytes || !onlyComments.Match(rest)) {
		return fmt.Errorf("it goes on after the blocks of its %d ranks", blocks)
	}
	return err
}
