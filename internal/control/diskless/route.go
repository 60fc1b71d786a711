// Package diskless is the leader's arithmetic for nodes that keep their copies in memory: how a job saves on them, and
// which has room for a repair. See journal/diskless-rules.md.
package diskless

import (
	"cmp"
	"fmt"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/units"
)

const (
	// usualRatio stands in until a checkpoint has been compressed. A wrong one costs nothing, since the first call is judged again before it commits.
	usualRatio = 2
	// A better mode must fit with one part in slackShare to spare, or a job at the edge would change at every call.
	slackShare = 128
)

// Node is a diskless node, as it reports itself.
type Node struct {
	Name  string
	State int64 // of its ranks
	Room  int64 // the --memory that it can use
	Load
}

// Load is the packed bytes that a node has of a checkpoint. It is zero before the first.
type Load struct {
	Own, Others int64
	Drains      int64 // those of them that it drains
	Largest     int64 // of those bundles, before compression; a node leaves the room to restore it
}

// forEveryCall is the --memory with which n skips no call. That is more than an even share's if its
// state compresses worse than the job's, or if it takes more copies than it sends.
func (n Node) forEveryCall(share sizing.Job) int64 {
	held := n.Own + n.Others
	return max(share.Least(sizing.EveryCall), share.Aside()+max(n.State, n.Largest, held)+int64(share.Keep)*held+n.Drains)
}

// Job is what all nodes share.
type Job struct {
	Keep, Copies int
	DrainRate    int64         // the cap, if there is one
	LastDrain    time.Duration // 0 before the first
}

// Route is how a job saves. Its zero value saves every call in two domains.
type Route struct {
	ratio float64
	mode  sizing.Mode
	note  string
	drain string // its size and time, for people; empty if no node is diskless
}

// Mode is that of the node with the least room for its state.
func (r *Route) Mode() sizing.Mode { return r.mode }

// Note tells the user why not every call is saved in two domains, and what that costs. It is empty if all are.
func (r *Route) Note() string { return r.note }

// CrampedNote stands in for Note once the partners have turned out to lack room. It is empty if no node is diskless.
func (r *Route) CrampedNote() string {
	if r.drain == "" {
		return ""
	}
	return r.cost(sizing.ThroughStore) + "; the other domains have no memory for all of the copies, so give the job's domains more equal numbers of nodes, or more memory"
}

// Measure takes in that so many bytes of a checkpoint were packed into so many.
func (r *Route) Measure(raw, packed int64) {
	if packed > 0 {
		r.ratio = float64(raw) / float64(packed)
	}
}

// Ratio returns by how much the state compresses, or 0 if that has not been measured.
func (r *Route) Ratio() float64 { return r.ratio }

// Judge chooses the mode, and reports whether it has changed.
func (r *Route) Judge(job Job, nodes []Node) (changed bool) {
	share := func(n Node) sizing.Job {
		return sizing.Job{State: n.State, Keep: job.Keep, Copies: job.Copies, Diskless: true, Ratio: cmp.Or(r.ratio, usualRatio)}
	}
	mode, tightest, total := sizing.EveryCall, Node{}, int64(0)
	for _, n := range nodes {
		total += n.State
		modeWith := func(room int64) sizing.Mode {
			if room >= n.forEveryCall(share(n)) {
				return sizing.EveryCall
			}
			return max(sizing.BetweenDrains, share(n).Mode(room))
		}
		own := modeWith(n.Room)
		if own < r.mode {
			own = min(r.mode, modeWith(n.Room-n.Room/slackShare))
		}
		if own = min(own, sizing.ThroughStore); own > mode || own == mode && n.State > tightest.State {
			mode, tightest = own, n
		}
	}
	changed, r.mode, r.note, r.drain = mode != r.mode, mode, "", ""
	if len(nodes) > 0 {
		r.drain = describeDrain(job, float64(total)/max(1, cmp.Or(r.ratio, usualRatio)))
	}
	if mode != sizing.EveryCall {
		r.note = r.explain(share(tightest), tightest)
	}
	return changed
}

func describeDrain(job Job, packed float64) string {
	drain, took := fmt.Sprint("about ", units.Size(packed)), job.LastDrain
	if took == 0 && job.DrainRate > 0 {
		took = time.Duration(packed / float64(job.DrainRate) * float64(time.Second))
	}
	if took >= time.Second {
		drain += fmt.Sprint(" in ", took.Round(time.Second))
	}
	return drain
}

func (r *Route) cost(mode sizing.Mode) string {
	if mode == sizing.ThroughStore {
		return fmt.Sprintf("this job saves through the store: each save takes a whole drain (%s), calls meanwhile are skipped, and a failure can lose an interval and two drains' time of work", r.drain)
	}
	return fmt.Sprintf("checkpoint calls are skipped while a drain (%s) outlasts the interval, so a failure can lose a drain's time of work", r.drain)
}

func (r *Route) explain(share sizing.Job, n Node) string {
	how := fmt.Sprintf("as the state compresses %.2f times", max(1, r.ratio))
	if r.ratio == 0 {
		how = "if the state compresses to half"
	} else if n.forEveryCall(share) > share.Least(sizing.EveryCall)+n.Room/slackShare {
		how = fmt.Sprintf("as its state compresses to %v, and it holds %v for other nodes", units.Size(n.Own), units.Size(n.Others))
	}
	text := r.cost(r.mode) + fmt.Sprintf("; node %s has %v of memory for %v of state, and needs %v to save every call in two domains, %s",
		n.Name, units.Size(n.Room), units.Size(n.State), units.Size(n.forEveryCall(share)), how)
	if share.Keep > 1 {
		share.Keep = 1
		text += fmt.Sprintf("; with --keep 1 it needs %v", units.Size(n.forEveryCall(share)))
	}
	return text
}
