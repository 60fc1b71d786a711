package watched

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/adapt/formats"
	"halyard.example/kedge/internal/base/errcode"
)

// Patterns describe a program's files, as the user wrote them.
type Patterns struct {
	Restart []string // --watch: the parts of a set
	Output  []string // --output: appended files, each as FILE=MARK
	Flushed bool     // --output-flushed: the program flushes them before each set
	Series  []string // --output-series: the patterns of those whose files follow one another
	Checker string   // --check: a set's size in bytes, a format's name, or a command
	Again   string   // --output-again: what becomes of a saved record whose time a resumed launch writes again
	Done    string   // --done: a file that says that a set is finished
	Prune   bool     // --prune: delete the sets that a checkpoint has superseded

	StartFrom string // --start-from: the label of the input, or noInput
}

const useLabels = "put {step} or {time} in the names, as in 'restart.{step}', or else save between runs with `kedge files`"

// openTime lets {time} take in a tile's number.
var openTime = regexp.MustCompile(`\{time\}[-._:T]?\*`)

// usesArguments finds a shell command's use of the files that it is given.
var usesArguments = regexp.MustCompile(`\$\{?[1-9@*#]`)

// Check reports whether the patterns can be used.
func (p Patterns) Check() error {
	_, err := p.compile()
	return err
}

// size returns the bytes of a whole set if --check gives those, and else 0.
func (p Patterns) size() int64 {
	if bytes, err := strconv.ParseUint(p.Checker, 10, 63); err == nil {
		return int64(bytes)
	}
	return 0
}

// readsFiles reports whether --check looks into a set, and so can tell an unfinished one that has its full size.
func (p Patterns) readsFiles() bool { return p.Checker != "" && p.size() == 0 }

// hasCommand reports whether --check is the user's own, which then answers for missing files and values too.
func (p Patterns) hasCommand() bool {
	return p.readsFiles() && !slices.Contains(formats.Names(), p.Checker)
}

// OutputFiles returns the patterns of --output without their marks.
func (p Patterns) OutputFiles() (files []string) {
	if len(p.Restart) == 0 {
		return p.Output
	}
	for _, text := range p.Output {
		file, _ := splitOutput(text)
		files = append(files, file)
	}
	return files
}

func areWildOutputs(named, outputs []string) bool {
	return !slices.ContainsFunc(named, func(file string) bool { return !slices.Contains(outputs, file) || !strings.ContainsAny(file, "*?") })
}

// splitOutput cuts at the first = that follows no backslash. No argument can hold a NUL.
func splitOutput(text string) (file, mark string) {
	file, mark, _ = strings.Cut(strings.ReplaceAll(text, `\=`, "\x00"), "=")
	return strings.ReplaceAll(file, "\x00", "="), strings.ReplaceAll(mark, "\x00", "=")
}

