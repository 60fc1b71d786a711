package handover

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// offerLasts is how long a successor counts as ready after its launcher last said so.
const offerLasts = 15 * time.Second

// lobby has the sessions of agents that are no members: successors, and donors that have been dismissed.
// No other part of the leader knows of them, so nothing can come to depend on one.
type lobby struct {
	waiting   map[uint64]*pb.Hello // by session
	dismissed []Farewell           // they have yet to be told
	offer     offer
	bids      map[string]*bid // by allocation
	lastDrain lastDrain
}

// Farewell is the last message for a donor's session.
type Farewell struct {
	Session uint64
	Message *pb.Down
}

func (h *Handover) dismiss(session uint64) *pb.Down {
	down := &pb.Down{Term: h.term.Config().Term, Released: true}
	h.dismissed = append(h.dismissed, Farewell{session, down})
	return down
}

// offer is a launcher's word that it can run the job on the nodes that it has.
type offer struct {
	allocation string
	nodes      int
	at         time.Time
}

// Receive takes a new session into the lobby, and reports false if it is a member's instead.
func (h *Handover) Receive(session uint64, first *pb.Up) bool {
	switch allocation := first.Hello.Allocation; {
	case allocation == h.cat.Stored.Allocation, slices.Contains(h.cat.Next.Handover.GetDonors(), allocation):
		return false
	case first.Successor:
		maps.DeleteFunc(h.waiting, func(_ uint64, other *pb.Hello) bool { return other.Name == first.Hello.Name })
		h.waiting[session] = first.Hello
	case slices.Contains(h.cat.Next.MissedDonors, allocation) && h.cat.Cession == nil:
		h.recalled = h.term.Now()
		h.term.Log(&pb.Entry{Op: &pb.Entry_RecallDonors{RecallDonors: true}})
		h.tell("allocation " + allocation + " is back, and may have checkpoints that the job lacks")
		return false
	default:
		h.dismiss(session)
	}
	return true
}

// Leave takes in the end of any session.
func (l *lobby) Leave(session uint64) { delete(l.waiting, session) }

// Released returns the farewells that may go out. Until the store log has dropped the donors, a later epoch would count on them.
func (h *Handover) Released() (farewells []Farewell) {
	if h.cat.Stored.Handover == nil {
		farewells, h.dismissed = h.dismissed, nil
	}
	return farewells
}

func (l *lobby) nodesOf(allocation string) (count int) {
	for _, hello := range l.waiting {
		if hello.Allocation == allocation {
			count++
		}
	}
	return count
}

// ready reports whether an allocation's offer stands, and it has lost no node since.
func (h *Handover) ready(allocation string) bool {
	if b := h.bids[allocation]; b != nil {
		return h.stands(b) && h.refusal(b) == ""
	}
	return h.offer.allocation == allocation && h.term.Since(h.offer.at) < offerLasts && h.nodesOf(allocation) >= max(1, h.offer.nodes)
}

// Offer takes in a TAKE_OVER. The first successor keeps its place for as long as it is ready.
func (h *Handover) Offer(command *pb.Command) error {
	from, to := command.From, command.To
	switch holder := cmp.Or(h.cat.Cession.GetTo(), h.cat.Stored.Allocation); {
	case holder == to:
		return nil
	case holder != from:
		return errcode.New(errcode.Denied, "allocation %q has taken the job over first", holder)
	case len(h.keepersOf(to)) > 0:
		h.takeBid(command)
		return nil
	case h.offer.allocation != to && h.ready(h.offer.allocation):
		return errcode.New(errcode.Denied, "allocation %q is taking the job over already", h.offer.allocation)
	}
	if h.nodesOf(to) == 0 { // they may turn out to be keepers
		return nil
	}
	known := h.ready(to)
	if h.offer = (offer{to, h.nodesOf(to), h.term.Now()}); !known && h.ready(to) {
		h.tell(fmt.Sprintf("allocation %s is ready to take the job over, with %d nodes", to, h.offer.nodes))
	}
	return nil
}

// WaitingNodes counts those of the allocations that wait to take the job over.
func (h *Handover) WaitingNodes() int { return len(h.waiting) }

func (h *Handover) successors() (all []*pb.Successor) {
	inOrder := func(a, b *pb.Hello) int {
		return cmp.Or(cmp.Compare(a.Allocation, b.Allocation), cmp.Compare(a.Name, b.Name))
	}
	for _, hello := range slices.SortedFunc(maps.Values(h.waiting), inOrder) {
		if len(all) == 0 || all[len(all)-1].Allocation != hello.Allocation {
			all = append(all, &pb.Successor{Allocation: hello.Allocation, Ready: h.ready(hello.Allocation), Keepers: hello.Keeper})
			h.describeBid(all[len(all)-1])
		}
		last := all[len(all)-1]
		last.Nodes = append(last.Nodes, hello)
	}
	return all
}
