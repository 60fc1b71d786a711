package repair

import (
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

// TakeLeave forgets the copies and tasks of nodes that the job releases. It adds to each one's farewell the copies
// whose room other jobs may have, since it will never hear that they have become durable.
func TakeLeave(nodes []*fleet.Node, farewell func(session uint64) *pb.Down, ts *tasks.Tasks, cp *copies.Copies, co *collect.Collector) {
	co.Review()
	// All are judged before any goes. Otherwise each node's verdicts would need a new survey of every bundle.
	for _, n := range nodes {
		down := farewell(n.Session())
		down.Orders = &pb.Orders{}
		for _, holding := range n.Up().Report.GetHoldings() {
			if leave, ok := co.Dispensable(collect.Donated{Holding: holding}); ok {
				leave.Order(down)
			}
		}
	}
	for _, n := range nodes {
		cp.RemoveCopies(n, n.Up().Report.GetHoldings())
		cp.Caches.Take(n, nil)
		ts.Orphan(n)
	}
	EndNeedless(ts, cp)
}
