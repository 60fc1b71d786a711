package runs

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// Sighting is a run as the live nodes report it.
type Sighting struct {
	id, job string
	size    uint32
	number  uint64    // the highest that a node remembers
	active  time.Time // its first probe or checkpoint
	opened  time.Time // its first kedge_open
	alive   bool      // it has a connected rank
}

// Active returns the time of the run's first probe or checkpoint.
func (s *Sighting) Active() time.Time { return s.active }

// after guesses whether s was launched after other. Ages are only as good as the
// reports were prompt, so that a run has living ranks counts for more.
func (s *Sighting) after(other *Sighting) bool {
	if s.alive != other.alive {
		return s.alive
	}
	return s.opened.After(other.opened)
}

// WaitingSince returns when a run first asked to begin.
func (ru *Runs) WaitingSince(s *Sighting) time.Time { return ru.waiting[s.id] }

// Successor returns the one of them that may begin, or nil. It ends those that never may.
func (ru *Runs) Successor(newcomers []*Sighting) (newest *Sighting) {
	if ru.cat.Cession != nil {
		return nil
	}
	for _, s := range newcomers {
		if ru.judge(s) && (newest == nil || s.after(newest)) {
			newest = s
		}
	}
	ru.newcomers = slices.ContainsFunc(newcomers, func(s *Sighting) bool { return ru.Refusal(s.id, s.job, s.size) == nil })
	if newest != nil && ru.reopening(newest) {
		return nil
	}
	return newest
}

// Refusal returns why a run that is not the current one never will be, if that is known.
func (ru *Runs) Refusal(id, job string, size uint32) error {
	switch {
	case id == ru.clashed:
		return ru.clash
	case ru.cat.Ended(id):
		return errcode.New(errcode.Replaced, "run %q was replaced by a newer run, or ended by a command or a restart of the cluster; exit, and launch the job with a new run ID", id)
	case size == 0 || size > ranks.Max:
		return errcode.New(errcode.Invalid, "a job has 1 to %d ranks, not %d", ranks.Max, size)
	}
	return arrays.Fits(ru.SavedJob(), job, size)
}

// judge reports whether a run may begin now, and ends one that never may.
func (ru *Runs) judge(s *Sighting) bool {
	// A run that has outlived its epoch needs no record that absent nodes may keep, so it saves on without them,
	// provided that some earlier checkpoint gives it the job's clock, and counts of NaNs to compare with.
	if ru.Refusal(s.id, s.job, s.size) != nil || !ru.cat.Recalled && (!s.alive || s.number == 0 || ru.fleet.Behind() || !ru.fleet.Gathered() || len(ru.NewestSaved().GetBundles()) == 0) {
		return false
	}
	if _, known := ru.waiting[s.id]; !known {
		ru.waiting[s.id] = ru.term.Now()
	}
	if s.number == 0 {
		// A run that was cut off before its first answer must not fence the one that took its place.
		vacant := s.alive && (ru.Failed() || ru.ConnectedRanks() == 0)
		if (vacant || !s.opened.Before(ru.opened)) && !rankenv.LaunchedBefore(s.id, ru.cat.Run.GetId()) {
			return true
		}
	} else if ru.cat.IDs().InheritedRun(s.number) && ru.cat.Run == nil && ru.cat.Next.Run <= s.number && !ru.fencedAbove(s.number) {
		// The run outlived its epoch. Any run that replaced it there is known to the
		// store or to most nodes, so it goes on once half of them vouch for it.
		if 2*ru.fleet.CountOf(ru.cat.Electorate, func(n *fleet.Node) bool { return n.Live() && n.Up().Fence == s.number }) >= len(ru.cat.Electorate) {
			return true
		}
		if ru.term.Since(ru.waiting[s.id]) < ru.term.RestoreWait() && ru.fleet.AwaitsNodes() {
			return false
		}
	}
	if ru.cat.Recalled {
		ru.endRun(s.id)
	}
	return false
}

func (ru *Runs) fencedAbove(number uint64) bool {
	for _, n := range ru.fleet.Live() {
		if n.Up().Fence > number && ru.cat.IDs().InheritedRun(n.Up().Fence) {
			return true
		}
	}
	return false
}

// lineageOf returns the latest that the nodes were told of a run of an earlier epoch, or nil for a new run.
func (ru *Runs) lineageOf(number uint64) (latest *pb.Lineage) {
	stop := false
	for _, n := range ru.fleet.Live() {
		l := n.Lineage()
		if l == nil || n.Up().Fence != number {
			continue
		}
		a, b := l.Restored, latest.GetRestored()
		if order := cmp.Or(cmp.Compare(a.GetRound(), b.GetRound()), cmp.Compare(a.GetId(), b.GetId())); latest == nil || order > 0 || order == 0 && (l.SavedSince || l.Continues && !latest.SavedSince) {
			latest = l
		}
		stop = stop || l.Stop
	}
	if stop {
		latest = proto.CloneOf(latest)
		latest.Stop = true
	}
	return latest
}

// reopening reports whether s is the current run's own program, some of whose ranks have yet to close and open again.
// Ending the run would only refuse them their last calls, since s can do nothing without them.
func (ru *Runs) reopening(s *Sighting) bool {
	run := ru.cat.Running()
	return run != nil && s.size == run.Size && s.id == reopened(run.Id) && !ru.Failed() && ru.ConnectedRanks() > 0
}

// reopened returns the ID that client/c/base/reopen.c gives a process which has closed a run.
func reopened(id string) string {
	if i := strings.LastIndexByte(id, '+'); i >= 0 {
		if count, err := strconv.ParseUint(id[i+1:], 10, 32); err == nil {
			return fmt.Sprintf("%s+%d", id[:i], count+1)
		}
	}
	return id + "+1"
}

// Begin fences the current run, and makes s the current one.
func (ru *Runs) Begin(s *Sighting) {
	event := &pb.Event{Kind: "run", Detail: fmt.Sprintf("run %s began with %d ranks", s.id, s.size)}
	if ru.Failed() {
		event.Cause = "failure"
	}
	run := &pb.Run{Id: s.id, Job: s.job, Size: s.size, StartedUnixMs: ru.term.Now().UnixMilli()}
	ru.term.Log(&pb.Entry{Op: &pb.Entry_Begin_{Begin: &pb.Entry_Begin{Run: run, Resumes: ru.lineageOf(s.number)}}})
	ru.confirmer.NeedConfirmation()
	ru.term.Event(event)
	ru.active, ru.opened = s.active, s.opened
	for _, n := range ru.fleet.All() {
		n.Forgive()
	}
	ru.sightRuns()
	ru.noteStanding()
}
