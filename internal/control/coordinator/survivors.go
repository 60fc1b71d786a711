package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// othersMayLive reports whether ranks of another run may still write to the job's files. A member of
// this allocation that the leader has never heard from may have some.
func (c *Coordinator) othersMayLive(run *pb.Run) bool {
	return slices.ContainsFunc(slices.Concat(c.all, c.departed), func(n *node) bool {
		return n.up == nil && !n.earlier ||
			slices.ContainsFunc(n.up.GetReport().GetRuns(), func(r *pb.RunReport) bool { return r.Id != run.Id && r.Connected > 0 })
	})
}