func (p Patterns) compile() (m matcher, err error) {
	switch {
	case len(p.Restart) == 0 && (p.Prune || p.Checker+p.Done+p.StartFrom != ""):
		return m, errcode.New(errcode.Invalid, "--check, --done, --prune and --start-from go with --watch")
	case p.hasCommand() && !usesArguments.MatchString(p.Checker):
		return m, errcode.New(errcode.Invalid, `--check %q would not see the set's files; write '%[1]s "$@"', a set's size in bytes, or one of %s`,
			p.Checker, strings.Join(formats.Names(), ", "))
	case p.Flushed && len(p.Output) == 0:
		return m, errcode.New(errcode.Invalid, "--output-flushed goes with --output")
	case len(p.Series) > 0 && (len(p.Restart) == 0 || !areWildOutputs(p.Series, p.OutputFiles())):
		return m, errcode.New(errcode.Invalid, "--output-series goes with --watch, and repeats the pattern of an --output that has * or ?, without its mark, "+
			"as in --output 'hist.*={step} ' --output-series 'hist.*'")
	case !slices.Contains([]string{"", cutAgain, keepAgain}, p.Again):
		return m, errcode.New(errcode.Invalid, "--output-again takes %s or %s, and not %q", cutAgain, keepAgain, p.Again)
	case p.Again != "" && !strings.Contains(strings.Join(p.Output, " "), string(byTime)):
		return m, errcode.New(errcode.Invalid, "--output-again goes with --watch and an --output whose mark has %s", byTime)
	case len(p.Restart) == 0:
		return m, nil
	}
	for _, text := range p.Restart {
		compiled, err := compilePattern(text)
		if err != nil {
			return m, err
		}
		m.restart, m.naming = append(m.restart, m.respell(compiled)), max(m.naming, compiled.naming)
	}
	if m.watches = len(m.restart); m.naming == byRename {
		return m, p.checkFixed()
	} else if err := m.checkLabelled(); err != nil {
		return m, err
	} else if p.StartFrom != "" && p.StartFrom != noInput && !regexp.MustCompile("^"+expressions[string(m.naming)]+"$").MatchString(p.StartFrom) {
		return m, errcode.New(errcode.Invalid, "--start-from %q is no %s; give the label of the starting set, or %s", p.StartFrom, m.naming, noInput)
	}
	if p.Done != "" {
		done, err := compilePattern(p.Done)
		if err != nil {
			return m, err
		} else if done.naming != m.naming || strings.ContainsAny(p.Done, "*?") {
			return m, errcode.New(errcode.Invalid, "--done %q must name one file for each set or rank, as in 'done.%s', with no * or ?", p.Done, m.naming)
		}
		m.restart = append(m.restart, m.respell(done))
	}
	for _, text := range p.Output {
		compiled, err := compileOutput(text, m.naming)
		if err != nil {
			return m, err
		}
		compiled.given, _ = splitOutput(text)
		compiled.pattern = m.respell(compiled.pattern)
		m.output = append(m.output, compiled)
	}
	return m, nil
}

// checkFixed allows one name that is renamed into place.
func (p Patterns) checkFixed() error {
	switch name := p.Restart[0]; {
	case len(p.Restart) > 1 || strings.ContainsAny(name, "*?{"):
		return errcode.New(errcode.Invalid, "--watch %s: several fixed names do not say which versions belong together; %s", strings.Join(p.Restart, ", "), useLabels)
	case len(p.Output) > 0:
		return errcode.New(errcode.Invalid, "--output is cut by a set's label, and %q has none; put {step} or {time} in that name, or have the program cut its own output", name)
	case p.StartFrom != "" && p.StartFrom != noInput && p.StartFrom != name:
		return errcode.New(errcode.Invalid, "%q has no label, so --start-from takes that name, or %s", name, noInput)
	case p.Prune || p.Done != "":
		return errcode.New(errcode.Invalid, "--done and --prune need {step} or {time} in --watch; leave them out for %q, which is saved whenever it is renamed into place", name)
	}
	return nil
}

func (m matcher) checkLabelled() error {
	for _, p := range m.restart {
		switch {
		case p.naming == byRename:
			return errcode.New(errcode.Invalid, "--watch %q has no %s, so it is no part of a set; leave it out, and if it names the newest set, "+
				"have the job's script write it from $KEDGE_RESTORED_SET", p.text, m.naming)
		case p.naming != m.naming:
			return errcode.New(errcode.Invalid, "the patterns of --watch are the parts of one set, so they cannot have both %s and %s", byStep, byTime)
		case openTime.MatchString(p.text):
			return errcode.New(errcode.Invalid, "in --watch %q, {time} could take in a tile's number; spell out what follows it, as in 'ocn.{time}.nc' or 'ocn.{time}.????.nc'", p.text)
		}
	}
	return nil
}

// savedPatterns are those that a checkpoint was saved with.
type savedPatterns struct {
	Restart []string `json:"restart"`
	Output  []string `json:"output"` // with no marks
}

// compileAll leaves out what is no pattern.
func compileAll(texts []string) (patterns []pattern) {
	for _, text := range texts {
		if p, err := compilePattern(text); err == nil {
			patterns = append(patterns, p)
		}
	}
	return patterns
}

// matchesAny returns a test for the paths that one of a checkpoint's patterns names.
func (m matcher) matchesAny(texts []string) func(path string) bool {
	patterns := compileAll(texts)
	for i, p := range patterns {
		patterns[i] = m.respell(p)
	}
	return func(path string) bool {
		return slices.ContainsFunc(patterns, func(p pattern) bool { n, _ := p.match(path); return n.whole })
	}
}
