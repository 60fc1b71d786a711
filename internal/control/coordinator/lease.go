package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

type leaseState struct {
	renewing  bool
	renewed   time.Time
	renewals  []time.Duration // how long the last few took
	beat      uint64
	published []string // the addresses in the lease
	mostHeard int      // of the roster, since the leader last could serve
	hopeful   time.Time
}

// stepLease renews the lease. A leader that cannot serve only looks whether it has been replaced.
func (c *Coordinator) stepLease() {
	addresses, worthy := c.voterAddresses(), c.deservesLease()
	switch {
	case c.renewing || !c.renewalDue():
	case worthy, !slices.Equal(addresses, c.published), c.storeError != "":
		c.beat++
		lease := &pb.Lease{Term: c.config.Term, Beat: c.beat, Addresses: addresses, Idle: c.idleHalf(), Allocation: c.cat.Stored.Allocation}
		if len(c.renewals) > 0 {
			// The quickest, since one that spanned an outage or a freeze says nothing of the store's speed.
			lease.WriteMs = slices.Min(c.renewals).Milliseconds()
		}
		c.renewing, c.renewed = true, c.now
		c.askStore(&storejob.Renew{Stored: c.cat.Stored, Lease: lease, Began: c.now})
	case !c.checking:
		c.checking, c.renewed = true, c.now
		c.askStore(&storejob.Check{Stored: c.cat.Stored})
	}
}

// idleHalf reports whether the other half of the nodes could start an epoch, and would take no whole run from this one.
func (c *Coordinator) idleHalf() bool {
	roster := catalog.Present(c.cat.Stored.Roster)
	if 2*c.countOf(roster, (*node).live) != len(roster) || !c.gathered() {
		return false
	}
	connected := map[string]uint32{}
	for _, n := range c.live {
		for _, r := range n.up.GetReport().GetRuns() {
			if connected[r.Id] += r.Connected; connected[r.Id] >= r.Size {
				return false
			}
		}
	}
	return true
}

// deservesLease is false once the leader has long heard too few nodes to start an epoch, and has no run to
// serve. The others may be alive beyond a cut in the network, and they wait for as long as the lease moves.
func (c *Coordinator) deservesLease() bool {
	roster := catalog.Present(c.cat.Stored.Roster)
	heard, expected := c.countOf(roster, (*node).live), len(roster)
	if stored := c.cat.Stored; stored.RosterAllocation != stored.Allocation {
		heard, expected = len(c.live), int(c.settings().Nodes)
	}
	run := c.cat.Running()
	// Either of two halves can start an epoch, so the one with none of the ranks gives way.
	idle := len(c.parts) == 0 && slices.ContainsFunc(c.absent, func(p part) bool { return p.Connected > 0 })
	if 2*heard > expected || 2*heard == expected && !idle || run != nil && c.connectedRanks() >= run.Size {
		c.mostHeard, c.hopeful = 0, c.now
	} else if heard > c.mostHeard || c.hopeful.IsZero() {
		c.mostHeard, c.hopeful = heard, c.now
	}
	// Claims stay in the log for ever, so groups that are all too small take turns ever more slowly.
	claims, fruitless := c.cat.Stored.Claims, 0
	for fruitless < len(claims) && claims[len(claims)-1-fruitless] == c.cat.Stored.Number-uint64(fruitless) {
		fruitless++
	}
	return c.since(c.hopeful) < time.Duration(1+max(1, fruitless))*c.Pace().Lease()+c.Leeway
}

// renewalDue is false for long while every node that the store lists has its leader, and so does not read the lease.
func (c *Coordinator) renewalDue() bool {
	age := c.since(c.renewed)
	if age < timing.Renewal {
		return false
	}
	roster := catalog.Present(c.cat.Stored.Roster)
	calm := c.cat.Active && c.storeError == "" && !c.Overdue && c.countOf(roster, (*node).live) == len(roster)
	return !calm || age >= timing.CalmRenewal-timing.Renewal
}

func (c *Coordinator) finishRenewal(job *storejob.Renew, err error) {
	if c.renewing = false; err == nil {
		c.storeError, c.published = c.appendError, job.Lease.Addresses
		c.renewals = append(c.renewals[max(0, len(c.renewals)-2):], c.since(job.Began))
	}
}
