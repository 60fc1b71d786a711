package commands

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// verify first looks for what was lost, and then reads every copy of the rest.
func (d *Desk) verify(r *request) (poll, error) {
	id, asked := r.command.Id, d.term.Now()
	if _, err := d.cat.Named(r.command, d.reach()); id != 0 && err != nil {
		return nil, err
	}
	var read time.Time
	var all *series
	return func() *pb.Answer {
		if all == nil {
			checkpoints := slices.DeleteFunc(slices.Clone(d.cat.Checkpoints), func(k *pb.Checkpoint) bool {
				return !d.confirmer.Visible(k) || id != 0 && k.Record.Id != id
			})
			if d.inspector.Searching(checkpoints, asked) {
				return nil
			} else if d.cat.Find(id).Lost() {
				return failure(errcode.New(errcode.Lost, "checkpoint %d is lost; `kedge list` shows the others", id))
			}
			all = d.newSeries(r, slices.DeleteFunc(checkpoints, (*pb.Checkpoint).Lost))
		}
		if !all.step() || slices.ContainsFunc(d.cat.Checkpoints, d.cat.AwaitsMendingEntry) {
			return nil
		}
		// What it has found is told even if nothing can record it.
		if read = term.Earliest(read, d.term.Now()); !d.confirmer.FlawsRecorded() && d.term.Since(read) < timing.StoreRead {
			return nil
		}
		listed := slices.DeleteFunc(d.reporter.List(), func(info *pb.CheckpointInfo) bool { return id != 0 && info.Id != id })
		return &pb.Answer{Findings: slices.Concat(all.findings, r.verification.Findings()), Checkpoints: listed}
	}, nil
}

// series verifies the checkpoints whose records are at hand, and then the summarized ones, each by itself.
type series struct {
	desk     *Desk
	request  *request
	waiting  []*pb.Record  // summaries
	asked    time.Time     // since when no manifest has come, if one is awaited
	findings []*pb.Finding // of the verifications before the request's
}

func (d *Desk) newSeries(r *request, checkpoints []*pb.Checkpoint) *series {
	s := &series{desk: d, request: r}
	for _, k := range checkpoints {
		if k.Summarized() {
			s.waiting, r.bytes = append(s.waiting, k.Record), r.bytes+k.Record.Summary.Bytes
		} else {
			r.records = append(r.records, k.Record.Id)
		}
	}
	r.verification = d.inspector.NewVerification(slices.DeleteFunc(checkpoints, (*pb.Checkpoint).Summarized))
	return s
}

// step reports whether all are over.
func (s *series) step() bool {
	d, r := s.desk, s.request
	for r.verification == nil || d.inspector.Step(r.verification) {
		if len(s.waiting) == 0 {
			return true
		} else if v := r.verification; v != nil {
			d.inspector.Close(v)
			s.findings, r.verification = append(s.findings, v.Findings()...), nil
			r.bytes, r.bytesDone = r.bytes+v.Bytes(), r.bytesDone+v.BytesDone()
		}
		next := s.waiting[0]
		k := d.cat.Find(next.Id)
		var checkpoints []*pb.Checkpoint
		switch s.asked = term.Earliest(s.asked, d.term.Now()); {
		case k == nil || k.Lost():
		case !d.awaitsRecord(r, k):
			checkpoints, s.asked = append(checkpoints, k), time.Time{}
		case d.term.Since(s.asked) <= timing.StoreWork:
			return false
		default:
			s.findings = append(s.findings, &pb.Finding{Id: next.Id, Detail: "its manifest could not be read", Unread: true})
		}
		s.waiting, r.bytes = s.waiting[1:], r.bytes-next.Summary.Bytes
		r.verification = d.inspector.NewVerification(checkpoints)
	}
	return false
}
