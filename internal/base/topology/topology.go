// Package topology finds a node's failure domains. It never guesses: two copies
// in what is really one rack would not survive that rack.
package topology

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// Location is where a node stands. Its names are in lower case, so that Rack1 and rack1 are one domain.
type Location struct {
	Rack   string
	Within []string // the wider domains, such as a hall and a row, from the widest down
}

// String names the rack, and then the wider domains.
func (at Location) String() string {
	text := at.Rack
	for _, domain := range slices.Backward(at.Within) {
		text += ", in " + domain
	}
	return text
}

// Locate returns node's location: from flagValue, else from topologyFile, else from Slurm's environment.
func Locate(node, flagValue, topologyFile string) (Location, error) {
	if domain := domainName(flagValue); domain != "" {
		return fromPath(domain), nil
	}
	if topologyFile != "" {
		at, err := fromFile(node, topologyFile)
		if err != nil {
			return Location{}, errcode.New(errcode.Invalid, "topology file %s: %w", topologyFile, err)
		}
		return at, nil
	}
	if at := fromSlurm(os.Getenv("SLURM_TOPOLOGY_ADDR"), os.Getenv("SLURM_TOPOLOGY_ADDR_PATTERN")); at.Rack != "" {
		return at, nil
	}
	return Location{}, errcode.New(errcode.Invalid, "the failure domain of %s is unknown: give --domain RACK, or --topology FILE with lines such as `n[001-032] rack1` or Slurm's topology.conf, or run under Slurm with a tree or block topology", node)
}

// Domain is Locate for a caller that needs only the rack.
func Domain(node, flagValue, topologyFile string) (string, error) {
	at, err := Locate(node, flagValue, topologyFile)
	return at.Rack, err
}

// fromPath reads hall/row/rack. Each domain is named by its whole path, since every row may have a rack 1.
func fromPath(path string) Location {
	var parts []string
	for part := range strings.SplitSeq(path, "/") {
		if part = strings.TrimSpace(part); part != "" { // a stray slash or space would make two domains of one
			parts = append(parts, part)
		}
	}
	at := Location{Rack: cmp.Or(strings.Join(parts, "/"), path)}
	for i := 1; i < len(parts); i++ {
		at.Within = append(at.Within, strings.Join(parts[:i], "/"))
	}
	return at
}

// line is one that is not empty, without its comment, and with those that continue it.
type line struct {
	number   int
	text     string
	cutsName bool // what was taken for its comment may be the end of a name, as in Rack #2
}

var numberSignInName = regexp.MustCompile(`^[^#=]*([a-z] ?#\d|\b(rack|cab|cabinet) ?#)`)

func linesOf(data []byte) (lines []line) {
	var text string
	for i, part := range strings.Split(strings.ToLower(Text(data))+"\n", "\n") {
		cutsName := numberSignInName.MatchString(part)
		part, _, _ = strings.Cut(part, "#")
		part, continued := strings.CutSuffix(strings.TrimRight(part, " \t"), `\`)
		if text != "" {
			part = strings.TrimSpace(part)
		}
		if text += part; continued {
			continue
		}
		if strings.Trim(text, "\",; \t") != "" {
			lines = append(lines, line{i + 1, text, cutsName})
		}
		text = ""
	}
	return lines
}

func fromFile(node, path string) (Location, error) {
	data, err := vfs.ReadText(path, vfs.MaxSettings)
	if err != nil {
		return Location{}, err
	}
	node = strings.ToLower(node)
	s := headed(withApostrophes(data))
	if s != nil && !s.plain() {
		return find(node, s.read)
	}
	t := &table{lines: linesOf(data)}
	at, err := find(node, t.read)
	if err == nil {
		at.Within = append(t.tree.within(at.Rack), at.Within...)
		return at, nil
	}
	if s != nil {
		return find(node, s.read)
	}
	return Location{}, err
}

// find picks a node's location from all that a file has.
func find(node string, read func(found func(host string, at Location)) error) (Location, error) {
	short, _, _ := strings.Cut(node, ".")
	var exact, loose []Location
	err := read(func(host string, at Location) {
		if host == node {
			exact = append(exact, at)
		} else if host == short || strings.HasPrefix(host, node+".") {
			loose = append(loose, at)
		}
	})
	if err != nil {
		return Location{}, err
	}
	if exact == nil {
		exact = loose
	}
	var racks []string
	for _, at := range exact {
		racks = append(racks, at.Rack)
	}
	slices.Sort(racks)
	switch racks = slices.Compact(racks); len(racks) {
	case 0:
		return Location{}, fmt.Errorf("%s is not listed: add a line such as `%s rack1`, or give --domain", node, node)
	case 1:
		return exact[0], nil
	}
	return Location{}, fmt.Errorf("%s is in %s: list it in one domain only, or give --domain", node, strings.Join(racks, " and "))
}
