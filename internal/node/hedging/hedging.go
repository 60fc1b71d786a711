// Package hedging decides which partners a bundle is sent to, and hedges those that are slow.
// It is pure: views go in, and plans come out.
package hedging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

const (
	steerInterval = 20 * time.Millisecond
	// retryDelay is the rest that a partner gets after a failure.
	retryDelay = 200 * time.Millisecond
	// fullPatience is how long an attempt may look hopeless. Partners are full until they hear of a drop.
	fullPatience = time.Second
	// slackPatience is how long a copy waits for its own partner, before it takes room that another cannot spare.
	slackPatience = 5 * time.Second
	// diskStall is how long this node's disk may write nothing before another must sync the bundle.
	diskStall = time.Second
	// maxHedges bounds the pushes beyond those needed.
	maxHedges = 2
)

// View is what the node knows at one moment.
type View struct {
	Now       time.Time
	Node      string
	Home      *pb.Peer   // this node
	Partners  []*pb.Peer // best first
	Neighbors []*pb.Peer // in this node's rack or zone
	Copies    int
	Beat      time.Duration // if the node works only on a beat, its period

	Saved, Skipped, Required bool  // the attempt
	Total, Ready             int64 // the bytes of the shards so far, and those that can be sent
	Sealed, Held             bool  // Held ends when the leader drops the bundle
	Behind                   bool  // the plan of an earlier bundle of this node is Busy

	Squeezed bool // the ranks will soon need the memory that the bundle lies in
	Lent     bool // it is sealed, and this node's copy counts only on its disk
	Sick     bool // this node's disk hangs, crawls, fails or is full

	Diskless, Synced     bool
	DiskErr              error // why this node's disk will never sync the bundle
	Written, NodeWritten int64 // to that disk: of this bundle, and ever
}

// Push is the bundle on its way to one partner. Whoever sends it keeps the exported fields up to date.
type Push struct {
	Peer    *pb.Peer
	Hedge   bool // it was started beside one that is slow; this never changes
	Held    bool // the partner is well, and waits for its own snapshot to make room
	Sent    int64
	Whole   bool  // the partner lists it
	SyncErr error // why the partner's copy will stay in memory
	Err     error // why it has ended

	// Optional lets the partner refuse it with transfer.ErrNoSlack, since the usual one may be slow or full only for a moment. This never changes.
	Optional bool

	started   time.Time
	delivered bool
	busy      time.Duration // with something to send
	opening   time.Duration // busy until a hedge's first byte
	seen      int64         // Sent, as of the last step
	stuck     time.Duration // busy since that last grew
	lap       lap
	slow      bool            // at one end or the other
	hedged    bool            // it has been slow
	blamed    bool            // a hedge has shown that its partner is
	rivals    map[*Push]int64 // the slow pushes at its start, and what each had sent
}

// lap is where a push stood when isOverdue last looked.
type lap struct {
	busy time.Duration
	sent int64
}

// Plan is what to do after a step.
type Plan struct {
	Start, Cancel []*Push
	Slow, Failed  []*Push // news, for the log
	Busy          bool    // it has bytes to send that the attempt needs, so later bundles should wait
	Drop          bool    // this node's own copy
	Takers        bool    // enough peers are well to hold all of the copies, should this node's disk fail
	Stranded      bool    // too few peers are well to stand in for the copies that stay in memory
	Cause, Detail string  // if the attempt should be skipped
	// Next is when to step again, unless something happens sooner. It is 0 when no step or push is needed any more.
	Next time.Duration
}

// Replication decides which partners get one bundle.
type Replication struct {
	habits  *Habits
	view    View
	plan    Plan
	pushes  []*Push
	history []*Push  // the first push to each partner
	blamed  []*Push  // since the last step
	vain    []string // the partners of hedges that gained nothing

	failures map[string]failure // by partner
	began    time.Time
	hopeful  time.Time // when the attempt last looked as if it could be saved
	copied   time.Time // when a push first was whole
	standsIn bool      // see needsStandIn

	leastAfresh        time.Duration // what another partner would take, going by the hedges so far
	diskStart, diskNow int64         // View.NodeWritten, at the start and when it last grew
	diskBusy           time.Duration // with chunks to write
	diskWaiting        time.Duration // since it last wrote one
}

