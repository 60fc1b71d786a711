package watched

import "slices"

// HasLocalOutputs reports whether some output is on the nodes' own storage. It is known once the session has restored.
func (s *Session) HasLocalOutputs() bool {
	return slices.ContainsFunc(s.matcher.output, func(p pattern) bool { return !slices.Contains(s.shared, p.dir) })
}
