package health

import (
	"errors"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/notice"
)

// Unknown is the level of a job that has no leader, and is not known to need one.
const Unknown = "unknown"

// Silence is the error of a look that no leader answered, with what `kedge run` last said.
type Silence struct {
	Cause  error
	Notice *pb.Notice
}

func (s *Silence) Error() string { return s.told() + "\n" + s.Cause.Error() }
func (s *Silence) Unwrap() error { return s.Cause }
func (s *Silence) told() string  { return Told(s.Notice, time.Now().UnixMilli()) }

// Outage stands in for a Summary while no leader answers.
type Outage struct {
	Level    string   `json:"level"`
	State    string   `json:"state"` // empty if unknown
	Problems []string `json:"problems"`
}

// OutageOf judges the error of a look.
func OutageOf(err error) Outage {
	silence, ok := errors.AsType[*Silence](err)
	if !ok {
		return Outage{Level: Unknown, Problems: []string{err.Error()}}
	}
	o := Outage{Level: Critical, State: silence.Notice.State, Problems: []string{silence.told(), silence.Cause.Error()}}
	if o.State == notice.Running {
		o.State = Broken
	} else if !halted(o.State) {
		o.Level, o.Problems = Unknown, o.Problems[:1]
	}
	return o
}
