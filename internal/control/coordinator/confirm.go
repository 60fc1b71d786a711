package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// confirmation shows that no later epoch was serving when an entry was committed.
// Raft cannot: an old epoch keeps its own quorum. Either the store log has no
// later claim, or more than half of the roster still follows this leader, and
// both are asked after the commit, so no clock is trusted.
type confirmation struct {
	wanted    uint64 // a catalog version
	confirmed uint64
	asked     time.Time // when wanted first passed confirmed
	polled    uint64    // the version that the nodes are asked to echo
	checking  bool
}

// needConfirmation asks for everything logged so far to be confirmed.
func (c *Coordinator) needConfirmation() { c.wanted = c.cat.Version }

// runConfirmed reports whether the newest run began while this epoch stood.
func (c *Coordinator) runConfirmed() bool { return c.cat.Run.GetVersion() <= c.confirmed }

func (c *Coordinator) token(version uint64) uint64 { return c.config.Nonce + version }

func (c *Coordinator) stepConfirm() {
	// Whoever confirms a commit must also know of every member, since any of them may hold it.
	var needed unloggedMembers
	if slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() && k.Version > c.confirmed }) {
		needed.members = c.cat.UnloggedMembers()
	}
	if c.polled > c.confirmed && c.mostOfRoster(func(n *node) bool { return n.up.GetConfirm() == c.token(c.polled) && needed.allIn(n.up.Notices) }) {
		c.confirm(c.polled)
	}
	if c.wanted <= c.confirmed || !c.cat.Active {
		c.asked = time.Time{}
		return
	}
	c.asked = earliest(c.asked, c.now)
	// The store can vouch only once it knows the newest run, or the next epoch could resume an older one.
	if !c.checking && c.storeUsable() && c.cat.Stored.Run == c.cat.Next.Run && len(needed.members) == 0 {
		c.checking = true
		c.askStore(&storejob.Check{Stored: c.cat.Stored, Version: c.wanted})
	}
	// Asking every node costs more the more there are, so the store gets a head start to match.
	if c.polled <= c.confirmed && (c.storeError != "" || c.since(c.asked) >= c.Pace().HeadStart()) {
		c.polled = c.wanted
	}
}

// nodesStandIn reports whether the nodes are asked, or soon will be, to confirm in the store's place.
func (c *Coordinator) nodesStandIn() bool {
	return c.cat.Stored.RosterAllocation == c.cat.Stored.Allocation && (c.polled > c.confirmed || c.storeError != "")
}

// mostOfRoster reports whether any later epoch must wait for a node that passes the test.
func (c *Coordinator) mostOfRoster(test func(*node) bool) bool {
	most := func(entry *pb.Ledger) bool {
		roster := catalog.Present(entry.Roster)
		return 2*c.countOf(roster, test) > len(roster)
	}
	// A later epoch does not wait for another allocation's roster.
	stored, pending := c.cat.Stored, c.cat.Pending
	return stored.RosterAllocation == stored.Allocation && most(stored) && (pending == nil || most(pending))
}

func (c *Coordinator) confirm(version uint64) {
	if version <= c.confirmed {
		return
	}
	c.confirmed, c.asked, c.again = version, time.Time{}, true
	unsaved := slices.DeleteFunc(slices.Clone(c.cat.Checkpoints), (*pb.Checkpoint).Saved)
	for _, n := range c.live {
		n.dirty = n.dirty || n.keeper || slices.ContainsFunc(unsaved, func(k *pb.Checkpoint) bool { return c.vouches(n, k) })
	}
}
