package watched

import "slices"

// HasLocalOutputs reports whether some output is on the nodes' own storage. It is known once the session has restored.
func (s *Session) HasLocalOutputs() bool {
	return slices.ContainsFunc(s.output, func(p output) bool { return !slices.Contains(s.shared, p.dir) })
}
