package plan

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

func duration(seconds float64) time.Duration {
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

func (c Change) bySmallJob() bool { return c == KeeperJob || c == KeepersAtOnce }

func (c Change) byKeepers() bool { return c == Shrink || c.bySmallJob() }

// hasKeepers reports whether the last drain of an allocation is from keepers. A save that waits for the store leaves them nothing.
func (c Config) hasKeepers() bool {
	return c.Change.byKeepers() && c.durableAfter() > 0
}

// margin is the seconds that `kedge run` keeps in hand before a deadline.
func (c Config) margin() float64 { return min(waits.MaxMargin, c.Allocation/10).Seconds() }

func (c Config) keepersAhead() time.Duration {
	return cmp.Or(c.KeeperAhead, waits.KeepersAhead(duration(c.margin())))
}

// ending describes the end of an allocation as the service sees it. Keepers gather every kept checkpoint.
func (c Config) ending() placement.Ending {
	e := placement.Ending{Nodes: c.Nodes, Bytes: int64(float64(c.Nodes*c.Keep) * c.copyBytes()), Copies: c.Copies, Rate: c.copyBytes() / c.fetchTime(), Drain: duration(c.drainTime())}
	if e.Apart = c.Change.bySmallJob(); c.Change == KeeperJob {
		e.Standby = duration(1.5*(c.durableAfter()+c.margin())) + c.keepersAhead()
	}
	return e
}

// keepers returns the number that was given, or else the cheapest of those that have the room and span enough racks.
func (c Config) keepers() int {
	if c.Keepers > 0 {
		return c.Keepers
	}
	e, least := c.ending(), c.Copies
	if e.Apart { // a scheduler packs a job into the fewest racks
		least = c.Copies * c.RackSize
	}
	if c.KeeperRoom > 0 {
		least = max(least, int(math.Ceil(float64(e.Bytes)*float64(c.Copies)/float64(c.KeeperRoom))))
	}
	return min(max(e.Best(), least), c.Nodes)
}

// keeperRoom is the bytes that each keeper holds.
func (c Config) keeperRoom() int64 {
	return int64(float64(c.ending().Bytes) * float64(c.Copies) / float64(c.keepers()))
}

// gatherTime is the seconds until the other nodes can go.
func (c Config) gatherTime() float64 {
	return min(c.ending().Gather(c.keepers()).Seconds(), c.drainTime())
}

// goByKeepers has them drain a checkpoint, and resumes on other nodes. Only a small job can be there when those start.
func (r *run) goByKeepers(last *pb.Checkpoint) {
	keepers, gather, e := r.Keepers, r.gathering, r.ending()
	r.startDrain(last)
	r.stand(gather, &r.allocation)
	r.finishDrain()
	r.forgetCopies()
	held, read := r.drainTime()-gather, r.drainTime()
	if r.Change == Shrink || r.Queue.Seconds() > held+e.WorthWaiting(keepers, r.Relaunch+r.SetUp).Seconds() {
		r.unheld += max(0, held-r.sharedQueue())
	} else {
		read = max(r.fetchTime(), float64(r.Nodes)*r.copyBytes()/float64(keepers)/e.Rate)
		held = r.Queue.Seconds() + r.Overhead.Seconds() + max(r.resumeTime(read), float64(r.Keep)*read)
	}
	if e.Apart {
		held += gather + max(0, e.Standby.Seconds()-r.keepersLead())
	}
	r.keeperSeconds += float64(keepers) * held
	r.requeue(read)
}

// sharedQueue is the seconds of the next allocation's wait that pass while keepers drain. One that has shrunk is requeued only afterwards.
func (c Config) sharedQueue() float64 {
	if c.Change == Shrink {
		return 0
	}
	return c.Queue.Seconds()
}

// keepersLead is the seconds before its end at which a job stops, if keepers stand by.
func (c Config) keepersLead() float64 { return 1.5 * (c.gatherTime() + c.margin()) }

// Way is what the run loses with one way to end its allocations.
type Way struct {
	Change          Change  `json:"change"`
	Lost            float64 `json:"runtime_lost_percent"`
	Changing        float64 `json:"changing_allocation_percent"` // of Lost, with the keepers
	Wall            float64 `json:"wall_time_lost_percent"`
	Keepers         int     `json:"keepers,omitempty"`
	KeeperRoomBytes int64   `json:"keeper_room_bytes,omitempty"`
	KeeperNodeHours float64 `json:"keeper_node_hours,omitempty"`
}

// ways prices those that need no two large allocations at once.
func ways(ctx context.Context, c Config, given *Report) (priced []Way, err error) {
	if c.Allocation == 0 {
		return nil, nil
	}
	for _, change := range []Change{Drain, Shrink, KeeperJob, KeepersAtOnce} {
		other, r := c, given
		if change != c.Change {
			other.Change, other.Keepers = change, 0
			if other.validate() != nil || change != Drain && !other.hasKeepers() {
				continue
			} else if r, err = average(ctx, other, newLayout(other)); ctx.Err() != nil {
				return nil, ctx.Err()
			} else if err != nil {
				continue // the run would never end that way
			}
		}
		way := Way{Change: change, Lost: r.Lost.Total, Changing: r.Lost.Allocations + r.Lost.Keepers, Wall: r.Lost.Wall}
		if other.hasKeepers() {
			way.Keepers, way.KeeperRoomBytes, way.KeeperNodeHours = other.keepers(), other.keeperRoom(), r.KeeperNodeHours
		}
		priced = append(priced, way)
	}
	return priced, nil
}

func describeWays(all []Way) string {
	var parts []string
	for _, w := range all {
		text := fmt.Sprintf("%s loses %.2f%%, of which %.2f%% at the changes", w.Change, w.Lost, w.Changing)
		if w.Keepers > 0 {
			verb := map[bool]string{false: "it keeps", true: "ask for"}[w.Change.bySmallJob()]
			text += fmt.Sprintf("; %s %d nodes with %v of room each, for %.0f node-hours in all", verb, w.Keepers, units.Size(w.KeeperRoomBytes), w.KeeperNodeHours)
		}
		parts = append(parts, text)
	}
	return strings.Join(parts, "\n"+strings.Repeat(" ", 16))
}
