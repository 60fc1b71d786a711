package health

import (
	"errors"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/notice"
)

// Unknown is the level of a job that has no leader, and is not known to need one.
const Unknown = "unknown"

// Silence is the error of a look that no leader answered, with what the store says of the job. Either part may be nil.
type Silence struct {
	Cause     error
	Notice    *pb.Notice
	Timesheet *pb.Timesheet
}

func (s *Silence) Error() string {
	if s.Notice == nil {
		return s.Cause.Error()
	}
	return s.told() + "\n" + s.Cause.Error()
}

func (s *Silence) Unwrap() error { return s.Cause }
func (s *Silence) told() string  { return Told(s.Notice, time.Now().UnixMilli()) }

// Outage stands in for a Summary while no leader answers.
type Outage struct {
	Level    string   `json:"level"`
	State    string   `json:"state"` // empty if unknown
	Problems []string `json:"problems"`
	Runtime  *Runtime `json:"runtime"` // as the last leader left it

	Timesheet *pb.Timesheet `json:"-"`
}

// OutageOf judges the error of a look.
func OutageOf(err error) Outage {
	silence, ok := errors.AsType[*Silence](err)
	if !ok {
		return Outage{Level: Unknown, Problems: []string{err.Error()}}
	}
	o := Outage{Level: Unknown, Problems: []string{err.Error()}, Runtime: RuntimeOf(silence.Timesheet), Timesheet: silence.Timesheet}
	if silence.Notice == nil {
		return o
	}
	o.Level, o.State, o.Problems = Critical, silence.Notice.State, []string{silence.told(), silence.Cause.Error()}
	if o.State == notice.Running {
		o.State = Broken
	} else if !halted(o.State) {
		o.Level, o.Problems = Unknown, o.Problems[:1]
	}
	return o
}
