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
	sessions  map[string]uint64    // by name
	parties   map[string]*party    // by allocation
	dismissed []Farewell           // they have yet to be told
	offer     offer
	bids      map[string]*bid // by allocation
	lastDrain lastDrain
}

func newLobby() lobby {
	return lobby{waiting: map[uint64]*pb.Hello{}, sessions: map[string]uint64{}, parties: map[string]*party{}, bids: map[string]*bid{}}
}

// party is the nodes of one allocation in the lobby.
type party struct {
	nodes   map[string]*pb.Hello // by name
	keepers int
	inOrder []*pb.Hello // of their names; nil after a change, since a status may have the last list
}

func (p *party) list() []*pb.Hello {
	if p.inOrder == nil {
		p.inOrder = slices.SortedFunc(maps.Values(p.nodes), func(a, b *pb.Hello) int { return cmp.Compare(a.Name, b.Name) })
	}
	return p.inOrder
}

func (l *lobby) enter(session uint64, hello *pb.Hello) {
	l.Leave(l.sessions[hello.Name])
	p := cmp.Or(l.parties[hello.Allocation], &party{nodes: map[string]*pb.Hello{}})
	l.waiting[session], l.sessions[hello.Name], l.parties[hello.Allocation] = hello, session, p
	if p.nodes[hello.Name], p.inOrder = hello, nil; hello.Keeper {
		p.keepers++
	}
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
		h.enter(session, first.Hello)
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
func (l *lobby) Leave(session uint64) {
	hello := l.waiting[session]
	if hello == nil {
		return
	}
	p := l.parties[hello.Allocation]
	delete(l.waiting, session)
	delete(l.sessions, hello.Name)
	delete(p.nodes, hello.Name)
	if p.inOrder = nil; hello.Keeper {
		p.keepers--
	}
	if len(p.nodes) == 0 {
		delete(l.parties, hello.Allocation)
	}
}

// Released returns the farewells that may go out. Until the store log has dropped the donors, a later epoch would count on them.
func (h *Handover) Released() (farewells []Farewell) {
	if h.cat.Stored.Handover == nil {
		farewells, h.dismissed = h.dismissed, nil
	}
	return farewells
}

func (l *lobby) nodesOf(allocation string) int {
	return len(cmp.Or(l.parties[allocation], &party{}).nodes)
}

func (l *lobby) keepersOf(allocation string) int {
	return cmp.Or(l.parties[allocation], &party{}).keepers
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
	case h.keepersOf(to) > 0:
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
	for _, allocation := range slices.Sorted(maps.Keys(h.parties)) {
		nodes := h.parties[allocation].list()
		all = append(all, &pb.Successor{Allocation: allocation, Ready: h.ready(allocation), Keepers: nodes[0].Keeper, Nodes: nodes})
		h.describeBid(all[len(all)-1])
	}
	return all
}
