package orders

import (
	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// judgeCopy adds to down what n is to do with one copy.
func (se *Sender) judgeCopy(n *fleet.Node, h *pb.Holding, down *pb.Down) {
	se.judged++
	home := se.copies.IsHome(n, h.Bundle)
	if home {
		down.Orders.Bequeathed = append(down.Orders.Bequeathed, h.Bundle)
	}
	if leave, ok := se.collector.Dispensable(collect.Copy{Node: n, Holding: h}); ok {
		leave.Order(down)
	} else if leave, ok := se.collector.Dispensable(collect.Cached{Holding: h}); ok {
		if leave.Order(down); se.copies.IsLast(n, h.Bundle) {
			down.Orders.Unproven = append(down.Orders.Unproven, h.Bundle)
		} else if !home && se.copies.IsBequeathed(n, h.Bundle) {
			down.Orders.Bequeathed = append(down.Orders.Bequeathed, h.Bundle)
		}
	} else if leave, ok := se.collector.Dispensable(collect.SingleCopy{Holding: h}); ok {
		leave.Order(down)
	} else if n.Hello().Diskless && se.collector.Lasts(h) {
		down.Orders.Lasting = append(down.Orders.Lasting, h.Bundle)
	}
}

// Judged counts the verdicts on copies so far. It is for tests.
func (se *Sender) Judged() int { return se.judged }

// judgeAll is what judgeTouched must agree with.
func (se *Sender) judgeAll(n *fleet.Node, down *pb.Down) {
	for _, h := range n.Up().Report.GetHoldings() {
		se.judgeCopy(n, h, down)
	}
}

// judgeTouched leaves the other copies as the last orders had them. Only a copy of a checkpoint
// that stays on the nodes comes to rest so, for nothing changes its lot without touching it.
func (se *Sender) judgeTouched(n *fleet.Node, down *pb.Down) {
	orders, touched := down.Orders, n.TakeTouchedCopies()
	for _, bundle := range touched {
		if h := n.Holding(bundle); h != nil {
			se.judgeCopy(n, h, down)
			if !se.copies.IsNeeded(bundle) || se.copies.CommittedBundle(bundle) == nil || changes.Has(orders.Drop, bundle) || changes.Has(orders.Thinned, bundle) || changes.Has(orders.Unproven, bundle) || changes.Has(orders.Bequeathed, bundle) {
				n.TouchCopy(bundle)
			}
		}
	}
	last := mailOf(n).sent.GetOrders()
	collect.Uphold(down, last, touched)
	orders.Lasting = changes.Revise(last.GetLasting(), touched, orders.Lasting)
}
