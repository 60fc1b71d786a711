package commands

import (
	"time"

	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Agents that no `kedge run` can dismiss are told in their orders when they may end. To ask would cost the leader a whole status for each.

const (
	// inFlight is how long after its death a question of `kedge run` may still arrive.
	inFlight = time.Second
	// wakeWait lets the ropes beat again, once the whole job has been suspended.
	wakeWait = 2 * time.Second
	// reviewEvery spaces the looks at a job with no ranks, each of which costs a status.
	reviewEvery = time.Second
)

// windUp is what the answer to leaving agents rests on.
type windUp struct {
	ropesLost time.Time // since when all have been
	suspected time.Time // since when `kedge run` has seemed lost
	reviewed  time.Time
	work      pb.WindUp_Work // as then
	step      *int64         // likewise: that of the newest durable checkpoint
}

// stepWindUp looks afresh after any answer, since the other agents are dismissed straight after that of the last drain.
func (d *Desk) stepWindUp(answered bool) {
	departures := &d.fleet.Departures
	if !departures.Any() {
		d.windUp, departures.Answer = windUp{}, nil
		return
	}
	departures.Answer = &pb.WindUp{Launcher: d.judgeLauncher(), Work: d.judgeWork(answered), Leader: d.term.Config().Hello.Name}
	// The donors' `kedge run` is about to ask for the job back, which on a slow store is much quicker than for them to claim it.
	if a := departures.Answer; a.Launcher == pb.WindUp_LOST && a.Work == pb.WindUp_IDLE && departures.DonorHolds() {
		a.Work = pb.WindUp_DRAIN
	}
	departures.Answer.DurableStep = d.windUp.step
	departures.Answer.Stuck, departures.Answer.Forgone = departures.Own().GetStuck(), departures.Own().GetForgone()
}

// judgeLauncher takes two witnesses. Ropes may have been reset by a firewall, and a `kedge run` that lives asks nothing while it waits for a hung store.
func (d *Desk) judgeLauncher() pb.WindUp_Launcher {
	w, now := &d.windUp, d.term.Now()
	if !d.fleet.Departures.AllRopesLost() {
		w.ropesLost, w.suspected = time.Time{}, time.Time{}
		return pb.WindUp_PRESENT
	}
	w.ropesLost = term.Earliest(w.ropesLost, now)
	suspected, quiet := term.Earliest(w.suspected, now), d.unsupervised()
	w.suspected = time.Time{}
	switch {
	case quiet < supervisedFor && d.supervised.Sub(w.ropesLost) > inFlight:
		return pb.WindUp_PRESENT
	case !d.fleet.Gathered(): // a rope may hold on a node that has yet to join
		return pb.WindUp_IN_DOUBT
	case d.supervised.IsZero() && d.fleet.Departures.Abandoned():
		return pb.WindUp_LOST
	case quiet < supervisedFor:
		return pb.WindUp_IN_DOUBT
	case quiet > timing.LauncherLost:
		if w.suspected = suspected; d.term.Since(suspected) >= wakeWait {
			return pb.WindUp_LOST
		}
	}
	return pb.WindUp_SILENT
}

// haltsLeftOvers reports whether a user halts a job that has lost `kedge run` and most of its nodes. That is the word to
// drain without those. Nothing else is, since they may be running the job behind a cut.
func (d *Desk) haltsLeftOvers(command *pb.Command) bool {
	unattended := d.fleet.Departures.Answer.GetLauncher() >= pb.WindUp_SILENT
	return command.Verb == pb.Command_HALT && !command.Supervising && unattended && d.fleet.Blocker() != ""
}

// unsupervised is how long this leader has had no question from a `kedge run`.
func (d *Desk) unsupervised() time.Duration {
	return min(d.term.Since(d.supervised), d.term.Since(d.term.Started()))
}

func (d *Desk) judgeWork(afresh bool) pb.WindUp_Work {
	w := &d.windUp
	if d.runs.ConnectedRanks() > 0 {
		if w.reviewed = (time.Time{}); d.awaitsLastSave() {
			return pb.WindUp_LAST_SAVE
		}
		return pb.WindUp_RANKS
	}
	if afresh || d.term.Since(w.reviewed) >= reviewEvery {
		status := d.reporter.Status(true)
		w.reviewed, w.work, w.step = d.term.Now(), workIn(status), nil
		for _, c := range status.Checkpoints {
			if c.Candidate && c.State == pb.StateDurable {
				w.step = &c.Step
			}
		}
	}
	return w.work
}

// awaitsLastSave reports whether the ranks may be following the advice of a `kedge halt`.
func (d *Desk) awaitsLastSave() bool {
	if d.heardHaltUnixMs == 0 || d.runs.Failed() {
		return false
	}
	advised := d.term.Since(time.UnixMilli(d.heardHaltUnixMs)) < timing.LauncherLost
	return advised || len(d.attempts.Open()) > 0 && d.runs.SavesSinceStop() == 0
}

func workIn(s *pb.Status) pb.WindUp_Work {
	switch {
	case s.RanksWaiting > 0:
		return pb.WindUp_RANKS
	case s.Waiting != "" || s.Gathering:
		return pb.WindUp_UNKNOWN
	case s.Run.GetOpenAttempts() > 0 || s.Undrained():
		return pb.WindUp_DRAIN
	}
	return pb.WindUp_IDLE
}
