// Package fitness is the one record of the recent health of nodes and domains, and the rules that find who is
// to blame for bad paths. Spares, partners, voters and the lead all go by it. It is pure, and a wrong verdict costs only time.
package fitness

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

const (
	// firstRest is how long a node or domain must be free of trouble to be well again. It doubles each time.
	firstRest = 20 * time.Second
	// lateRest takes its place for one that was late or deaf, since a node with no work cannot show that it still is.
	lateRest      = 5 * time.Minute
	mostDoublings = 8
	// Trouble is forgotten after remembered times the rest that it took.
	remembered = 30
)

// Subject is a node or a domain.
type Subject struct {
	Name   string
	Domain bool
}

// Finding is fresh evidence that a subject is sick.
type Finding struct {
	Subject
	Cause pb.Ailment_Cause
	Apart []string
}

// Standing is what the record says of a node, together with its domain.
type Standing struct {
	Sick     *pb.Ailment // nil unless it is
	Doubted  bool        // it has lately been away
	Halting  bool        // its process kept standing still while it led
	Tried    bool        // its domain or its partners' is slow, and it gets no copies so that it shows which
	Parted   bool        // a sick domain cannot reach it
	Troubles uint32      // that are not yet forgotten
}

// MayLead reports whether the node may be given the lead.
func (s Standing) MayLead() bool { return !s.MustYield() && !s.Doubted }

// TakesCopies reports whether the node should be a partner.
func (s Standing) TakesCopies() bool { return s.Sick == nil && !s.Tried }

// KeepsPace reports whether a save can count on the node while it is up. One that only comes and goes is as quick as any.
func (s Standing) KeepsPace() bool {
	return (s.Sick == nil || s.Sick.Cause == pb.Ailment_OUTAGES) && !s.Tried
}

// MustYield reports whether the node should give the lead away.
func (s Standing) MustYield() bool { return s.Sick != nil || s.Parted || s.Halting }

// Record is one leader's. Its changes go to the catalog, from which the next leader recalls it.
type Record struct {
	ailments map[Subject]*pb.Ailment // replaced, never edited
	troubled map[Subject]time.Time   // by this leader's clock, so a new one starts each rest again
	parted   map[string]bool
	changes  []Change
}

// Change is a subject's record before and after. Before is nil if it had none.
type Change struct{ Before, After *pb.Ailment }

// SubjectOf returns whose record a is.
func SubjectOf(a *pb.Ailment) Subject { return Subject{a.Name, a.Domain} }

// Recall returns the record that has these ailments.
func Recall(ailments []*pb.Ailment, now time.Time) *Record {
	r := &Record{ailments: map[Subject]*pb.Ailment{}, troubled: map[Subject]time.Time{}, parted: map[string]bool{}}
	for _, a := range ailments {
		r.set(a)
		r.troubled[SubjectOf(a)] = now
	}
	r.changes = nil
	return r
}

// Of returns a node's standing.
func (r *Record) Of(node, domain string) Standing {
	own, shared := r.ailments[Subject{Name: node}], r.ailments[Subject{domain, true}]
	s := Standing{Doubted: own.GetState() == pb.Ailment_DOUBTED, Tried: shared.GetState() == pb.Ailment_DOUBTED, Parted: r.parted[domain]}
	s.Halting = s.Doubted && own.Cause == pb.Ailment_LATE
	s.Troubles = own.GetTimes() + shared.GetTimes()
	for _, a := range []*pb.Ailment{own, shared} {
		if a.GetState() == pb.Ailment_SICK {
			s.Sick = a
		}
	}
	return s
}

// IsSick reports whether the subject itself is.
func (r *Record) IsSick(s Subject) bool { return r.ailments[s].GetState() == pb.Ailment_SICK }

// Note makes a subject sick, or keeps it so.
func (r *Record) Note(f Finding, now time.Time) {
	old := r.ailments[f.Subject]
	next := &pb.Ailment{Name: f.Name, Domain: f.Domain, State: pb.Ailment_SICK, Cause: f.Cause, Times: old.GetTimes(), Apart: f.Apart}
	// An absence and the verdict that explains it are one trouble.
	if old.GetState() == pb.Ailment_WELL || old.GetState() == pb.Ailment_DOUBTED && f.Cause == pb.Ailment_OUTAGES {
		next.Times++
	}
	if r.troubled[f.Subject] = now; !r.IsSick(f.Subject) || len(f.Apart) > 0 && !slices.Equal(f.Apart, old.Apart) {
		r.set(next)
	}
}