// New returns a replication with no pushes, which learns from habits and adds to them.
func New(habits *Habits, v View) *Replication {
	return &Replication{habits: habits, view: v, failures: map[string]failure{}, began: v.Now, hopeful: v.Now, diskStart: v.NodeWritten}
}

// Delivered notes that a push has sent its last chunk.
func (rp *Replication) Delivered(p *Push, now time.Time) {
	p.delivered = true
	rp.habits.notePace(p.busy+now.Sub(rp.view.Now), p.Sent)
	for rival := range p.rivals {
		if rival.Sent < p.Sent {
			rp.habits.outrun[rival.Peer.Name] = now
			rp.blame(rival)
		}
	}
}

// Step takes the latest view.
func (rp *Replication) Step(v View) Plan {
	// A longer gap means that this process was kept from running, which is no partner's fault.
	elapsed := min(v.Now.Sub(rp.view.Now), max(rp.plan.Next, v.Beat)+steerInterval/2)
	rezoned := v.Home.GetZone() != rp.view.Home.GetZone()
	if v.Saved && !rp.view.Saved {
		rp.habits.lastSave = v.Now.Sub(rp.began)
	}
	if rp.view, rp.plan = v, (Plan{}); rezoned {
		rp.startAfresh()
	}
	if !rp.steer(elapsed) {
		rp.plan.Cancel, rp.plan.Next = append(rp.plan.Cancel, rp.pushes...), 0
		rp.habits.noteAttempt(rp.history)
	}
	rp.plan.Slow, rp.blamed = rp.blamed, nil
	return rp.plan
}

// steer starts the pushes that are needed now. It returns false when none ever will be.
func (rp *Replication) steer(elapsed time.Duration) bool {
	v := &rp.view
	never := v.DiskErr != nil
	if v.Skipped || v.Saved && (v.Synced || v.Diskless || !v.Held) {
		return false
	}
	if v.Saved && (never || v.Squeezed) {
		rp.plan.Drop = true
		return false
	}
	rp.removeFailed()
	rp.plan.Takers = rp.hasTakers()
	standsIn := rp.needsStandIn()
	rp.plan.Stranded = !v.Saved && rp.stranded(standsIn)
	// Checkpoints commit in order. Bundles that shared the link would all be late, and each push would look slow.
	if v.Behind && len(rp.history) == 0 {
		rp.began, rp.hopeful, rp.diskStart = v.Now, v.Now, v.NodeWritten
		rp.plan.Busy, rp.plan.Next = true, retryDelay
		return true
	}
	if rp.plan.Next = retryDelay; rp.measure(elapsed) {
		// Each step takes a core from a rank, and a push that has gone well for long is in no hurry to be judged.
		rp.plan.Next = min(max(steerInterval, v.Now.Sub(rp.began)/8), retryDelay)
	}
	if v.Saved {
		// The save did not count on this copy, which only waits for the disk.
		for _, p := range rp.pushes {
			if !p.Whole {
				rp.cancel(p)
			}
		}
		return true
	}

	base := rp.ownCover(standsIn)
	good, whole, anyWhole := base, base, false
	willSync := v.Synced || !never && rp.diskWaiting < diskStall
	for _, p := range rp.pushes {
		promising := p.Whole || !p.slow
		if peer := rp.named(p); peer != nil && promising && !inMemory(p) {
			good.Add(placeOf(peer))
			willSync = willSync || !p.Peer.Diskless && p.SyncErr == nil
			if p.Whole {
				whole.Add(placeOf(peer))
				anyWhole = true
			}
		}
	}
	for _, p := range rp.pushes {
		if p.slow && !p.Whole && whole.Suffices() && willSync {
			rp.cancel(p) // it has lost, and only loads a link that is slow already
		}
	}
	most := base.Lacks() + maxHedges
	if willSync { // or else more copies in memory would only put off the skip
		most += rp.lentCopies()
	}
	helps := func(p *pb.Peer) bool { return good.Helps(placeOf(p)) }
	for len(rp.pushes) < most {
		var peer *pb.Peer
		if !good.Suffices() {
			peer = rp.pick(v.Partners, helps)
		}
		// A neighbor's copy can stand in for this node's, but adds no domain to it, and so does nothing for a save that counts this one.
		if peer == nil && !good.Suffices() && standsIn {
			peer = rp.pick(v.Neighbors, helps)
		}
		if peer == nil && !willSync && anyWhole {
			hasDisk := func(p *pb.Peer) bool { return !p.Diskless }
			peer = cmp.Or(rp.pick(v.Partners, hasDisk), rp.pick(v.Neighbors, hasDisk))
		}
		if peer == nil {
			break
		}
		rp.start(peer)
		good.Add(placeOf(peer))
		willSync = willSync || !peer.Diskless
	}
	rp.plan.Busy = rp.sending(base)
	cause, detail := rp.hopeless(never && !willSync)
	if cause == "" {
		rp.hopeful = v.Now
	} else if v.Now.Sub(rp.hopeful) > fullPatience {
		rp.plan.Cause, rp.plan.Detail = cause, detail
	}
	return true
}

