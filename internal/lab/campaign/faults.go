package campaign

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/rpc"
)

// round is the faults that are still to come, and the time for which the job has held nodes since the round began.
type round struct {
	faults []Fault
	used   time.Duration
}

// Strike is a fault that has happened.
type Strike struct {
	Fault
	Seconds float64  `json:"at_s"`
	Nodes   []string `json:"nodes,omitempty"`
	// Missed says that its moment did not come in time.
	Missed bool `json:"missed_moment,omitempty"`
}

// await reports whether done came true before the context ended. It looks at each event, and in between.
func (t *trial) await(ctx context.Context, done func() bool) bool {
	tick := time.NewTicker(20 * time.Millisecond)
	defer tick.Stop()
	for {
		_, news := t.clock.record()
		if done() {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-news:
		case <-tick.C:
		}
	}
}

// inflict brings a round's faults on an allocation, until that ends.
func (t *trial) inflict(ctx context.Context, job *job, r *round) error {
	began := time.Now().Add(-r.used)
	for ; len(r.faults) > 0; r.faults = r.faults[1:] {
		f := r.faults[0]
		if !rpc.Sleep(ctx, time.Until(began.Add(f.due))) {
			return nil
		}
		// A system that is slow to resume meets its next fault later, so a seed gives each the same kinds of recovery.
		if f.When != LastDrain && !t.await(ctx, t.isComputing) {
			return nil
		}
		came := t.awaitMoment(ctx, f.When, job)
		if leaving := f.When != LastDrain && t.isStopping(); leaving || ctx.Err() != nil {
			return nil //nolint:nilerr // the allocation is over, and the fault waits for the next
		}
		victims := t.victims(f, job)
		t.strikes = append(t.strikes, Strike{Fault: f, Seconds: t.clock.now().Seconds(), Nodes: names(victims), Missed: !came})
		t.say("%s: %s", f, strings.Join(names(victims), " "))
		if err := t.strike(ctx, f, victims, job); err != nil {
			return fmt.Errorf("the fault %q: %w", f.Harm, err)
		}
	}
	return nil
}

func (t *trial) isStopping() bool { return len(ofKind(t.clock.since(granted), stopping)) > 0 }

// isComputing reports whether the job's last launch has made a step, and has met neither a fault nor its allocation's end.
func (t *trial) isComputing() bool {
	events := t.clock.since(launched)
	ended := func(e event) bool { return slices.Contains([]string{struck, stopping, released}, e.Kind) }
	return len(ofKind(events, stepped)) > 0 && !slices.ContainsFunc(events, ended)
}

// awaitMoment reports whether the moment came.
func (t *trial) awaitMoment(ctx context.Context, when Moment, job *job) bool {
	soon, cancel := context.WithTimeout(ctx, 2*t.site.Interval)
	defer cancel()
	saves := func(since string) int { return len(ofKind(t.clock.since(since), saving)) }
	takes := func(ctx context.Context, share float64) bool {
		enough := job.storeBytes().Written + int64(share*float64(t.Bytes)*float64(t.Nodes))
		return t.await(ctx, func() bool { return job.storeBytes().Written >= enough })
	}
	switch when {
	case MidSave:
		before := saves(granted)
		return t.await(soon, func() bool { return saves(granted) > before })
	case MidDrain:
		return takes(soon, 0.01)
	case LastDrain:
		return t.await(ctx, t.isStopping) && takes(ctx, 0.2)
	case AfterSave:
		return t.await(ctx, func() bool { return saves(launched) >= 2 })
	}
	return true
}

// StoreBytes is what the store has carried.
type StoreBytes struct {
	Written int64 `json:"written"`
	Read    int64 `json:"read"`
}

func (a *allocation) storeBytes() (bytes StoreBytes) {
	counters, _ := os.ReadFile(a.path("store-bytes")) // the store makes it before it is mounted
	_, _ = binary.Decode(counters, binary.NativeEndian, &bytes)
	return bytes
}

// placement returns the node that each rank last had in this allocation.
func (t *trial) placement() map[int64]string {
	hosts := map[int64]string{}
	for _, e := range ofKind(t.clock.since(granted), placed) {
		hosts[e.N] = e.Text
	}
	return hosts
}

// victims are chosen by rank or by rack, so a seed hits the same part of the job under every system.
// Only a fault that is meant for it hits the first node, and no lone fault rids the job of a bad one.
func (t *trial) victims(f Fault, job *job) []*node {
	switch f.Harm {
	case Warning:
		return nil
	case Launcher:
		return job.nodes[:1]
	case Rack, KilledRack:
		return job.upWhere(func(n *node) bool { return n.rack == 1+f.pick%(t.Racks-1) })
	case Row:
		return job.upWhere(func(n *node) bool { return n.row() == 1+f.pick%(t.Racks/racksInRow-1) })
	case TooMany:
		up := job.upWhere(func(*node) bool { return true })
		first := t.rackSize() * (1 + f.pick%(t.Racks-2))
		return up[first:min(len(up), first+max(0, len(up)-t.Nodes)+1)]
	}
	hosts := t.placement()
	for i := range t.Nodes {
		host := hosts[int64((f.pick+i)%t.Nodes)]
		if up := job.upWhere(func(n *node) bool { return n.name == host && n != job.nodes[0] && !n.bad }); len(up) > 0 {
			return up
		}
	}
	return nil
}

func (t *trial) strike(ctx context.Context, f Fault, victims []*node, job *job) error {
	harm := f.Harm
	switch {
	case harm == Warning:
		job.warn()
		return nil
	case len(victims) == 0: // earlier faults have left none
		return nil
	case harm == Slow:
		t.clock.note(event{Kind: slowed, Text: victims[0].name})
		return job.afflict(victims[0], slowFactor)
	}
	t.clock.note(event{Kind: struck, Text: f.String()})
	if harm == Crashing {
		return job.afflict(victims[0], 0)
	}
	if err := job.lose(victims, harm != Killed && harm != KilledRack); err != nil {
		return err
	}
	switch {
	case harm == Row && rpc.Sleep(ctx, t.site.Outage):
		return job.restore(victims)
	case slices.Contains(victims, job.nodes[0]) && rpc.Sleep(ctx, t.site.Notice):
		job.end(errFirstNodeLost)
	}
	return nil
}
