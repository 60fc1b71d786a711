// Package watched protects a program that writes its own restart files, and
// knows nothing of Kedge.
//
// A watcher on each node is a rank in the program's place. It sees what its own
// node's processes write, which is all that the kernel tells, and reports that
// to the Session in `kedge run`. The Session decides when a set of files is
// complete, and has the watchers save it. Before a launch it has them put one back.
package watched

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// Patterns name a program's files, as the user wrote them.
type Patterns struct {
	Restart []string `json:"restart"` // each has {step} or {slot}
	Output  []string `json:"output"`  // appended files
}

const (
	stepField = "{step}"
	slotField = "{slot}"
	rankField = "{rank}"
)

var (
	patternWord = regexp.MustCompile(`(?s)\{[^{}]*\}|.`)
	// ownName matches what this package leaves among the program's files.
	ownName = regexp.MustCompile(`^\.kedge-|\.cut-[0-9]+$`)
)

type pattern struct {
	text, dir string
	name      *regexp.Regexp
	perRank   bool
}

// matcher is Patterns, compiled.
type matcher struct {
	restart, output []pattern
	rolling         bool // sets take turns under a few names, which hold no step
}

// name is what a restart file's path says.
type name struct {
	part    string // the path without its label: the same in every set
	label   string // the text of {step} or {slot}
	step    int64  // 0 if rolling
	rank    string
	pattern int
}

// Check reports whether the patterns can be used.
func (p Patterns) Check() error {
	_, err := p.compile()
	return err
}

func (p Patterns) compile() (m matcher, err error) {
	if len(p.Restart) == 0 && len(p.Output) > 0 {
		return m, errcode.New(errcode.Invalid, "--output goes with --watch; a program that calls Kedge uses kedge_protect_output")
	}
	for i, text := range p.Restart {
		steps, slots := strings.Count(text, stepField), strings.Count(text, slotField)
		if steps+slots != 1 || strings.Count(text, rankField) > 1 {
			return m, errcode.New(errcode.Invalid, "--watch %q needs one {step}, as in 'restart.{step}', or one {slot} for names that take turns, and at most one {rank}", text)
		} else if i > 0 && m.rolling != (slots == 1) {
			return m, errcode.New(errcode.Invalid, "the patterns of --watch are the parts of one set, so give {step} in all, or {slot} in all")
		}
		m.rolling = slots == 1
		if m.restart, err = appendPattern(m.restart, text); err != nil {
			return m, err
		}
	}
	for _, text := range p.Output {
		if strings.Contains(text, stepField) || strings.Contains(text, slotField) {
			return m, errcode.New(errcode.Invalid, "--output %q names files that are appended to, so it takes no {step} or {slot}; use *", text)
		}
		if m.output, err = appendPattern(m.output, text); err != nil {
			return m, err
		}
	}
	return m, nil
}

func appendPattern(all []pattern, text string) ([]pattern, error) {
	dir, base := filepath.Split(text)
	// A node is not told of a directory that another has made, so it could not follow its own writers there.
	if base == "" || strings.ContainsAny(dir, "*?{}") {
		return nil, errcode.New(errcode.Invalid, "in %q, only the file's own name may vary; name a fixed directory, and the files in it", text)
	}
	expression := ""
	for _, word := range patternWord.FindAllString(base, -1) {
		switch {
		case word == "*":
			expression += ".*?"
		case word == "?":
			expression += "."
		case word == stepField:
			expression += "(?P<label>[0-9]{1,18})"
		case word == slotField:
			expression += "(?P<label>[A-Za-z0-9]+)"
		case word == rankField:
			expression += "(?P<rank>[0-9]+)"
		case strings.ContainsAny(word, "{}"):
			return nil, errcode.New(errcode.Invalid, "%q has an unknown field; a pattern takes {step}, {slot}, {rank}, * and ?", text)
		default:
			expression += regexp.QuoteMeta(word)
		}
	}
	compiled, err := regexp.Compile("(?s)^" + expression + "$")
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "%q: %w", text, err)
	}
	return append(all, pattern{text, filepath.Clean(dir), compiled, strings.Contains(base, rankField)}), nil
}

// find returns the positions of the pattern's fields in path's last element, or nil.
func (p pattern) find(path string) []int {
	if base := filepath.Base(path); filepath.Dir(path) == p.dir && !ownName.MatchString(base) {
		return p.name.FindStringSubmatchIndex(base)
	}
	return nil
}

func (m matcher) restartFile(path string) (name, bool) {
	for i, p := range m.restart {
		at := p.find(path)
		if at == nil {
			continue
		}
		base, label := filepath.Base(path), at[2*p.name.SubexpIndex("label"):]
		n := name{part: filepath.Join(p.dir, base[:label[0]]+"*"+base[label[1]:]), label: base[label[0]:label[1]], pattern: i}
		if !m.rolling {
			n.step, _ = strconv.ParseInt(n.label, 10, 64) // 18 digits always fit
		}
		if rank := p.name.SubexpIndex("rank"); rank >= 0 {
			n.rank = base[at[2*rank]:at[2*rank+1]]
		}
		return n, true
	}
	return name{}, false
}

func (m matcher) isRestart(path string) bool {
	_, ok := m.restartFile(path)
	return ok
}

func (m matcher) isOutput(path string) bool {
	return !m.isRestart(path) && slices.ContainsFunc(m.output, func(p pattern) bool { return p.find(path) != nil })
}

func (m matcher) dirs() (dirs []string) {
	for _, p := range slices.Concat(m.restart, m.output) {
		dirs = append(dirs, p.dir)
	}
	return slices.Compact(slices.Sorted(slices.Values(dirs)))
}
