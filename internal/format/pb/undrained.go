package pb

import "slices"

// Undrained reports whether the store lacks the newest checkpoint, a pin, or one that its rule names.
func (s *Status) Undrained() bool {
	newest := true
	for _, c := range slices.Backward(s.GetCheckpoints()) {
		if newest && c.Candidate && c.State != StateDurable || c.State == StateSaved && (c.Pinned || c.Owed) {
			return true
		}
		newest = newest && !c.Candidate
	}
	return false
}
