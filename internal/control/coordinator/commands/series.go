package commands

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// series verifies the checkpoints whose records are at hand, and then the summarized ones, each by itself.
type series struct {
	desk     *Desk
	request  *request
	subjects map[uint64]*subject // by checkpoint
	waiting  []*pb.Record        // summaries
	asked    time.Time           // since when no manifest has come, if one is awaited
	findings []*pb.Finding       // of the verifications before the request's
}

// subject is a checkpoint that the series has set out to read.
type subject struct {
	info    *pb.CheckpointInfo // as of then
	inStore bool               // likewise
	missed  bool               // it was deleted first
}

// begin follows the last verification, if there was one.
func (s *series) begin(checkpoints []*pb.Checkpoint) {
	r := s.request
	s.closeVerification()
	for _, k := range checkpoints {
		s.subjects[k.Record.Id] = &subject{info: s.desk.reporter.Info(k), inStore: k.InStore()}
		if k.Summarized() {
			s.waiting, r.bytes = append(s.waiting, k.Record), r.bytes+k.Record.Summary.Bytes
		} else {
			r.records = append(r.records, k.Record.Id)
		}
	}
	r.verification = s.desk.inspector.NewVerification(slices.DeleteFunc(checkpoints, (*pb.Checkpoint).Summarized))
}

func (s *series) closeVerification() {
	r, v := s.request, s.request.verification
	if v == nil {
		return
	}
	s.desk.inspector.Close(v)
	s.findings, r.verification = append(s.findings, v.Findings()...), nil
	r.bytes, r.bytesDone = r.bytes+v.Bytes(), r.bytesDone+v.BytesDone()
}

// step reports whether all are over.
func (s *series) step() bool {
	d, r := s.desk, s.request
	for r.verification == nil || d.inspector.Step(r.verification) {
		for id, subject := range s.subjects {
			subject.missed = subject.missed || r.verification != nil && r.verification.Missed(id)
		}
		if len(s.waiting) == 0 {
			return true
		}
		s.closeVerification()
		next := s.waiting[0]
		k := d.cat.Find(next.Id)
		var checkpoints []*pb.Checkpoint
		switch s.asked = term.Earliest(s.asked, d.term.Now()); {
		case k == nil || k.Lost():
			s.subjects[next.Id].missed = true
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

// drainedSince returns the subjects that have got files in the store which were not there to be read.
func (s *series) drainedSince() []*pb.Checkpoint {
	return slices.DeleteFunc(slices.Clone(s.desk.cat.Checkpoints), func(k *pb.Checkpoint) bool {
		subject := s.subjects[k.Record.Id]
		return subject == nil || subject.inStore || !k.InStore() || k.Lost()
	})
}

func (s *series) anyRead() bool {
	for _, subject := range s.subjects {
		if !subject.missed {
			return true
		}
	}
	return false
}

// answer sorts the checkpoints that are listed now, and the subjects that have gone, by whether they were read whole. That one is lost needs no read.
func (s *series) answer(listed []*pb.CheckpointInfo) *pb.Answer {
	for id, subject := range s.subjects {
		if subject.info != nil && s.desk.cat.Find(id) == nil && !slices.ContainsFunc(listed, func(info *pb.CheckpointInfo) bool { return info.Id == id }) {
			listed = append(listed, subject.info)
		}
	}
	slices.SortFunc(listed, func(a, b *pb.CheckpointInfo) int { return cmp.Compare(a.Id, b.Id) })
	answer := &pb.Answer{Findings: slices.Concat(s.findings, s.request.verification.Findings())}
	for _, info := range listed {
		if subject := s.subjects[info.Id]; subject != nil && !subject.missed || info.State == pb.StateLost {
			answer.Checkpoints = append(answer.Checkpoints, info)
		} else {
			answer.Unchecked = append(answer.Unchecked, info)
		}
	}
	return answer
}
