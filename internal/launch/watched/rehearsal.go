package watched

// Names tells `kedge rehearse` what a path is to the patterns.
type Names struct{ m matcher }

// Names returns the patterns' Names, or why they cannot be used.
func (p Patterns) Names() (Names, error) {
	m, err := p.compile()
	return Names{m}, err
}

// InSet reports whether a path is a restart file, or a pointer to some.
func (n Names) InSet(path string) bool { return n.m.isRestart(path) }

// Labelled reports whether a set's name says when in the job it was written.
func (n Names) Labelled() bool { return !n.m.naming.reused() }

// InOtherSlot reports whether a checkpoint with this label has a file only since it was unchanged. That depends on where its launch began.
func (n Names) InOtherSlot(path, label string) bool { return n.m.inOtherSlot(path, label) }

// InEveryRun returns a name that a file has whichever slot its launch began with. A pointer to a slot has none.
func (n Names) InEveryRun(path string) string {
	switch parsed, _ := n.m.parse(path); {
	case n.m.naming != bySlot || !parsed.whole:
		return path
	case parsed.pointer:
		return ""
	default:
		return parsed.part
	}
}