// HasTakers is Plan.Takers for a bundle that no peer has been sent yet.
func HasTakers(partners, neighbors []*pb.Peer, copies int) bool {
	rp := Replication{view: View{Partners: partners, Neighbors: neighbors, Copies: copies}}
	return rp.hasTakers()
}

func placeOf(p *pb.Peer) placement.Place {
	return placement.Place{Rack: p.GetDomain(), Zone: p.GetZone()}
}

// ownCover returns what this node's own copy covers, which is nothing if another must stand in for it.
func (rp *Replication) ownCover(standsIn bool) placement.Cover {
	if standsIn {
		return placement.NewCover(rp.view.Copies)
	}
	return placement.NewCover(rp.view.Copies, placeOf(rp.view.Home))
}

// hasTakers reports whether all copies could go to peers that have a disk, and have neither failed this bundle nor been slow with it.
func (rp *Replication) hasTakers() bool {
	cover := placement.NewCover(rp.view.Copies)
	for _, peer := range slices.Concat(rp.view.Partners, rp.view.Neighbors) {
		ailing := func(p *Push) bool { return p.Peer.Name == peer.Name && (p.slow && !p.Whole || p.SyncErr != nil) }
		if !peer.Diskless && rp.failures[peer.Name].count == 0 && !slices.ContainsFunc(rp.pushes, ailing) {
			cover.Add(placeOf(peer))
		}
	}
	return cover.Suffices()
}

// named returns a push's peer as the leader describes it now, since its zone may have changed. It is nil
// for one that the leader no longer names, and so may not hear.
func (rp *Replication) named(p *Push) *pb.Peer {
	for _, peers := range [][]*pb.Peer{rp.view.Partners, rp.view.Neighbors} {
		if i := slices.IndexFunc(peers, func(q *pb.Peer) bool { return q.Name == p.Peer.Name }); i >= 0 {
			return peers[i]
		}
	}
	return nil
}

// sending reports whether a push has bytes to send, and the peers that have had them all do not complete the cover.
func (rp *Replication) sending(delivered placement.Cover) bool {
	waiting := false
	for _, p := range rp.pushes {
		if p.delivered {
			delivered.Add(placeOf(cmp.Or(rp.named(p), p.Peer)))
		} else if p.Err == nil && (p.Sent < rp.view.Ready || rp.view.Sealed) {
			waiting = true
		}
	}
	return waiting && !delivered.Suffices()
}

func (rp *Replication) start(peer *pb.Peer) {
	p := &Push{Peer: peer, started: rp.view.Now, rivals: map[*Push]int64{}}
	for _, rival := range rp.pushes {
		if rival.slow && !rival.Whole {
			p.rivals[rival], p.Hedge = rival.Sent, true
		}
	}
	usual := rp.view.Partners[:min(len(rp.view.Partners), max(1, rp.view.Copies-1))]
	p.Optional = (p.Hedge || slices.ContainsFunc(usual, rp.isFull)) && !slices.Contains(usual, peer) && !rp.standsIn && rp.view.Now.Sub(rp.began) < slackPatience
	rp.pushes, rp.plan.Start, rp.plan.Next = append(rp.pushes, p), append(rp.plan.Start, p), steerInterval
	if rp.failures[peer.Name].at.IsZero() {
		rp.history = append(rp.history, p)
	}
}

