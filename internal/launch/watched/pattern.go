// Package watched protects a program that writes its own restart files, and
// knows nothing of Kedge.
//
// A watcher on each node is a rank in the program's place. It lists the directories
// in its care, and reports new files to the Session in `kedge run`. The Session decides
// when a set of files is complete, and has the watchers save it. Before a launch it
// has them put one back.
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

// Patterns name a program's files, as the user wrote them.
type Patterns struct {
	Restart []string `json:"restart"` // the parts of a set
	Output  []string `json:"output"`  // appended files
	Flushed bool     `json:"-"`       // the user's word that the program flushes them before each set
}

// naming is the field whose text, the label, tells one set from another.
type naming string

const (
	byStep   naming = "{step}"
	byTime   naming = "{time}"
	bySlot   naming = "{slot}"
	byRename naming = "" // each set replaces the last
)

// reused reports whether a later set takes the names of an earlier one.
func (n naming) reused() bool { return n == bySlot || n == byRename }

const rankField = "{rank}"

var (
	patternWord = regexp.MustCompile(`(?s)\{[^{}]*\}|.`)
	expressions = map[string]string{
		"*": ".*?", "?": ".", rankField: "(?P<rank>[0-9]+)",
		string(byStep): "(?P<label>[0-9]{1,18})",
		string(byTime): "(?P<label>(?:^-)?[0-9]+(?:(?:[-_:.T]|e[-+])[0-9]+)*)",
		string(bySlot): "(?P<label>[A-Za-z0-9]+)",
	}
	digits = regexp.MustCompile(`[0-9]+`)
)

type pattern struct {
	text     string
	dir      string // the fixed directory that it begins with
	elements []*regexp.Regexp
	naming   naming
}

// matcher is Patterns, compiled.
type matcher struct {
	restart, output []pattern
	naming          naming
	owner           owner // of the scratch files, in a watcher
}

// name is what a path says, if it is a set's file or a directory on the way to one.
type name struct {
	pattern int
	whole   bool   // the path is as long as the pattern, or lies in a directory that is
	inside  bool   // it lies in such a directory
	pointer bool   // its pattern has no label, and others do
	part    string // the path without its label: the same in every set
	label   string
	key     string // sorts steps and times
	rank    string
}

// Check reports whether the patterns can be used.
func (p Patterns) Check() error {
	_, err := p.compile()
	return err
}

func (p Patterns) compile() (m matcher, err error) {
	if len(p.Restart) == 0 && len(p.Output) > 0 {
		return m, errcode.New(errcode.Invalid, "--output goes with --watch; a program that calls Kedge uses kedge_protect_output")
	} else if p.Flushed && len(p.Output) == 0 {
		return m, errcode.New(errcode.Invalid, "--output-flushed goes with --output")
	}
	for i, text := range slices.Concat(p.Restart, p.Output) {
		compiled, err := compilePattern(text)
		switch {
		case err != nil:
			return m, err
		case i >= len(p.Restart) && (compiled.naming != byRename || len(compiled.elements) > 1):
			return m, errcode.New(errcode.Invalid, "--output %q names appended files in a fixed directory, so it takes no {step}, {time} or {slot}; use * in the file's name", text)
		case i >= len(p.Restart):
			m.output = append(m.output, compiled)
		case compiled.naming != byRename && m.naming != byRename && compiled.naming != m.naming:
			return m, errcode.New(errcode.Invalid, "the patterns of --watch are the parts of one set, so they cannot have both %s and %s", m.naming, compiled.naming)
		default:
			m.restart, m.naming = append(m.restart, compiled), max(m.naming, compiled.naming)
		}
	}
	// Only the writer's node hears of a rename, and only in a directory that it knew of before.
	for _, r := range m.restart {
		if m.naming == byRename && (len(r.elements) > 1 || strings.ContainsAny(r.text, "*?")) {
			return m, errcode.New(errcode.Invalid, "--watch %q needs {step}, {time} or {slot}, as in 'restart.{step}', or must be the exact name that a file is renamed to", r.text)
		}
	}
	return m, nil
}

