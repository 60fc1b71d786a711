package pb

import "slices"

// Notices returns those that the record carries.
func (x *Record) Notices() *Notices {
	return (&Notices{Gaps: x.GetGaps(), Pins: x.GetPinnedCalls(), Missed: x.GetMissedPins()}).Upgraded()
}

// Notices returns those that the store log has.
func (x *Ledger) Notices() *Notices {
	return (&Notices{Gaps: x.GetGaps(), Pins: x.GetPinnedCalls(), Missed: x.GetMissedPins()}).Upgraded()
}

// Upgraded returns a copy in which the pins that release 0.1.0 stored as gaps are pins.
func (x *Notices) Upgraded() *Notices {
	upgraded := &Notices{Missed: slices.Clone(x.GetMissed()), Members: x.GetMembers(), Flaws: x.GetFlaws(), UndrainedPins: x.GetUndrainedPins(), Epoch: x.GetEpoch()}
	for _, g := range x.GetGaps() {
		if g.After == g.Before {
			upgraded.Pins = append(upgraded.Pins, &PinnedCall{Id: g.Before, RunId: g.OldPinRunId, Seq: g.OldPinSeq})
		} else {
			upgraded.Gaps = append(upgraded.Gaps, g)
		}
	}
	upgraded.Pins = append(upgraded.Pins, x.GetPins()...)
	return upgraded
}

// Len counts them all.
func (x *Notices) Len() int {
	return len(x.GetGaps()) + len(x.GetPins()) + len(x.GetMissed()) + len(x.GetMembers()) + len(x.GetFlaws()) + len(x.GetUndrainedPins())
}