func (rp *Replication) cancel(p *Push) {
	p.Err, rp.plan.Cancel = context.Canceled, append(rp.plan.Cancel, p)
}

func (rp *Replication) removeFailed() {
	rp.pushes = slices.DeleteFunc(rp.pushes, func(p *Push) bool {
		if errors.Is(p.Err, transfer.ErrNoSlack) { // no fault, but it needs a rest
			rp.failures[p.Peer.Name] = failure{rp.failures[p.Peer.Name].count, rp.view.Now, p.Err}
		} else if p.Err != nil && !errors.Is(p.Err, context.Canceled) {
			f := failure{rp.failures[p.Peer.Name].count + 1, rp.view.Now, p.Err}
			if rp.failures[p.Peer.Name] = f; f.count == 1 {
				rp.plan.Failed = append(rp.plan.Failed, p)
			}
		}
		return p.Err != nil
	})
}

func (rp *Replication) isFull(peer *pb.Peer) bool {
	return errors.Is(rp.failures[peer.Name].err, tier.ErrFull)
}

type failure struct {
	count int
	at    time.Time
	err   error
}

// pick returns the best partner that suits, and is neither in use nor resting.
// What ails one partner often ails its whole domain.
func (rp *Replication) pick(partners []*pb.Peer, suits func(*pb.Peer) bool) (best *pb.Peer) {
	troubles := map[string]int{} // by domain
	for _, peer := range partners {
		troubles[peer.Domain] += rp.failures[peer.Name].count
	}
	faults := func(p *pb.Peer) int {
		if rp.habits.shuns(p.Name, rp.view.Now) || slices.Contains(rp.vain, p.Name) {
			return rp.failures[p.Name].count + 1
		}
		return rp.failures[p.Name].count
	}
	for _, p := range rp.pushes {
		if p.slow && !p.Whole {
			troubles[p.Peer.Domain]++
		}
	}
	better := func(p, q *pb.Peer) bool {
		return cmp.Or(faults(p)-faults(q), troubles[p.Domain]-troubles[q.Domain]) < 0
	}
	for _, peer := range partners {
		f := rp.failures[peer.Name]
		inUse := slices.ContainsFunc(rp.pushes, func(p *Push) bool { return p.Peer.Name == peer.Name })
		if !inUse && suits(peer) && rp.view.Now.Sub(f.at) > retryDelay && (best == nil || better(peer, best)) {
			best = peer
		}
	}
	return best
}

// hopeless says why the attempt cannot be saved as things stand, if it cannot.
func (rp *Replication) hopeless(nobodySyncs bool) (cause, detail string) {
	v, partners := &rp.view, rp.view.Partners
	if nobodySyncs && len(rp.pushes) > 0 && !slices.ContainsFunc(rp.pushes, func(p *Push) bool { return !p.Whole }) {
		var failed []string
		if !v.Diskless {
			failed = append(failed, fmt.Sprintf("%s: %v", v.Node, v.DiskErr))
		}
		for _, p := range rp.pushes {
			if p.SyncErr != nil && !p.Peer.Diskless {
				failed = append(failed, fmt.Sprintf("%s: %v", p.Peer.Name, p.SyncErr))
			}
		}
		if len(failed) > 0 {
			return "disk", fmt.Sprintf("no disk can take the copy of node %s (%s); free or mend those disks", v.Node, strings.Join(failed, "; "))
		}
	}
	allFull := len(partners) > 0 &&
		!slices.ContainsFunc(partners, func(p *pb.Peer) bool { return !rp.isFull(p) })
	// A partner that is full says so at once, so a retry that lasts has found room.
	accepted := slices.ContainsFunc(rp.pushes, func(p *Push) bool { return p.Whole || rp.view.Now.Sub(p.started) > fullPatience/2 })
	if !allFull || accepted || v.Required {
		return "", ""
	}
	return "partner", fmt.Sprintf("no partner of node %s can take its copy: node %s has %v; make room there, or unpin checkpoints",
		v.Node, partners[0].Name, rp.failures[partners[0].Name].err)
}
