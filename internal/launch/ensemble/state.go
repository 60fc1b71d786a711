// Package ensemble lets several `kedge run`s share the nodes of one allocation.
//
// No process is in charge. The members keep a log in a shared place, and each changes it by reading it to its end and
// then creating its next entry, which only one can do. A claim on a node lasts until its own member gives it up.
package ensemble

import (
	"cmp"
	"maps"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/base/units"
)

// Terms are what all the members that run at one time must agree on.
type Terms struct {
	Hosts  []string `json:"hosts"`
	Spares int      `json:"spares"`
	Rate   int64    `json:"rate"` // for all their writes to the stores, in bytes a second; 0: no cap
}

// Share is the rate for a member of some nodes, or 0. The shares of all that fit add up to the rate at most.
func (t Terms) Share(nodes int) int64 {
	return t.Rate / int64(len(t.Hosts)-t.Spares) * int64(nodes)
}

// The kinds of entry.
const (
	joins    = "join"
	surveys  = "survey"
	claims   = "claim"
	returns  = "return"
	leaves   = "leave"
	requeues = "requeue"
)

type entry struct {
	Kind  string `json:"kind"`
	Store string `json:"store"` // which names the member

	By    runner `json:"by,omitzero"`
	Terms Terms  `json:"terms,omitzero"`
	Size  int    `json:"size,omitzero"`

	Domains map[string]string `json:"domains,omitzero"` // of the nodes that answered
	Homes   map[string]string `json:"homes,omitzero"`

	Nodes []string `json:"nodes,omitzero"` // that it claims or returns, or that were down as it left
}

// seat is one member's standing.
type seat struct {
	by        runner
	joined    int  // the number of that entry
	size      int  // the nodes that its ranks need
	placed    bool // it has had its choice of nodes
	left      bool
	requeuing bool
}

// state is what a log's entries add up to.
type state struct {
	entries int
	texts   [][]byte // of the entries
	lost    runner   // on another machine, as this member has found
	terms   Terms
	seats   map[string]seat   // by store
	owners  map[string]string // by node
	homes   map[string]string // the member that last had each node, whose disk may still hold its copies
	domains map[string]string // by node; nil until the survey
	suspect map[string]bool   // nodes that did not answer when last tried
}

func newState() *state {
	return &state{seats: map[string]seat{}, owners: map[string]string{}, homes: map[string]string{}, suspect: map[string]bool{}}
}

func (s *state) apply(e entry) {
	s.entries++
	own := s.seats[e.Store]
	switch e.Kind {
	case joins:
		if own = (seat{by: e.By, joined: s.entries, size: e.Size}); e.Terms.Hosts != nil {
			s.terms, s.domains = e.Terms, nil
		}
		s.release(e.Store)
	case surveys:
		s.domains = map[string]string{}
		maps.Copy(s.domains, e.Domains)
		maps.Copy(s.homes, e.Homes)
		for _, node := range s.terms.Hosts {
			s.suspect[node] = e.Domains[node] == ""
		}
	case claims:
		own.placed = true
		for _, node := range e.Nodes {
			s.owners[node], s.homes[node], s.suspect[node] = e.Store, e.Store, false
		}
	case returns:
		for _, node := range e.Nodes {
			delete(s.owners, node)
			s.suspect[node] = true
		}
	case leaves:
		own.left = true
		s.release(e.Store)
		for _, node := range e.Nodes {
			s.suspect[node] = true
		}
	case requeues:
		own.requeuing = true
	}
	s.seats[e.Store] = own
}

func (s *state) release(store string) {
	maps.DeleteFunc(s.owners, func(_, owner string) bool { return owner == store })
}

// nodesOf returns a member's nodes in the allocation's order, or for "" the free ones.
func (s *state) nodesOf(store string) []string {
	return slices.DeleteFunc(slices.Clone(s.terms.Hosts), func(node string) bool { return s.owners[node] != store })
}

// working returns the members that have neither left nor died, in the order that they joined.
func (s *state) working() []string {
	stores := slices.SortedFunc(maps.Keys(s.seats), func(a, b string) int { return cmp.Compare(s.seats[a].joined, s.seats[b].joined) })
	return slices.DeleteFunc(stores, func(store string) bool {
		return s.seats[store].left || s.seats[store].by.ended() || s.seats[store].by == s.lost
	})
}

// requeuer returns the living member that has undertaken to requeue the job, or "".
func (s *state) requeuer() string {
	for store, seat := range s.seats {
		if seat.requeuing && !seat.by.ended() {
			return store
		}
	}
	return ""
}

func sameHosts(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// admit returns the entry with which a member joins. The first to come sets the terms.
func (s *state) admit(store string, by runner, terms Terms, size int) (*entry, error) {
	working, room := s.working(), len(terms.Hosts)-terms.Spares
	for other, seat := range s.seats {
		if other != store && !seat.left {
			room -= seat.size
		}
	}
	switch {
	case slices.Contains(working, store):
		return nil, errcode.New(errcode.Denied, "another `kedge run`, on %s, has this store in the ensemble; give each member a store of its own", s.seats[store].by.Host)
	case s.requeuer() != "":
		return nil, errcode.New(errcode.Denied, "the ensemble's job is being requeued; start every member before any can stop")
	case len(working) > 0 && (!sameHosts(terms.Hosts, s.terms.Hosts) || terms.Spares != s.terms.Spares || terms.Rate != s.terms.Rate):
		return nil, errcode.New(errcode.Invalid, "the ensemble's members have the hosts %s, --spares %d and --ensemble-rate %v; give all of them the same",
			topology.Fold(s.terms.Hosts), s.terms.Spares, units.Rate(s.terms.Rate))
	case size > room:
		return nil, errcode.New(errcode.Invalid, "this member needs %d of the %d nodes, but the spares and the other members leave %d; "+
			"give each member its --member-nodes, or ask for more nodes", size, len(terms.Hosts), max(room, 0))
	case terms.Rate > 0 && terms.Share(size) == 0:
		return nil, errcode.New(errcode.Invalid, "--ensemble-rate is less than a byte a second for each node; give one such as 20GB/s")
	case len(working) > 0:
		terms = Terms{}
	}
	return &entry{Kind: joins, By: by, Terms: terms, Size: size}, nil
}
