package pb

import (
	"slices"
	"strings"
)

// PinMissed starts the reason for the skip of a call with KEDGE_PIN. The next checkpoint
// makes up for any other skip, but not for this one.
const PinMissed = "a pin was missed: "

// Of returns the skip as it is told of a call that asked for a pin, or did not.
func (s *Skip) Of(pin bool) *Skip {
	if s == nil || !pin || s.Pin {
		return s
	}
	return &Skip{Cause: s.Cause, Detail: PinMissed + s.Detail, Node: s.Node, Shortage: s.Shortage, Pin: true}
}

// Reason returns the detail as it holds for any call.
func (s *Skip) Reason() string { return strings.TrimPrefix(s.Detail, PinMissed) }

// ForWantOfRoom reports whether the call found no buffer, no room or no partner in time.
func (s *Skip) ForWantOfRoom() bool {
	return slices.Contains([]string{"memory", "disk", "stalled", "partner"}, s.GetCause())
}