// Doubt takes in evidence that is not enough by itself. It reports whether the subject had yet to get over its last trouble.
func (r *Record) Doubt(f Finding, now time.Time) (again bool) {
	old := r.ailments[f.Subject]
	if r.troubled[f.Subject] = now; old.GetState() == pb.Ailment_WELL {
		r.set(&pb.Ailment{Name: f.Name, Domain: f.Domain, State: pb.Ailment_DOUBTED, Cause: f.Cause, Times: old.GetTimes() + 1})
	}
	return old.GetState() != pb.Ailment_WELL
}

// Prolong starts a subject's rest again, unless it is well.
func (r *Record) Prolong(s Subject, now time.Time) {
	if r.ailments[s].GetState() != pb.Ailment_WELL {
		r.troubled[s] = now
	}
}

// Mend makes well whatever has had its rest, and forgets old trouble.
func (r *Record) Mend(now time.Time) {
	var due []*pb.Ailment
	for s, a := range r.ailments {
		switch calm := now.Sub(r.troubled[s]); {
		case a.State != pb.Ailment_WELL && calm >= rest(a):
			due = append(due, &pb.Ailment{Name: a.Name, Domain: a.Domain, Cause: a.Cause, Times: a.Times})
		case calm >= remembered*rest(a):
			due = append(due, &pb.Ailment{Name: a.Name, Domain: a.Domain})
		}
	}
	slices.SortFunc(due, func(a, b *pb.Ailment) int { return cmp.Or(cmp.Compare(a.Name, b.Name), falseFirst(a.Domain, b.Domain)) })
	for _, a := range due {
		r.set(a)
	}
}

func rest(a *pb.Ailment) time.Duration {
	first := firstRest
	if a.Cause == pb.Ailment_LATE || a.Cause == pb.Ailment_DEAF {
		first = lateRest
	}
	return first << min(a.Times-1, mostDoublings)
}

func (r *Record) set(a *pb.Ailment) {
	s := SubjectOf(a)
	old := r.ailments[s]
	r.changes = append(r.changes, Change{old, proto.CloneOf(a)})
	if r.ailments[s] = a; a.Times == 0 {
		delete(r.ailments, s)
		delete(r.troubled, s)
	}
	if len(old.GetApart())+len(a.Apart) > 0 {
		clear(r.parted)
		for other := range maps.Values(r.ailments) {
			for _, domain := range other.Apart {
				r.parted[domain] = r.parted[domain] || other.Cause != pb.Ailment_LOSS
			}
		}
	}
}

// Changes returns those since it was last called, in order.
func (r *Record) Changes() (changes []Change) {
	changes, r.changes = r.changes, nil
	return changes
}

// Explain says for people what is wrong with a sick node or domain. It is empty for nil.
func Explain(a *pb.Ailment) string {
	switch {
	case a == nil:
		return ""
	case a.Cause == pb.Ailment_LOSS && len(a.Apart) > 0:
		return a.Name + " loses packets on its link with " + a.Apart[0]
	case a.Cause == pb.Ailment_LOSS:
		return a.Name + " loses packets"
	case a.Cause == pb.Ailment_CUT:
		const most = 4
		if len(a.Apart) > most {
			return a.Name + " is cut off from " + strings.Join(a.Apart[:most], ", ") + " and others"
		}
		return a.Name + " is cut off from " + strings.Join(a.Apart, ", ")
	case a.Cause == pb.Ailment_DEAF:
		return a.Name + " cannot read copies that other nodes can"
	case a.Cause == pb.Ailment_LATE && a.Domain:
		return a.Name + " holds up the checkpoints"
	case a.Cause == pb.Ailment_LATE:
		return fmt.Sprintf("%s held up %d checkpoints in a row", a.Name, LateLimit)
	}
	return a.Name + " comes and goes"
}

// LateLimit is how many checkpoints in a row a node may hold up.
const LateLimit = 3

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
