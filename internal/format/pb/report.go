package pb

import "slices"

// HasRanks reports whether a rank of any run is connected to the node.
func (r *Report) HasRanks() bool {
	return slices.ContainsFunc(r.GetRuns(), func(run *RunReport) bool { return run.Connected > 0 })
}
