package topology

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// What a column's heading says that it has. Any other column, such as a slot or a serial number, is passed over.
var (
	hostHeading = heading(`node|host|server|machine`)
	rackHeading = heading(`rack|cabinet|(failure ?)?domain`)
	// A rack stands in one place, so two places that have a rack of the same name have two racks.
	placeHeading = heading(`row|aisle|pod|room|hall|floor|building|site`)
	// A rack can have two supplies, and stays one rack.
	supplyHeading = heading(`(power ?)?(circuit|feed|zone)|power|pdu|cdu|group`)

	callsItselfRack = regexp.MustCompile(`^(rack|cab)`)
	cellPatterns    = []*regexp.Regexp{cellsBetween(";"), cellsBetween(`\t`), cellsBetween(",")}
	word            = regexp.MustCompile(`(?:\[[^\]]*\]|"[^"]*"|\S)+`)
)

func heading(names string) *regexp.Regexp {
	return regexp.MustCompile(`^(` + names + `)s?([ _-]?(name|list|id|number|no\.?)s?)?$`)
}

// cellsBetween matches a cell with the separator before it. A separator within brackets or quotes is none.
func cellsBetween(separator string) *regexp.Regexp {
	return regexp.MustCompile(separator + `((?:\[[^\]]*\]|"[^"]*"|[^` + separator + `])*)`)
}

// sheet is a table with a header, or with more than two columns.
type sheet struct {
	split      func(string) []string
	header     []string // nil if there is none
	rows       []line
	host, rack int
	cells      [][]string // by row
}

// splitters returns the ways to cut a line into cells. Only a header shows that spaces separate columns.
func splitters(spaces bool) (all []func(string) []string) {
	for i, separator := range []string{";", "\t", ","} {
		all = append(all, func(text string) (cells []string) {
			for _, match := range cellPatterns[i].FindAllStringSubmatch(separator+text, -1) {
				cells = append(cells, match[1])
			}
			return cells
		})
	}
	if spaces {
		all = append(all, func(text string) []string { return word.FindAllString(text, -1) })
	}
	return all
}

// headed returns the table below the first line that has a heading for hosts and one for racks, or nil.
func headed(lines []line) *sheet {
	const mostTitleLines = 10
	ways := splitters(true)
	for i, l := range lines[:min(len(lines), mostTitleLines)] {
		for _, split := range ways {
			s := &sheet{split: split, header: split(l.text), rows: lines[i+1:]}
			for j, cell := range s.header {
				s.header[j] = domainName(cell)
			}
			if s.host, s.rack = slices.IndexFunc(s.header, hostHeading.MatchString), slices.IndexFunc(s.header, rackHeading.MatchString); min(s.host, s.rack) >= 0 {
				return s
			}
		}
	}
	return nil
}

// plain reports whether the header adds nothing to `HOSTLIST DOMAIN`.
func (s *sheet) plain() bool { return len(s.header) == 2 && s.host == 0 }

// headless returns the table, if every line has the same number of columns, and more than two. Otherwise it returns nil.
func headless(lines []line) *sheet {
	for _, split := range splitters(false) {
		if len(lines) == 0 {
			break
		}
		width := len(split(lines[0].text))
		if width > 2 && !slices.ContainsFunc(lines, func(l line) bool { return len(split(l.text)) != width }) {
			return &sheet{split: split, rows: lines}
		}
	}
	return nil
}

// read hands each host to found, with its location.
func (s *sheet) read(found func(host string, at Location)) error {
	if err := s.cut(); err != nil {
		return err
	}
	wider, err := s.widerColumns()
	if err != nil {
		return err
	}
	// Where each row has its rack 1, only the whole path tells the racks apart.
	byPath, named := slices.ContainsFunc(wider, func(column int) bool { return s.straddler(column) != "" }), 0
	for i, cells := range s.cells {
		var path []string
		for _, column := range wider {
			if name := domainName(cells[column]); name != "" {
				path = append(path, name)
			} else {
				return fmt.Errorf("line %d: column %d is empty: fill it in on every line, or remove the column", s.rows[i].number, column+1)
			}
		}
		rack := domainName(cells[s.rack])
		at := fromPath(strings.Join(append(path, rack), "/"))
		if !byPath {
			at.Rack = rack
		}
		hosts, err := Expand(strings.ReplaceAll(cells[s.host], `"`, ""))
		named += len(hosts)
		if err := cmp.Or(err, CheckCount(named)); err != nil {
			return fmt.Errorf("line %d: %w", s.rows[i].number, err)
		}
		for _, host := range hosts {
			found(host, at)
		}
	}
	return nil
}

