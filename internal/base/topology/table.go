package topology

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

const (
	hostName     = `(?:\[[^\]]*\]|[^,;\s"])+`
	domainColumn = `("[^"\[]*"|[^,;\s"\[]+)`
)

var (
	// row is a line as a spreadsheet writes it: n1,rack1.
	row = regexp.MustCompile(`^("[^"]*"|` + hostName + `)\s*[,;]\s*` + domainColumn + `$`)
	// listing is a list of hosts, with the domain after a space: n1,n2 rack1.
	listing = regexp.MustCompile(`^("[^"]*"|` + hostName + `(?:\s*,\s*` + hostName + `)*)\s+` + domainColumn + `$`)
	// enclosed matches the parts of a line in which a comma separates nothing.
	enclosed = regexp.MustCompile(`\[[^\]]*\]|"[^"]*"`)
)

// table reads the lines of one file. Alone, `n1,rack1 u10` is two hosts in the
// domain u10, and only the other lines can show that it is a row with a third column.
type table struct {
	lines   []line
	domains map[string]string // by host
	commas  *regexp.Regexp    // the form of the lines that have any
	tree    slurmTree
}

// read hands each host to found, with its location. The levels that a topology.conf has above that are then in t.tree.
func (t *table) read(found func(host string, at Location)) error {
	t.domains, t.tree.parents = map[string]string{}, map[string][]string{}
	named := 0
	for _, l := range t.lines {
		if l.cutsName {
			return fmt.Errorf("line %d: a number sign begins a comment, and here it may be part of a name: take it out of the name, or put the comment on a line of its own", l.number)
		}
		hosts, domain, err := t.parse(l.text)
		named += len(hosts)
		if err := cmp.Or(err, CheckCount(named)); err != nil {
			return fmt.Errorf("line %d: %w", l.number, err)
		}
		at := fromPath(domain)
		for _, host := range hosts {
			found(host, at)
		}
	}
	return nil
}

// parse reads `HOSTLIST DOMAIN`, or a line of Slurm's topology.conf.
func (t *table) parse(line string) (hosts []string, domain string, err error) {
	if strings.Contains(line, "=") {
		return t.tree.parse(strings.ReplaceAll(line, `"`, ""))
	}
	line = strings.Trim(line, ",; \t")
	form := listing
	if row.MatchString(line) {
		form = row
	}
	match := form.FindStringSubmatch(line)
	if match == nil || domainName(match[2]) == "" {
		return nil, "", fmt.Errorf("%.80q is not two columns, a host list and a domain, such as `n[001-032],n040 rack1`: if there are more, add a header such as `node,rack,row` that is no comment, and separate the columns with commas; quote a name with spaces", line)
	}
	if strings.ContainsAny(enclosed.ReplaceAllString(line, ""), ",;") {
		if t.commas = cmp.Or(t.commas, form); form != t.commas {
			return nil, "", errors.New("commas separate columns on some lines and hosts on others: give every line two columns, and quote a list of hosts or a name with spaces")
		}
	}
	domain = domainName(match[2])
	if hosts, err = Expand(strings.Trim(match[1], `"`)); err != nil {
		return nil, "", err
	}
	for _, host := range hosts {
		if other, twice := t.domains[host]; twice && other != domain {
			return nil, "", fmt.Errorf("%s is in %s and %s: give each host one domain, in the second of two columns, and quote a name with spaces", host, other, domain)
		}
		t.domains[host] = domain
	}
	return hosts, domain, nil
}
