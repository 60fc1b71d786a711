package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// held is one live node's copy of a bundle.
type held struct {
	node *node
	*pb.Holding
}

// place is where a copy of a bundle lies: on a node, or in the store if node is empty.
type place struct {
	bundle uint64
	node   string
}

// health is how a checkpoint's bundles stand.
type health struct {
	short       []int // positions of those with a live copy, but too few good ones
	unreachable int   // with no source that could serve them
	bytes       int64
}

// holdings is who has what, from the live nodes' own reports.
type holdings struct {
	copies   map[uint64][]held   // by bundle, in the order of the nodes' names
	damaged  map[place]string    // on nodes; the catalog has the store's
	rotten   map[uint64][]string // bundles of which no live node has a good copy, with the store's directories that have none
	searches map[uint64]*search  // the latest, by checkpoint

	health       map[uint64]*health    // by checkpoint
	unreachable  int                   // saved checkpoints that are neither whole nor lost
	surplusAt    map[place]bool        // copies that are one too many
	stale        bool                  // health is out of date
	committed    map[uint64]*pb.Bundle // the bundles of all checkpoints; nil if they have changed
	movedBundles map[uint64]bool       // since orders were last sent

	local       map[uint64]bool  // checkpoints whose copies stay on the nodes
	needed      map[uint64]bool  // their bundles
	lacking     map[uint64]bool  // bundles of lost checkpoints that stay even so, to mend the store from
	neededFor   int              // how many bundles those checkpoints had then
	behind      bool             // nodes have records from this epoch's future
	inDoubt     bool             // no copy is dropped that is not accounted for
	collected   map[call]bool    // by this leader, before the epoch had saved
	missingPins []*pb.PinnedCall // whose copies stay, though they are of no checkpoint here
	strays      map[string]time.Time
}

func (c *Coordinator) addCopies(n *node, holdings []*pb.Holding) {
	for _, h := range holdings {
		list := c.copies[h.Bundle]
		i, found := slices.BinarySearchFunc(list, n.name(), func(h held, name string) int { return strings.Compare(h.node.name(), name) })
		if !found {
			c.copies[h.Bundle] = slices.Insert(list, i, held{n, h})
			delete(c.rotten, h.Bundle)
		}
		if !found || list[i].Synced != h.Synced || list[i].Lent != h.Lent || !bytes.Equal(list[i].Root, h.Root) {
			c.noteMoved(h.Bundle)
		}
		if found {
			list[i].Holding = h
		}
	}
}

func (c *Coordinator) noteMoved(bundle uint64) {
	if c.committed == nil || c.committed[bundle] != nil {
		c.stale, c.movedBundles[bundle] = true, true
	}
}

func (c *Coordinator) removeCopies(n *node, holdings []*pb.Holding) {
	for _, h := range holdings {
		if rest := slices.DeleteFunc(c.copies[h.Bundle], func(h held) bool { return h.node == n }); len(rest) > 0 {
			c.copies[h.Bundle] = rest
		} else {
			delete(c.copies, h.Bundle)
		}
		delete(c.damaged, place{h.Bundle, n.name()})
		c.noteMoved(h.Bundle)
	}
}

func (c *Coordinator) replaceCopies(n *node, before, after []*pb.Holding) {
	still := make(map[uint64]bool, len(after))
	for _, h := range after {
		still[h.Bundle] = true
	}
	c.removeCopies(n, slices.DeleteFunc(slices.Clone(before), func(h *pb.Holding) bool { return still[h.Bundle] }))
	c.addCopies(n, after)
}

// holders returns the live copies of b, damaged or not.
func (c *Coordinator) holders(b *pb.Bundle) []held {
	all := c.copies[b.Id]
	foreign := func(h held) bool { return !bytes.Equal(h.Root, b.Root) }
	if slices.ContainsFunc(all, foreign) {
		return slices.DeleteFunc(slices.Clone(all), foreign)
	}
	return all
}

func (c *Coordinator) isDamaged(bundle uint64, node string) bool {
	if node == "" {
		return slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool {
			return len(k.Health.Bad) > 0 && catalog.IsBad(k, positionOf(k, bundle))
		})
	}
	_, found := c.damaged[place{bundle, node}]
	return found
}

