package watched

import "slices"

// Names tells `kedge rehearse` what a path is to the patterns.
type Names struct{ m matcher }

// Names returns the patterns' Names, or why they cannot be used.
func (p Patterns) Names() (Names, error) {
	m, err := p.compile()
	return Names{m}, err
}

// InSet reports whether a path is a restart file.
func (n Names) InSet(path string) bool { return n.m.isRestart(path) }

// InLaterSet reports whether a path is a restart file of a set after the one with a label.
func (n Names) InLaterSet(path, label string) bool {
	parsed, _ := n.m.parse(path)
	return n.InSet(path) && parsed.key > n.m.naming.key(label)
}

// Labelled reports whether a set's name says when in the job it was written.
func (n Names) Labelled() bool { return n.m.naming != byRename }

// Flags returns the arguments of `kedge run` that give these patterns.
func (p Patterns) Flags() (words []string) {
	add := func(word string, given bool) {
		if given {
			words = append(words, word)
		}
	}
	for _, text := range p.Restart {
		add("--watch="+text, true)
	}
	for _, text := range p.Output {
		add("--output="+text, true)
	}
	for _, text := range p.Series {
		add("--output-series="+text, true)
	}
	add("--output-flushed", p.Flushed)
	add("--output-again="+p.Again, p.Again != "")
	add("--check="+p.Checker, p.Checker != "")
	add("--done="+p.Done, p.Done != "")
	add("--start-from="+p.StartFrom, p.StartFrom != "")
	add("--prune", p.Prune)
	return words
}

// Files returns the patterns of all the files that Kedge may change.
func (p Patterns) Files() []string {
	return where(slices.Concat(p.Restart, p.OutputFiles(), []string{p.Done}), func(text string) bool { return text != "" })
}
