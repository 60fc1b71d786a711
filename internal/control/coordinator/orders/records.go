package orders

import (
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// shelf is what one step's orders need to know of the checkpoints' records.
type shelf struct {
	ids      []uint64 // of the catalog's checkpoints
	stays    []bool   // likewise: whoever has that very record goes on keeping it
	vouchers map[*fleet.Node]bool
}

func (se *Sender) readShelf() shelf {
	s := shelf{ids: make([]uint64, len(se.cat.Checkpoints)), stays: make([]bool, len(se.cat.Checkpoints)), vouchers: se.copies.Vouchers()}
	for i, k := range se.cat.Checkpoints {
		s.ids[i], s.stays[i] = k.Record.Id, se.collector.RecordStays(k)
	}
	return s
}

// recordOrders has record holders hold the records of the checkpoints that are on the nodes.
func (se *Sender) recordOrders(n *fleet.Node, s shelf, down *pb.Down) {
	held, keeps := n.Up().Records, se.roles.HoldsRecords(n) || s.vouchers[n]
	if se.fleet.Behind() || !keeps && len(held) == 0 {
		return
	}
	judge := func(id uint64) {
		if leave, ok := se.collector.Dispensable(collect.Record{Node: n, ID: id}); ok {
			leave.Order(down)
		}
	}
	for i, k := range se.cat.Checkpoints { // both lists rise
		for ; len(held) > 0 && held[0] < s.ids[i]; held = held[1:] {
			judge(held[0])
		}
		if len(held) == 0 || held[0] > s.ids[i] {
			if keeps && se.confirmer.ShouldKeep(n, k) {
				down.Keep = append(down.Keep, k.Record)
			}
		} else if held = held[1:]; !s.stays[i] || n.HasAnother(k) {
			judge(s.ids[i])
		}
	}
	for _, id := range held {
		judge(id)
	}
}
