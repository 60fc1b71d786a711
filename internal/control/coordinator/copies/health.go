package copies

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Health is how a checkpoint's bundles stand.
type Health struct {
	short       []int // positions of those with a live copy, but too few good ones
	exposed     int   // with too few good copies in this allocation, whether or not a repair can help
	unreachable int   // with no source that could serve them
	unsynced    int   // with a copy that has yet to reach its node's disk
	held        int   // with a live copy that is no donor's
	inTheWay    int   // with a copy whose memory its node needs
	freesRoom   bool
	moves       []Move
	bytes       int64
}

// Moves returns the copies that have yet to be fetched to their homes.
func (h *Health) Moves() []Move { return h.moves }

// FreesRoom reports whether some node is about to give up a copy, at once or when that has moved.
func (h *Health) FreesRoom() bool { return h.freesRoom }

// Short returns the positions of the bundles that have a live copy, but too few good ones.
func (h *Health) Short() []int { return h.short }

// Exposed counts the bundles with too few good copies in this allocation. Those that are not Short rest on their files in the store.
func (h *Health) Exposed() int { return h.exposed }

// Unreachable counts the bundles that no source could serve.
func (h *Health) Unreachable() int { return h.unreachable }

// Held counts the bundles that a live node of this allocation has.
func (h *Health) Held() int { return h.held }

// InTheWay counts the bundles with a copy whose memory its node needs.
func (h *Health) InTheWay() int { return h.inTheWay }

// Unsynced counts the bundles with a copy that has yet to reach its node's disk.
func (h *Health) Unsynced() int { return h.unsynced }

func awaitsDisk(h Held) bool { return !h.Synced && !h.Lent && !h.Node.Hello().Diskless }

// Bytes returns the size of all the bundles.
func (h *Health) Bytes() int64 { return h.bytes }

// HealthOf returns nil for a checkpoint that the catalog lacks.
func (c *Copies) HealthOf(k *pb.Checkpoint) *Health {
	c.Survey()
	if f := c.findings[k.Record.Id]; f != nil {
		return &f.Health
	}
	return nil
}

// examine looks at every copy of k.
func (c *Copies) examine(k *pb.Checkpoint) *finding {
	f, care := &finding{}, c.care[k.Record.Id]
	care.Pared = care.Pared && catalog.Filled(k) && !k.Lost()
	var homes map[uint64]*fleet.Node
	if care.Pared {
		homes = c.homes(k)
	}
	c.examined += len(k.Record.Bundles)
	if s := k.Record.Summary; s != nil {
		f.bytes, f.exposed, f.unreachable = s.Bytes, int(s.Bundles), len(k.Health.Bad)
	}
	for i, b := range k.Record.Bundles {
		f.bytes += b.Bytes
		home := homes[b.Id]
		if c.examineCopies(f, k, b, care, home); home != nil && !holds(home, c.Holders(b)) {
			f.moves = append(f.moves, Move{i, home})
		}
		if slices.ContainsFunc(c.copies[b.Id], func(h Held) bool { return h.InTheWay }) {
			f.inTheWay++
			for _, h := range c.copies[b.Id] { // it may be bequeathed to them
				h.Node.TouchCopy(b.Id)
				h.Node.Touch()
			}
		}
		if slices.ContainsFunc(c.copies[b.Id], awaitsDisk) {
			f.unsynced++
		}
		live, redundant := len(c.Holders(b)) > 0, c.redundant(b)
		if !redundant {
			f.exposed++
		}
		if len(c.OwnHolders(b)) > 0 {
			f.held++
		}
		if !HasSource(k, i, c.Holders(b)) || c.IsRotten(k, i) {
			f.unreachable++
		} else if live && !k.Lost() && !k.SingleCopy() && !care.Pared && !redundant && (c.fleet.Domains() > 1 && !c.roles.NoRoomForPartners() || !Written(k, i)) {
			f.short = append(f.short, i)
		}
	}
	f.freesRoom = len(f.surplus)+len(homes) > 0
	return f
}

// examineCopies finds which copies of b are one too many, and which have to stay. home may be nil.
func (c *Copies) examineCopies(f *finding, k *pb.Checkpoint, b *pb.Bundle, care Care, home *fleet.Node) {
	extra := func(n *fleet.Node) bool {
		if care.Pared || k.SingleCopy() && n.Hello().Diskless {
			return c.secondCopy(n, k, b)
		}
		return !k.SingleCopy() && c.surplus(n, c.newestUse(b.Id))
	}
	for _, h := range c.copies[b.Id] {
		at := Place{Bundle: b.Id, Node: h.Node.Name()}
		handedOn := (h.InTheWay || care.Pared) && c.hasHeir(h, b)
		switch {
		case handedOn, h.InTheWay && care.yields():
			f.surplus = append(f.surplus, at)
		case h.Node == home:
			f.atHome = append(f.atHome, at)
		case !h.Inherited && extra(h.Node):
			f.surplus = append(f.surplus, at)
		case care.Guarded && c.lastInMemory(h.Node, k, b):
			f.last = append(f.last, at)
		}
	}
}

// HasSource reports whether one of these holders or the store has a bundle of k.
func HasSource(k *pb.Checkpoint, position int, holders []Held) bool {
	stored := Written(k, position) && !catalog.IsBad(k, position)
	return len(holders) > 0 || stored
}

// Whole reports whether every bundle of k can be read now.
func (c *Copies) Whole(k *pb.Checkpoint) bool {
	h := c.HealthOf(k)
	return !k.Lost() && h != nil && h.unreachable == 0
}

// Lost reports whether k is beyond hope: no absent node could make it whole.
func (c *Copies) Lost(k *pb.Checkpoint) bool {
	return k.Lost() || !c.Whole(k) && !k.Health.Unsearched && !c.fleet.AnyAbsent() && c.cat.Recalled && c.fleet.Gathered()
}

// SeemsLost is Lost for people, and lasts until k is whole. The absence of a node that k's record does not name gives little hope, though it is reason enough to delete nothing.
func (c *Copies) SeemsLost(k *pb.Checkpoint) bool {
	id := k.Record.Id
	c.seemedLost[id] = !c.Whole(k) && (c.seemedLost[id] || c.Lost(k) || !k.Health.Unsearched && c.holdersLack(k))
	return c.seemedLost[id]
}

// holdersLack reports whether k has a bundle with no source, and none of the holders that its record names could bring one.
func (c *Copies) holdersLack(k *pb.Checkpoint) bool {
	mayHold := func(name string) bool {
		n := c.fleet.Named(name)
		return n != nil && !n.Live() || n == nil && (!c.cat.Recalled || !c.fleet.Gathered() || c.cat.Inherited(k.Record.Id))
	}
	for i, b := range k.Record.Bundles {
		if len(c.Holders(b)) == 0 && !Written(k, i) && len(b.Holders) > 0 && !slices.ContainsFunc(b.Holders, mayHold) {
			return true
		}
	}
	return false
}
