package commands

import (
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// supervisedFor is how long after its last question a `kedge run` counts as there.
const supervisedFor = 10 * time.Second

var errTooLate = errcode.New(errcode.Invalid, "it is too late to halt, since `kedge run` is already requeueing its Slurm job; "+
	"use `scancel` or `scontrol hold` on that")

func (d *Desk) hearLauncher(launcher *pb.Launcher) {
	d.supervised, d.failuresInARow = d.term.Now(), launcher.GetFailuresInARow()
	d.blames = launcher.GetBlames()
	d.handover.HearLauncher(launcher)
	if launcher.GetName() != d.requeuer {
		d.requeuer = ""
	}
}

// halt notes the time, so that a `kedge run` can tell a user's command from its own.
func (d *Desk) halt(supervising bool) (poll, error) {
	event := &pb.Event{Kind: "halt"}
	switch {
	case d.requeuer != "" && !supervising: // and it is not counted, or the requeued job would take itself for halted
		return nil, errTooLate
	case d.cat.Running() != nil && d.runs.ConnectedRanks() > 0:
		event.Detail = "run " + d.cat.Run.Id + " is advised to stop"
		d.term.Log(&pb.Entry{Op: &pb.Entry_Halt{Halt: true}})
	case d.term.Since(d.supervised) < supervisedFor: // as between the runs of its script
	case d.cat.HasDonors(): // the `kedge run` that has just got the job has yet to ask
	case d.term.Config().Hello.GetTethered() && !supervising: // its `kedge run` may have died in silence, and then only a halt ends the agents
	default:
		return nil, errcode.New(errcode.Invalid, "no run is going on; `kedge drain --wait` makes the newest checkpoint durable")
	}
	if !supervising {
		event.Cause = catalog.ByUser
	}
	d.term.Event(event)
	if d.heedHalt(event); supervising {
		return answer(&pb.Answer{}), nil
	}
	return d.onceStoredOr(&pb.Answer{}), nil // a job can be halted while its store is down
}

// heedHalt takes a user's halt from the log, so that the next leader knows of it too.
func (d *Desk) heedHalt(e *pb.Event) {
	if catalog.IsUsersHalt(e) {
		if d.haltUnixMs = e.UnixMs; e.Detail != "" {
			d.heardHaltUnixMs = e.UnixMs
		}
		d.handover.NoteHalt()
	}
}

// requeue gives a `kedge run` its last look for a halt. The log puts the two in order, so a halt is either in the answer or fails.
func (d *Desk) requeue(launcher string) poll {
	if d.requeuer != launcher {
		event := &pb.Event{Kind: "requeue", Cause: launcher, Detail: "`kedge run` requeues its Slurm job, unless that has been halted"}
		d.term.Event(event)
		d.heedRequeue(event)
	}
	return answer(&pb.Answer{Status: d.fullStatus(true)})
}

// heedRequeue takes that from the log, so that the next leader knows of it too.
func (d *Desk) heedRequeue(e *pb.Event) {
	switch e.Kind {
	case "requeue":
		d.requeuer = e.Cause
	case "run":
		d.requeuer = ""
	}
}