// redundant reports whether b has good copies in enough domains, one of them
// synced unless every holder is diskless by its own setting.
func (c *Coordinator) redundant(b *pb.Bundle) bool { return c.redundantWith(b, nil, false) }

// safe reports whether a save may rest on the copies of a bundle from owner. If that has a disk, one must be synced, whoever holds them.
func (c *Coordinator) safe(owner *node, b *pb.Bundle) bool {
	return owner != nil && b != nil && c.redundantWith(b, owner, false)
}

// redundantWith is redundant, with or without the copies that are lent. The owner may be nil.
func (c *Coordinator) redundantWith(b *pb.Bundle, owner *node, lent bool) bool {
	domains := make([]string, 0, 4)
	synced, disk := false, owner != nil && !owner.hello.Diskless
	for _, h := range c.holders(b) {
		if h.Lent && !lent || c.isDamaged(b.Id, h.node.name()) {
			continue
		}
		if !slices.Contains(domains, h.node.domain()) {
			domains = append(domains, h.node.domain())
		}
		synced, disk = synced || h.Synced, disk || !h.node.hello.Diskless
	}
	return len(domains) >= c.copiesWanted() && (synced || !disk)
}

func (c *Coordinator) copiesWanted() int { return max(2, min(int(c.settings().Copies), c.domains)) }

func inStore(k *pb.Checkpoint, position int) bool { return k.Dir != "" && k.Written[position] }

// committedBundle returns the bundle with this ID, if a checkpoint has it.
func (c *Coordinator) committedBundle(id uint64) *pb.Bundle {
	c.survey()
	return c.committed[id]
}

func (c *Coordinator) healthOf(k *pb.Checkpoint) *health {
	c.survey()
	return c.health[k.Record.Id]
}

// survey brings health, surplusAt and committed up to date, if a change has made them stale.
func (c *Coordinator) survey() {
	if c.committed == nil {
		c.committed, c.stale = make(map[uint64]*pb.Bundle, len(c.copies)), true
		for _, k := range c.cat.Checkpoints {
			for _, b := range k.Record.Bundles {
				c.committed[b.Id] = b
			}
		}
	}
	if !c.stale {
		return
	}
	c.stale = false
	c.health, c.surplusAt, c.unreachable = map[uint64]*health{}, map[place]bool{}, 0
	for _, k := range c.cat.Checkpoints {
		h := &health{}
		for i, b := range k.Record.Bundles {
			h.bytes += b.Bytes
			for _, copy := range c.copies[b.Id] {
				if k.Thinned() && c.secondCopy(copy.node, b) || !k.Thinned() && c.surplus(copy.node, c.committed[b.Id]) {
					c.surplusAt[place{b.Id, copy.node.name()}], copy.node.dirty = true, true
				}
			}
			live := len(c.holders(b)) > 0
			if !live && (!inStore(k, i) || catalog.IsBad(k, i)) || c.isRotten(k, i) {
				h.unreachable++
			} else if live && !k.Lost() && !k.Thinned() && !c.redundant(b) && (c.domains > 1 && !c.noRoomForPartners() || !inStore(k, i)) {
				h.short = append(h.short, i)
			}
		}
		c.health[k.Record.Id] = h
		if k.Saved() && !k.Lost() && h.unreachable > 0 {
			c.unreachable++
		}
	}
}

func (c *Coordinator) whole(k *pb.Checkpoint) bool {
	h := c.healthOf(k)
	return !k.Lost() && h != nil && h.unreachable == 0
}

// lost reports whether k is beyond hope: no absent node could make it whole.
func (c *Coordinator) lost(k *pb.Checkpoint) bool {
	return k.Lost() || !c.whole(k) && !k.Health.Unsearched && !c.anyAbsent() && c.cat.Recalled && c.gathered()
}

// source says where a bundle of k can be read.
func (c *Coordinator) source(k *pb.Checkpoint, position int) *pb.Source {
	b := k.Record.Bundles[position]
	source := &pb.Source{Bundle: b}
	for _, h := range c.holders(b) {
		p := peer(h.node)
		p.InMemory = h.InMemory
		source.Holders = append(source.Holders, p)
	}
	if inStore(k, position) {
		source.StoreKey = ledger.BundleKey(k.Dir, position, b.Id)
	}
	return source
}