// cut splits the rows into cells, and finds the racks' column if there is no header.
func (s *sheet) cut() error {
	for _, l := range s.rows {
		s.cells = append(s.cells, s.split(l.text))
	}
	if s.header == nil {
		if s.rack = s.findRacks(); s.rack < 0 {
			return errors.New("line 1: the file has more than two columns, and does not say which has the racks: add a header such as `node,rack,row`")
		}
	}
	for i, cells := range s.cells {
		surplus := s.header != nil && len(cells) > len(s.header) && domainName(strings.Join(cells[len(s.header):], "")) != ""
		cells = append(cells, make([]string, max(0, len(s.header)-len(cells)))...)
		if s.cells[i] = cells; surplus || domainName(cells[s.rack]) == "" || strings.Count(s.rows[i].text, `"`)%2 != 0 {
			return fmt.Errorf("line %d: %.80q does not fit the columns: give it hosts and a rack, and quote a list of hosts", s.rows[i].number, s.rows[i].text)
		}
	}
	return nil
}

// findRacks returns the column whose names all say that they are racks. Failing that it is the second, if that
// groups the hosts, and each later column groups those groups. Slots taken for racks would put both copies in one rack.
func (s *sheet) findRacks() int {
	for column := 1; column < len(s.cells[0]); column++ {
		if !slices.ContainsFunc(s.cells, func(cells []string) bool { return !callsItselfRack.MatchString(domainName(cells[column])) }) {
			return column
		}
	}
	s.rack = 1
	for column := 2; column < len(s.cells[0]); column++ {
		if s.straddler(column) != "" {
			return -1
		}
	}
	listsSeveral := func(cells []string) bool { return strings.ContainsAny(cells[s.host], "[,") }
	if s.distinct(1) == len(s.cells) && !slices.ContainsFunc(s.cells, listsSeveral) {
		return -1
	}
	return 1
}

// widerColumns returns those that have domains wider than a rack, from the widest down.
func (s *sheet) widerColumns() (columns []int, err error) {
	for column := range max(len(s.header), len(slices.Concat(s.cells[:min(1, len(s.cells))]...))) {
		blank := func(cells []string) bool { return domainName(cells[column]) == "" }
		switch {
		case column == s.host || column == s.rack:
		case s.header == nil:
			if s.straddler(column) == "" && !slices.ContainsFunc(s.cells, blank) {
				columns = append(columns, column)
			}
		case column >= len(s.header):
		case supplyHeading.MatchString(s.header[column]), placeHeading.MatchString(s.header[column]):
			columns = append(columns, column)
		}
	}
	if err := s.checkSupplies(columns); err != nil {
		return nil, err
	}
	slices.SortStableFunc(columns, func(a, b int) int { return s.distinct(a) - s.distinct(b) })
	return columns, nil
}

// checkSupplies fails if some nodes of a rack have one supply, and some another.
func (s *sheet) checkSupplies(wider []int) error {
	places := slices.DeleteFunc(slices.Clone(wider), func(column int) bool { return s.header == nil || !placeHeading.MatchString(s.header[column]) })
	for _, column := range wider {
		if rack := s.straddler(column, places...); rack != "" {
			return fmt.Errorf("%s has more than one %s: give all of a rack's nodes the same, or remove that column", rack, s.header[column])
		}
	}
	return nil
}

// straddler returns a rack that has two names in a column, or "". Racks that differ in one of the other columns are not the same.
func (s *sheet) straddler(column int, others ...int) string {
	seen := map[string]string{}
	for _, cells := range s.cells {
		rack, name := domainName(cells[s.rack]), domainName(cells[column])
		for _, other := range others {
			rack = domainName(cells[other]) + "/" + rack
		}
		if before, known := seen[rack]; known && before != name {
			return rack
		}
		seen[rack] = name
	}
	return ""
}

func (s *sheet) distinct(column int) int {
	seen := map[string]bool{}
	for _, cells := range s.cells {
		seen[domainName(cells[column])] = true
	}
	return len(seen)
}
