package commands

import (
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// relaunch only leaves word for `kedge run`, which advises the ranks to stop once it knows why.
func (d *Desk) relaunch() (poll, error) {
	if d.term.Since(d.supervised) >= supervisedFor {
		return nil, errcode.New(errcode.Invalid, "no `kedge run` has the job, so nothing would launch it again; use `kedge halt`, and start it yourself")
	}
	event := &pb.Event{Kind: "relaunch", Detail: "`kedge run` is asked to stop the job and launch it again"}
	d.term.Event(event)
	d.heedRelaunch(event)
	return answer(&pb.Answer{}), nil
}

// heedRelaunch takes that from the log, so that the next leader knows of it too.
func (d *Desk) heedRelaunch(e *pb.Event) {
	if e.Kind == "relaunch" {
		d.relaunchUnixMs = e.UnixMs
	}
}