func peer(n *node) *pb.Peer {
	return &pb.Peer{Name: n.name(), Domain: n.domain(), DataAddress: n.hello.DataAddress, Diskless: n.hello.Diskless}
}

// receiver is peer for a node that is to be sent copies.
func receiver(n *node) *pb.Peer {
	p := peer(n)
	p.Disk, p.DiskSite = n.hello.Disk, n.hello.DiskSite
	return p
}

// noteDamage marks a copy for mending.
func (c *Coordinator) noteDamage(at place, detail string) {
	if at.node == "" {
		// A rollback and its source may have a file each, and a report of damage does not say which.
		for _, k := range c.cat.Checkpoints {
			if i := positionOf(k, at.bundle); i >= 0 && inStore(k, i) {
				c.noteFlaws(k, []uint32{uint32(i)}, false, detail)
			}
		}
		return
	}
	if _, known := c.damaged[at]; known {
		return
	} else if k, _ := c.findBundle(at.bundle); k == nil {
		return
	}
	c.damaged[at], c.stale = detail, true
	c.event(&pb.Event{Kind: "damage", Node: at.node, Detail: fmt.Sprintf("bundle %016x: %s", at.bundle, detail)})
}

func positionOf(k *pb.Checkpoint, bundle uint64) int {
	return slices.IndexFunc(k.GetRecord().GetBundles(), func(b *pb.Bundle) bool { return b.Id == bundle })
}

// findBundle returns the newest checkpoint that has the bundle and is not lost.
func (c *Coordinator) findBundle(bundle uint64) (*pb.Checkpoint, int) {
	for _, k := range slices.Backward(c.cat.Checkpoints) {
		if i := positionOf(k, bundle); i >= 0 && !k.Lost() {
			return k, i
		}
	}
	return nil, 0
}

// noteRotten takes in that a reader of a checkpoint, which started at began, found no
// good copy of a chunk. It is believed only if the reader knew of every holder. While a node
// is away the bundle is merely unreachable, for that node may have a good copy.
func (c *Coordinator) noteRotten(read *pb.Checkpoint, bundle uint64, began time.Time) {
	for _, h := range c.copies[bundle] {
		if h.node.changed.After(began) && !c.isDamaged(bundle, h.node.name()) {
			return
		}
	}
	dir := "" // the store's copy is to blame only if the reader was told of it
	if i := positionOf(read, bundle); i >= 0 && inStore(read, i) {
		dir = read.Dir
	}
	if !slices.Contains(c.rotten[bundle], dir) {
		c.rotten[bundle], c.stale = append(c.rotten[bundle], dir), true
	}
	if c.anyAbsent() {
		return
	}
	for _, k := range c.cat.Checkpoints {
		i := positionOf(k, bundle)
		if i < 0 || k.Lost() || !c.isRotten(k, i) {
			continue
		}
		// A pin does not keep its holders in the roster, and one that was forgotten may yet return.
		forgotten := slices.ContainsFunc(k.Record.Bundles[i].Holders, func(name string) bool { return c.nodes[name] == nil })
		if !forgotten || k.Durable() || !c.cat.Pinned(k.Record.Id) {
			c.loseBy(k, bundle, fmt.Sprintf("no copy of bundle %016x verifies", bundle))
		}
	}
}

// isRotten reports whether no source of a bundle of k is good. A rollback shares
// its source's bundles, but each may have files of its own in the store.
func (c *Coordinator) isRotten(k *pb.Checkpoint, position int) bool {
	dirs := c.rotten[k.Record.Bundles[position].Id]
	return len(dirs) > 0 && (!inStore(k, position) || slices.Contains(dirs, k.Dir))
}

// loseBy marks k lost for want of a bundle, where a search will look for it.
func (c *Coordinator) loseBy(k *pb.Checkpoint, bundle uint64, why string) {
	c.log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Lose_{Lose: &pb.Upkeep_Lose{Id: k.Record.Id, Bundle: bundle}}}))
	c.event(&pb.Event{Kind: "lost", Id: k.Record.Id, Step: k.Record.Step, Detail: why})
}