func compilePattern(text string) (pattern, error) {
	p, clean := pattern{text: text}, filepath.Clean(text)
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
			case !isField && strings.ContainsAny(word, "{}"):
				return p, errcode.New(errcode.Invalid, "%q has an unknown field; a pattern takes {step}, {time}, {slot}, {rank}, * and ?", text)
			case !isField:
				known = regexp.QuoteMeta(word)
			}
			expression += known
		}
		compiled, err := regexp.Compile("(?s)^" + expression + "$")
		if err != nil {
			return p, errcode.New(errcode.Invalid, "%q: %w", text, err)
		}
		p.elements = append(p.elements, compiled)
	}
	return p, nil
}

// isOurs reports whether Kedge has left a file of this name among the program's.
func isOurs(base string) bool {
	return strings.HasPrefix(base, ".kedge-") || strings.HasPrefix(base, asidePrefix) || strings.HasSuffix(base, ".kedge-cuts") ||
		strings.HasSuffix(strings.TrimRight(base, "0123456789"), ".cut-")
}

func (p pattern) match(path string) (n name, ok bool) {
	below, err := filepath.Rel(p.dir, path)
	elements := strings.Split(below, "/")
	if err != nil || below == "." || elements[0] == ".." || slices.ContainsFunc(elements, isOurs) {
		return n, false
	}
	n.whole, n.inside = len(elements) >= len(p.elements), len(elements) > len(p.elements)
	for i, element := range elements[:min(len(elements), len(p.elements))] {
		at := p.elements[i].FindStringSubmatchIndex(element)
		if at == nil {
			return name{}, false
		}
		for j, field := range slices.Backward(p.elements[i].SubexpNames()) {
			if text := element[at[2*j]:at[2*j+1]]; field == "rank" {
				n.rank = text
			} else if field == "label" {
				n.label, elements[i] = text, elements[i][:at[2*j]]+"*"+elements[i][at[2*j+1]:]
			}
		}
	}
	n.part = filepath.Join(p.dir, strings.Join(elements, "/"))
	return n, true
}

// key sorts as the labels do: a plain number by its value, and a date by each of its numbers in turn.
func (n naming) key(label string) string {
	if label == "" || n.reused() {
		return label
	} else if value, err := strconv.ParseFloat(label, 64); n == byTime && err == nil && !strings.Contains(label, "_") {
		bits := math.Float64bits(value)
		return fmt.Sprintf("%016x", bits^(uint64(int64(bits)>>63)|1<<63))
	}
	key := ""
	for _, number := range digits.FindAllString(label, -1) {
		key += fmt.Sprintf("%020s", number)
	}
	return key
}

// parse prefers a whole match.
func (m matcher) parse(path string) (best name, found bool) {
	for i, p := range m.restart {
		if n, ok := p.match(path); ok && (!found || n.whole && !best.whole) {
			n.pattern, n.pointer, n.key = i, p.naming != m.naming, m.naming.key(n.label)
			best, found = n, true
		}
	}
	return best, found
}

func (m matcher) isRestart(path string) bool {
	n, _ := m.parse(path)
	return n.whole
}

func (m matcher) isOutput(path string) bool {
	return slices.ContainsFunc(m.output, func(p pattern) bool {
		_, ok := p.match(path)
		return ok && filepath.Dir(path) == p.dir
	}) && !m.isRestart(path)
}

// dirOf returns the fixed directory that a path belongs to.
func (m matcher) dirOf(path string) string {
	if n, ok := m.parse(path); ok {
		return m.restart[n.pattern].dir
	}
	return filepath.Dir(path)
}

func (m matcher) dirs() (dirs []string) {
	for _, p := range slices.Concat(m.restart, m.output) {
		dirs = append(dirs, p.dir)
	}
	return sorted(dirs)
}
