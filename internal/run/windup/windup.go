// Package windup runs in an agent, and decides when that ends: at the word of `kedge run`, or once the job can spare it.
package windup

import (
	"context"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/notify"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// Outside Slurm, nothing ends a job whose `kedge run` is lost, so its agents do. Each ends its own node's ranks, the leader's
// has the job drained, and all then leave. That takes two witnesses: the agent's own rope, and the leader, whom a live `kedge run` asks for the status.

// TetheredAgent is an agent that `kedge run` has started.
type TetheredAgent struct {
	Store, Allocation, Name string
	Launches                string // how the names of that one's launches begin
	Notify                  string // the command that is to hear that `kedge run` is lost
	Diskless                bool
}

// windUp reports whether the agent is to end. It returns false as soon as the rope is no longer lost.
//
// An agent whose rope is cut can never be dismissed, so it ends whenever the job can spare it. A `kedge run` that lives starts another.
func (a TetheredAgent) windUp(ctx context.Context, cut bool, lost func() bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var seen sightings
	noticed := time.Now()
	var headway facts.Headway
	var draining chan struct{} // closed once the leader has answered
	for began, heard := time.Now(), time.Now(); ctx.Err() == nil; {
		asked, status := time.Now(), askInTurn(ctx, a.Store)
		if !lost() {
			return false
		}
		seen.take(status, time.Now())
		abandoned := seen.abandoned
		if abandoned && !takesLastCheckpoint(status) {
			process.EndLaunches(a.Launches)
		}
		if cannotTell := status == nil && a.Diskless && !reach.StoreAnswers(ctx, a.Store); status != nil || cannotTell {
			heard = time.Now()
		}
		headway.Update(time.Now(), status)
		over := abandoned || cut && !hasRanks(status)
		if over && status.GetLeader() == a.Name && !isOpen(draining) {
			draining = a.drain(ctx, status)
		}
		if !cut && !abandoned {
			began = time.Now()
			continue
		}
		stuck := !a.Diskless && !hasRanks(status) && headway.Still(time.Now(), began) > waits.StillLimit // the disks keep the copies
		leaderless := time.Since(heard) > waits.StillLimit || status == nil && !a.Diskless               // as when the others have left
		// Nobody is told of a loss until `kedge run` has missed a question.
		inDoubt := a.Notify != "" && status.GetSupervised() && status.UnsupervisedMs >= asked.Sub(noticed).Milliseconds()
		lingers := !cut && !seen.knownToAll(time.Now())
		spared := !stuck && !leaderless && !inDoubt && (seen.othersLeft(status) || !lingers && a.canBeSpared(ctx, status))
		if stuck || leaderless || spared {
			if status != nil && !status.Supervised { // ranks that have yet to open Kedge are not counted
				process.EndLaunches(a.Launches)
				a.tell(status)
			}
			return true
		}
	}
	return true
}

// sightings is what an agent has learnt from one leader after another. Each counts the silence of `kedge run` from its own
// start, and a few agents that are left over can tell nothing, so neither undoes what an earlier leader has shown.
type sightings struct {
	suspected bool      // one status alone may be from just after a pause of the whole job
	abandoned bool      // so this takes a second
	idle      bool      // by the last status that could tell
	needed    time.Time // when the job was last supervised or busy
}

func (s *sightings) take(status *pb.Status, now time.Time) {
	if status == nil {
		return
	}
	s.abandoned = s.suspected && !status.Supervised
	s.suspected = s.abandoned || IsAbandoned(status)
	if facts.Tells(status) {
		s.idle = isIdle(status)
	}
	if !s.abandoned || !s.idle {
		s.needed = now
	}
}

// knownToAll reports whether the other agents have had time to see that they may go. They need the cluster for that.
func (s *sightings) knownToAll(now time.Time) bool { return now.Sub(s.needed) > waits.CalmEvery }

func (s *sightings) othersLeft(status *pb.Status) bool {
	return s.abandoned && s.idle && !facts.Tells(status)
}

// tell is the last word of the leader's agent.
func (a TetheredAgent) tell(status *pb.Status) {
	if status.Leader != a.Name {
		return
	}
	e := notify.Event{Kind: notify.GaveUp, Text: "`kedge run` has been lost, so its agents have ended the job. The same command resumes it"}
	if durable := facts.NewestDurable(status); durable != nil {
		e.Step = &durable.Step
	}
	hook := notify.New(a.Notify, a.Store, func(string) {}) // the log went to `kedge run`
	hook.Send(e)
	hook.Close()
}

// canBeSpared asks again, since a run may have begun in the pause after the status.
func (a TetheredAgent) canBeSpared(ctx context.Context, status *pb.Status) bool {
	done := func(status *pb.Status) bool { return isIdle(status) || waitsInVain(status, a.Allocation) }
	if !done(status) {
		return false
	}
	status = reach.StatusWithin(ctx, a.Store, waits.AskTimeout)
	return !facts.Tells(status) || done(status)
}

// drain does not wait. A cluster that has lost most of its nodes goes on without them only at the user's word, since
// they may be running the job behind a cut.
func (a TetheredAgent) drain(ctx context.Context, status *pb.Status) chan struct{} {
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		if status.TooFewNodes && !status.Gathering && status.HaltUnixMs != 0 {
			_ = reach.RecoverWithSurvivors(ctx, a.Store) // the next status shows whether it has worked
		}
		_ = reach.Ask(ctx, a.Store, &pb.Command{Verb: pb.Command_DRAIN, Wait: true, Last: !status.Supervised}) // likewise
	}()
	return answered
}

func isOpen(c chan struct{}) bool {
	select {
	case <-c:
		return false
	default:
		return c != nil
	}
}

func IsAbandoned(status *pb.Status) bool {
	return status.GetUnsupervisedMs() > waits.LauncherLost.Milliseconds()
}

// takesLastCheckpoint reports whether the ranks may be following the advice of a `kedge halt`.
func takesLastCheckpoint(status *pb.Status) bool {
	advised := status.GetHeardHaltUnixMs() != 0 && status.NowUnixMs-status.HeardHaltUnixMs < waits.LauncherLost.Milliseconds()
	saving := status.GetHeardHaltUnixMs() != 0 && status.Run.GetOpenAttempts() > 0 && status.Run.SavesSinceStop == 0
	return (advised || saving) && hasRanks(status) && !status.Run.GetFailed()
}
