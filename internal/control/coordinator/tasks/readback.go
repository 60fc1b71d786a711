package tasks

import "halyard.example/kedge/internal/control/timing"

// ReadBackGetsOn reports whether files are being read before the nodes drop their copies, and their bytes come.
func (ts *Tasks) ReadBackGetsOn() bool {
	return ts.using[ReadBack] > 0 && ts.term.Since(ts.Upkeep().At()) < timing.TaskStall
}
