package pb

import "slices"

// HasNewRun reports whether a rank on the node waits for a run to begin, which no leader has taken up.
func (r *Report) HasNewRun() bool {
	return slices.ContainsFunc(r.GetRuns(), func(run *RunReport) bool { return run.Connected > 0 && run.Active && run.Number == 0 })
}
