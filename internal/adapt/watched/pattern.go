// Package watched protects a program that writes its own restart files, and
// knows nothing of Kedge.
//
// A watcher on each node is a rank in the program's place, and lists the directories in its care. The Session in
// `kedge run` decides when a set of files is finished and whole, and has the watchers save it. Before a launch it has
// them put one back. It judges only facts that stay true, such as that a later name exists, and never the order of writes.
package watched

import (
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// naming is the field whose text, the label, tells one set from another.
type naming string

const (
	byStep   naming = "{step}"
	byTime   naming = "{time}"
	byRename naming = "" // each set replaces the last
)

const (
	rankField = "{rank}"
	slotField = "{slot}" // of releases up to 0.4.0
)

// misprinted is what a format makes of a step that does not fit it.
const misprinted = `(?:[0-9.]+[eE]\+[0-9]+|\*+)`

var (
	patternWord = regexp.MustCompile(`(?s)\{[^{}]*\}|.`)
	expressions = map[string]string{
		"*": ".*?", "?": ".", rankField: "(?P<rank>[0-9]+)",
		string(byStep): "(?P<label>[0-9]{1,18})",
		string(byTime): "(?P<label>-?[0-9]+(?:(?:[-_:.T]|e[-+])[0-9]+)*)",
	}
	digits = regexp.MustCompile(`[0-9]+`)
)

type pattern struct {
	text     string
	dir      string // the fixed directory that it begins with
	elements []*regexp.Regexp
	naming   naming
	spoilt   *regexp.Regexp // the element with {step}, if that is misprinted
}

func (p pattern) hasRank() bool { return strings.Contains(p.text, rankField) }

// example returns a path that the pattern matches.
func (p pattern) example() string {
	return strings.NewReplacer(string(byStep), "0", string(byTime), "0", rankField, "0").Replace(p.text)
}

// matcher is Patterns, compiled.
type matcher struct {
	restart []pattern // those of --watch, and then that of --done
	watches int       // how many are of --watch
	output  outputs
	naming  naming
}

// name is what a path says, if it is a set's file or a directory on the way to one.
type name struct {
	pattern int
	whole   bool // the path is as long as the pattern, or lies in a directory that is
	inside  bool // it lies in such a directory
	marker  bool // the pattern is that of --done
	label   string
	key     string // sorts steps and times
	rank    string
}

// part stands for one pattern's files of one rank, or of one node if the pattern has no {rank}. Shared files are the first node's.
type part struct {
	Pattern int
	Rank    string
	Node    int
}

func (n name) part(node int) part {
	if n.rank != "" {
		node = 0
	}
	return part{n.pattern, n.rank, node}
}

func compilePattern(text string) (pattern, error) {
	p, clean := pattern{text: text}, cleanPattern(text)
	dir, _ := filepath.Split(clean[:strings.IndexAny(clean+"*", "*?{}")])
	if base := filepath.Base(clean); base == "." || base == ".." || base == "/" {
		return p, errcode.New(errcode.Invalid, "the pattern %q names no file", text)
	}
	p.dir = filepath.Clean(dir)
	for element := range strings.SplitSeq(clean[len(dir):], "/") {
		expression := ""
		for _, word := range patternWord.FindAllString(element, -1) {
			known, isField := expressions[word]
			isLabel := strings.Contains(known, "<label>")
			switch {
			case isLabel && p.naming != byRename && p.naming != naming(word):
				return p, errcode.New(errcode.Invalid, "%q cannot have both %s and %s", text, p.naming, word)
			case isLabel:
				p.naming = naming(word)
			case word == slotField:
				return p, errcode.New(errcode.Invalid, "%q: names that take turns do not say which files belong together; %s", text, useLabels)
			case !isField && strings.ContainsAny(word, "{}"):
				return p, errcode.New(errcode.Invalid, "%q has an unknown field; a pattern takes {step}, {time}, {rank}, * and ?", text)
			case !isField:
				known = regexp.QuoteMeta(word)
			}
			if isLabel && strings.HasSuffix(expression, expressions["*"]) {
				known = strings.Replace(known, ">-?", ">(?:^-)?", 1) // that dash is the wildcard's
			}
			expression += known
		}
		compiled, err := regexp.Compile("(?s)^" + expression + "$")
		if err != nil {
			return p, errcode.New(errcode.Invalid, "%q: %w", text, err)
		}
		if p.elements = append(p.elements, compiled); p.naming == byStep && p.spoilt == nil {
			p.spoilt = regexp.MustCompile(strings.ReplaceAll(compiled.String(), expressions[string(byStep)], misprinted))
		}
	}
	return p, nil
}

// isOurs reports whether a name is one of those that Kedge keeps for itself.
func isOurs(base string) bool {
	return strings.HasPrefix(base, ".kedge-") || strings.HasPrefix(base, asidePrefix) || strings.HasPrefix(base, livePrefix) ||
		strings.HasSuffix(base, cutsSuffix) || strings.HasSuffix(base, anewSuffix)
}

const cutsSuffix = ".kedge-cuts"

// isCut reports whether Kedge has cut a file from an output. The program's own may have such a name, but no list of cuts.
func isCut(path string) bool {
	output, is := strings.CutSuffix(strings.TrimRight(path, "0123456789"), ".cut-")
	dir, base := filepath.Split(output)
	return is && (exists(dir+"."+base+cutsSuffix) || exists(output+cutsSuffix))
}

func (p pattern) match(path string) (n name, ok bool) {
	below, err := filepath.Rel(p.dir, path)
	elements := strings.Split(below, "/")
	if err != nil || below == "." || elements[0] == ".." || slices.ContainsFunc(elements, isOurs) {
		return n, false
	}
	n.whole, n.inside = len(elements) >= len(p.elements), len(elements) > len(p.elements)
	for i, element := range elements[:min(len(elements), len(p.elements))] {
		texts := p.elements[i].FindStringSubmatch(element)
		if texts == nil {
			return name{}, false
		}
		for j, field := range slices.Backward(p.elements[i].SubexpNames()) {
			switch field {
			case "rank":
				n.rank = texts[j]
			case "label":
				n.label = texts[j]
			}
		}
	}
	if isCut(path) {
		return name{}, false
	}
	return n, true
}

// key sorts as the labels do: a plain number by its value, and a date by each of its numbers in turn.
func (n naming) key(label string) string {
	if value, err := strconv.ParseFloat(label, 64); n == byTime && err == nil && !strings.Contains(label, "_") {
		bits := math.Float64bits(value)
		return fmt.Sprintf("%016x", bits^(uint64(int64(bits)>>63)|1<<63))
	}
	key := ""
	for _, number := range digits.FindAllString(label, -1) {
		key += fmt.Sprintf("%020s", number)
	}
	return key
}

// names returns what each pattern that matches a path makes of it.
func (m matcher) names(path string) (all []name) {
	for i, p := range m.restart {
		if n, ok := p.match(path); ok {
			n.pattern, n.marker, n.key = i, i >= m.watches, m.naming.key(n.label)
			all = append(all, n)
		}
	}
	return all
}

// parse prefers a whole match.
func (m matcher) parse(path string) (best name, found bool) {
	for _, n := range m.names(path) {
		if !found || n.whole && !best.whole {
			best, found = n, true
		}
	}
	return best, found
}

func (m matcher) isRestart(path string) bool {
	n, _ := m.parse(path)
	return n.whole && !n.marker
}

// outputOf returns the index of the first --output that names a path, or -1.
func (m matcher) outputOf(path string) int {
	i := slices.IndexFunc(m.output, func(o output) bool { return o.has(path) })
	if i < 0 || m.isRestart(path) {
		return -1
	}
	return i
}

func (m matcher) isOutput(path string) bool { return m.outputOf(path) >= 0 }

// isMarker reports whether only --done names a file.
func (m matcher) isMarker(path string) bool {
	n, _ := m.parse(path)
	return n.whole && n.marker && !n.inside
}

// has reports whether an output's pattern names a path.
func (p pattern) has(path string) bool {
	_, ok := p.match(path)
	return ok && filepath.Dir(path) == p.dir && !strings.HasSuffix(strings.TrimRight(path, "0123456789"), ".cut-")
}

// dirOf returns the fixed directory that a path belongs to.
func (m matcher) dirOf(path string) string {
	if n, ok := m.parse(path); ok {
		return m.restart[n.pattern].dir
	}
	return filepath.Dir(path)
}

func (m matcher) dirs() (dirs []string) {
	for _, p := range m.restart {
		dirs = append(dirs, p.dir)
	}
	return sorted(append(dirs, m.output.dirs()...))
}
