package save

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
)

const (
	steerInterval = 20 * time.Millisecond
	// retryDelay is the rest that a partner gets after a failure.
	retryDelay = 200 * time.Millisecond
	// fullPatience is how long an attempt may look hopeless. Partners are full until they hear of a drop.
	fullPatience = time.Second
	// diskStall is how long this node's disk may write nothing before another must sync the bundle.
	diskStall = time.Second
	// maxHedges bounds the pushes beyond those needed.
	maxHedges = 2
)

// replication sends a draft to enough partners, and to others when one fails or is slow.
type replication struct {
	saver   *Saver
	draft   *Draft
	pushes  []*push
	history []*push // the first push to each partner
	group   sync.WaitGroup

	failures map[string]failure // by partner
	hopeful  time.Time          // when the attempt last looked as if it could be saved

	interval           time.Duration // until the next look
	steered            time.Time
	leastAfresh        time.Duration // what another partner would take, going by the hedges so far
	diskStart, diskNow int64         // the node's count of bytes written, at the start and as of steered
	diskBusy           time.Duration // with chunks to write
	diskWaiting        time.Duration // since it last wrote one
}

type failure struct {
	count int
	at    time.Time
	err   error
}

func (rp *replication) run() {
	saver := rp.saver
	rp.failures, rp.steered, rp.hopeful = map[string]failure{}, time.Now(), time.Now()
	rp.diskStart = saver.held.DiskWritten.Load()
	saver.Lock()
	for saver.Life.Err() == nil {
		changed := saver.Wake.Wait()
		if !rp.steer() {
			break
		}
		saver.Unlock()
		select {
		case <-changed:
		case <-time.After(rp.interval):
		}
		saver.Lock()
	}
	for _, p := range rp.pushes {
		p.cancel()
	}
	saver.habits.noteAttempt(rp.history)
	saver.Unlock()
	rp.group.Wait()
	saver.Lock()
	defer saver.Unlock()
	for _, c := range rp.draft.captures {
		c.sending.Release()
	}
}

// steer starts the pushes that are needed now. It returns false when none ever will be.
func (rp *replication) steer() bool {
	saver, at, id := rp.saver, rp.draft.attempt, rp.draft.intake.ID()
	synced, diskErr := rp.draft.intake.DiskState()
	never := diskErr != nil
	broken := never && saver.held.Disk != nil
	saved := at.Saved()
	if at.Skipped() || saved && (synced || saver.held.Disk == nil || !saver.held.Has(id)) {
		return false
	}
	rp.removeFailed()
	if sending := rp.measure(synced || never); sending {
		rp.interval = steerInterval
	} else {
		rp.interval = retryDelay
	}
	if saved && !broken {
		// The disk may yet fail, and then the copies that are whole count.
		for _, p := range rp.pushes {
			if !p.whole {
				p.cancel()
			}
		}
		return true
	}

	want := int(saver.Copies()) - 1
	if broken {
		want++
	}
	good, whole := map[string]bool{}, map[string]bool{} // domains
	willSync := synced || !never && rp.diskWaiting < diskStall
	for _, p := range rp.pushes {
		// A partner that the leader no longer names may not be heard by it.
		named := slices.ContainsFunc(saver.Orders.Partners, func(q *pb.Peer) bool { return q.Name == p.peer.Name })
		if named && (p.whole || !p.slow) {
			good[p.peer.Domain] = true
			willSync = willSync || !p.peer.Diskless && p.syncErr == nil
			if p.whole {
				whole[p.peer.Domain] = true
			}
		}
	}
	if saved && len(whole) >= want {
		// This copy would fill the memory for as long as the checkpoint is kept.
		saver.held.Drop(id)
		return false
	}
	for len(rp.pushes) < want+maxHedges {
		var peer *pb.Peer
		if len(good) < want {
			peer = rp.pick(func(p *pb.Peer) bool { return !good[p.Domain] })
		}
		if peer == nil && !willSync && len(whole) > 0 {
			peer = rp.pick(func(p *pb.Peer) bool { return !p.Diskless })
		}
		if peer == nil {
			break
		}
		rp.start(peer)
		good[peer.Domain], willSync = true, willSync || !peer.Diskless
	}
	cause, detail := rp.hopeless(never && !willSync, diskErr)
	if cause == "" {
		rp.hopeful = time.Now()
	} else if time.Since(rp.hopeful) > fullPatience {
		at.GiveUp(cause, detail)
	}
	return true
}

