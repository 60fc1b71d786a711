package topology

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// What a column's heading says that it has. Any other column, such as a slot or a serial number, is passed over.
var (
	hostHeading  = heading(`node|host|server|machine`)
	rackHeading  = heading(`rack|cabinet|(failure ?)?domain`)
	widerHeading = heading(`row|aisle|pod|room|hall|floor|building|site|(power ?)?(circuit|feed|zone)|power|pdu|cdu|group`)

	// numbered is the one use of a number sign that cannot be a comment, as in Rack #2.
	numbered = regexp.MustCompile(`^[a-z ]*# ?\d+$`)
	dnsName  = regexp.MustCompile(`\.[a-z]{2,}$`)
)

const twoColumns = "or write just two columns, as in `n[001-032] row1/rack1`"

func heading(names string) *regexp.Regexp {
	return regexp.MustCompile(`^(` + names + `)s?([ _-]?(name|list|id|number|no\.?|#)s?)?$`)
}

// header is the line of a table that names its columns.
type header []string

func (h header) columns(kind *regexp.Regexp) (found []int) {
	for column, name := range h {
		if kind.MatchString(name) {
			found = append(found, column)
		}
	}
	return found
}

// hosts returns the columns that could have the hosts. An inventory may head them just `name`.
func (h header) hosts() []int {
	if found := h.columns(hostHeading); found != nil || !slices.Contains(h, "name") {
		return found
	}
	return []int{slices.Index(h, "name")}
}

func (h header) isOne() bool { return h.hosts() != nil && h.columns(rackHeading) != nil }

// only fails unless exactly one column could have what is asked for.
func (h header) only(what string, columns []int) error {
	if len(columns) == 1 {
		return nil
	}
	return fmt.Errorf("the columns %q and %q could both have the %s: remove or rename one, %s", h[columns[0]], h[columns[1]], what, twoColumns)
}

// checkComments fails if a heading goes on after a number sign, which would hide a known one.
func (h header) checkComments() error {
	for _, name := range h {
		if _, rest, _ := strings.Cut(name, "#"); rest != "" && !strings.HasPrefix(name, "#") {
			return fmt.Errorf("the number sign in the heading %.80q could begin a comment: put a comment on a line of its own", name)
		}
	}
	return nil
}

// sheet is a table with a header.
type sheet struct {
	header  header
	records []record
}

// plain reports whether the header adds nothing to `HOSTLIST DOMAIN`.
func (s *sheet) plain() bool { return len(s.header) == 2 && s.header.hosts()[0] == 0 }

// misfit fails if some line has more or fewer cells than the header. Its cells may then stand under the wrong headings.
func (s *sheet) misfit() error {
	for _, r := range s.records {
		if len(r.cells) != len(s.header) {
			return fmt.Errorf("line %d has %d cells, and the header has %d (%.200s): give each line a cell for each heading, separate them with commas, "+
				"quote a list of hosts, and put a comment on a line of its own; %s", r.line, len(r.cells), len(s.header), strings.Join(s.header, ", "), twoColumns)
		}
	}
	return nil
}

// read hands each host to found, with its location.
func (s *sheet) read(found func(host string, at Location)) error {
	hosts, racks, wider := s.header.hosts(), s.header.columns(rackHeading), s.header.columns(widerHeading)
	if err := cmp.Or(s.header.checkComments(), s.header.only("hosts", hosts), s.header.only("racks", racks), s.misfit()); err != nil {
		return err
	}
	rack := racks[0]
	for _, column := range append(racks, wider...) {
		if err := cmp.Or(s.checkNames(column), s.checkWhole(rack, column)); err != nil {
			return err
		}
	}
	slices.SortStableFunc(wider, func(a, b int) int { return s.distinct(a) - s.distinct(b) })
	named := 0
	for _, r := range s.records {
		var path []string
		for _, column := range wider {
			path = append(path, r.cells[column])
		}
		at := fromPath(strings.Join(append(path, r.cells[rack]), "/"))
		at.Rack = fromPath(r.cells[rack]).Rack
		names, err := Expand(r.cells[hosts[0]])
		named += len(names)
		if err := cmp.Or(err, CheckCount(named)); err != nil {
			return fmt.Errorf("line %d: %w", r.line, err)
		}
		for _, host := range names {
			found(host, at)
		}
	}
	return nil
}

// checkNames fails unless each cell of a column is the name of a failure domain.
func (s *sheet) checkNames(column int) error {
	for _, r := range s.records {
		switch name := r.cells[column]; {
		case name == "":
			return fmt.Errorf("line %d: column %d is empty: fill in the %s on every line, or remove the column", r.line, column+1, s.header[column])
		case strings.Contains(name, "#") && !numbered.MatchString(name):
			return fmt.Errorf("line %d: the number sign in %.80q could begin a comment: put a comment on a line of its own, or take the sign out of the name", r.line, name)
		case s.header[column] == "domain" && dnsName.MatchString(name):
			return fmt.Errorf("line %d: %.80q could be a domain of DNS: head the column of the racks `rack`, and give this one another heading if it is not that", r.line, name)
		}
	}
	return nil
}

// checkWhole fails if a column would split a rack. Nothing tells rows that each have a rack 1 from shelves, or from the numbers of lines.
func (s *sheet) checkWhole(rack, column int) error {
	first := map[string]string{}
	for _, r := range s.records {
		name, place := r.cells[rack], r.cells[column]
		if before, known := first[name]; known && before != place {
			return fmt.Errorf("line %d: %.80s has more than one %s, %.80s and %.80s: if those are two racks, give each a name of its own, such as `%.80[4]s-%.80[2]s`; "+
				"if it is one, give all its nodes the same %[3]s, or remove that column; %[6]s", r.line, name, s.header[column], before, place, twoColumns)
		}
		first[name] = place
	}
	return nil
}

func (s *sheet) distinct(column int) int {
	seen := map[string]bool{}
	for _, r := range s.records {
		seen[r.cells[column]] = true
	}
	return len(seen)
}
