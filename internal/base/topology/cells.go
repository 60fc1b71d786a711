package topology

import (
	"encoding/csv"
	"iter"
	"regexp"
	"slices"
	"strings"
)

// record is a line of a table that is neither empty nor a comment.
type record struct {
	line  int
	cells []string
}

var (
	word = regexp.MustCompile(`(?:\[[^\]]*\]|"[^"]*"|\S)+`)
	// phrase is a cell of a table that is lined up. One space does not end it.
	phrase = regexp.MustCompile(word.String() + `(?: ` + word.String() + `)*`)
	// openRange and rangeEnd match the pieces into which a comma cuts n[1-4,9].
	openRange, rangeEnd = regexp.MustCompile(`\[[\d, -]*$`), regexp.MustCompile(`^[\d -]+(\]|$)`)
)

// headed returns the table below the first line that has a heading for hosts and one for racks, or nil.
func headed(text string) *sheet {
	for _, separator := range ";\t," {
		// Tabs in a row line a table up, and are no empty cells.
		if s := below(separated(text, separator)); s != nil && (separator != '\t' || !slices.Contains(s.header[1:s.header.lastUsed()+1], "")) {
			return s
		}
	}
	// A word that is not known may be part of another's heading, and its column may have several words or none.
	lined, spaced := below(matched(text, phrase)), below(matched(text, word))
	if spaced != nil && spaced.header.isAllKnown() && (lined == nil || lined.misfit() != nil) {
		return spaced
	}
	return lined
}

func (h header) lastUsed() int {
	return slices.Max(slices.Concat(h.hosts(), h.columns(rackHeading), h.columns(widerHeading)))
}

func (h header) isAllKnown() bool {
	return len(h.hosts())+len(h.columns(rackHeading))+len(h.columns(widerHeading)) == len(h)
}

// below looks for a header among the first records.
func below(records iter.Seq[record]) (s *sheet) {
	const mostTitleLines = 10
	titles := 0
	for r := range records {
		if len(r.cells) == 0 || strings.HasPrefix(r.cells[0], "#") {
			continue
		}
		for i, cell := range r.cells {
			r.cells[i] = domainName(cell)
		}
		switch {
		case strings.Join(r.cells, "") == "":
		case s != nil:
			s.records = append(s.records, r)
		case header(r.cells).isOne():
			s = &sheet{header: r.cells}
		case titles == mostTitleLines:
			return nil
		default:
			titles++
		}
	}
	return s
}

// separated reads text as a spreadsheet has written it.
func separated(text string, separator rune) iter.Seq[record] {
	return func(yield func(record) bool) {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.Comment, reader.TrimLeadingSpace = separator, '#', separator != '\t'
		reader.FieldsPerRecord, reader.LazyQuotes = -1, true // so the only error is the end
		for cells, err := reader.Read(); err == nil; cells, err = reader.Read() {
			line, _ := reader.FieldPos(0)
			if !yield(record{line, joinRanges(cells)}) {
				return
			}
		}
	}
}

// joinRanges mends a range of hosts that was typed with commas and no quotes.
func joinRanges(cells []string) (joined []string) {
	for len(cells) > 0 {
		n := 1
		for open := openRange.MatchString(cells[0]); open && n < len(cells) && rangeEnd.MatchString(cells[n]); n++ {
			open = !strings.Contains(cells[n], "]") || openRange.MatchString(cells[n])
		}
		joined, cells = append(joined, strings.Join(cells[:n], ",")), cells[n:]
	}
	return joined
}

// matched reads a table whose columns are separated by spaces.
func matched(text string, cell *regexp.Regexp) iter.Seq[record] {
	return func(yield func(record) bool) {
		number := 0
		for line := range strings.Lines(text) {
			if number++; !yield(record{number, cell.FindAllString(line, -1)}) {
				return
			}
		}
	}
}