func (rp *replication) removeFailed() {
	rp.pushes = slices.DeleteFunc(rp.pushes, func(p *push) bool {
		if p.err != nil && !errors.Is(p.err, context.Canceled) {
			f := failure{rp.failures[p.peer.Name].count + 1, time.Now(), p.err}
			if rp.failures[p.peer.Name] = f; f.count == 1 {
				rp.saver.Log.Warn("a partner failed", "partner", p.peer.Name, "bundle", holdings.Name(rp.draft.intake.ID()), "error", p.err)
			}
		}
		return p.err != nil
	})
}

// pick returns the best partner that suits, and is neither in use nor resting.
// What ails one partner often ails its whole domain.
func (rp *replication) pick(suits func(*pb.Peer) bool) (best *pb.Peer) {
	partners := rp.saver.Orders.Partners
	troubles := map[string]int{} // by domain
	for _, peer := range partners {
		troubles[peer.Domain] += rp.failures[peer.Name].count
	}
	for _, p := range rp.pushes {
		if p.slow && !p.whole {
			troubles[p.peer.Domain]++
		}
	}
	better := func(p, q *pb.Peer) bool {
		return cmp.Or(rp.failures[p.Name].count-rp.failures[q.Name].count, troubles[p.Domain]-troubles[q.Domain]) < 0
	}
	for _, peer := range partners {
		f := rp.failures[peer.Name]
		inUse := slices.ContainsFunc(rp.pushes, func(p *push) bool { return p.peer.Name == peer.Name })
		if !inUse && suits(peer) && time.Since(f.at) > retryDelay && (best == nil || better(peer, best)) {
			best = peer
		}
	}
	return best
}

// hopeless says why the attempt cannot be saved as things stand, if it cannot.
func (rp *replication) hopeless(nobodySyncs bool, diskErr error) (cause, detail string) {
	saver, partners := rp.saver, rp.saver.Orders.Partners
	if nobodySyncs && len(rp.pushes) > 0 && !slices.ContainsFunc(rp.pushes, func(p *push) bool { return !p.whole }) {
		var failed []string
		if saver.held.Disk != nil {
			failed = append(failed, fmt.Sprintf("%s: %v", saver.Name, diskErr))
		}
		for _, p := range rp.pushes {
			if p.syncErr != nil && !p.peer.Diskless {
				failed = append(failed, fmt.Sprintf("%s: %v", p.peer.Name, p.syncErr))
			}
		}
		if len(failed) > 0 {
			return "disk", fmt.Sprintf("no disk can take the copy of node %s (%s); free or mend those disks", saver.Name, strings.Join(failed, "; "))
		}
	}
	allFull := len(partners) > 0 &&
		!slices.ContainsFunc(partners, func(p *pb.Peer) bool { return !errors.Is(rp.failures[p.Name].err, tier.ErrFull) })
	// A partner that is full says so at once, so a retry that lasts has found room.
	accepted := slices.ContainsFunc(rp.pushes, func(p *push) bool { return p.whole || time.Since(p.started) > fullPatience/2 })
	if !allFull || accepted || rp.draft.attempt.Required() {
		return "", ""
	}
	return "partner", fmt.Sprintf("no partner of node %s can take its copy: node %s has %v; make room there, or unpin checkpoints",
		saver.Name, partners[0].Name, rp.failures[partners[0].Name].err)
}
