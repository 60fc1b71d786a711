package health

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// Unknown is the level of a job that has no leader, and is not known to need one.
const Unknown = "unknown"

// Silence is the error of a look that no leader answered, with what the store says of the job. Any part may be nil.
type Silence struct {
	Cause     error
	Notice    *pb.Notice
	Timesheet *pb.Timesheet
	Store     ledger.View

	Kept     []*pb.CheckpointInfo // as `kedge list` shows them
	Missing  []uint64             // those among them that the store has had, and of which a file is gone
	Unlisted error                // why those two are not known

	StartBarred string // as in pb.Status
}

func (s *Silence) Error() string {
	lines := append(s.flaws(), s.Cause.Error())
	if s.Notice != nil {
		lines = slices.Concat([]string{s.told()}, evictions(s.Notice), lines)
	}
	return strings.Join(lines, "\n")
}

func (s *Silence) lost() []uint64 {
	ids := slices.Clone(s.Missing)
	for _, d := range s.Store.GetDurable() {
		if d.Lost || len(d.Bad) > 0 {
			ids = append(ids, d.Id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (s *Silence) flaws() []string {
	all := s.Store.Doubts()
	if lost := s.lost(); len(lost) > 0 {
		all = append(all, losses(lost))
	}
	if s.StartBarred != "" {
		all = append(all, fmt.Sprintf(startBarred, s.StartBarred))
	}
	return all
}

func (s *Silence) Unwrap() error { return s.Cause }
func (s *Silence) told() string  { return Told(s.Notice, time.Now().UnixMilli()) }

// Outage stands in for a Summary while no leader answers.
type Outage struct {
	Level    string   `json:"level"`
	State    string   `json:"state"` // empty if unknown
	Problems []string `json:"problems"`
	Runtime  *Runtime `json:"runtime"` // as the last leader left it

	Timesheet *pb.Timesheet        `json:"-"`
	Lost      int                  `json:"lost_checkpoints"` // as far as the store shows
	Kept      []*pb.CheckpointInfo `json:"-"`
	Unlisted  string               `json:"unlisted"` // why those are not known; empty if they are
}

// OutageOf judges the error of a look.
func OutageOf(err error) Outage {
	silence, ok := errors.AsType[*Silence](err)
	if !ok {
		return Outage{Level: Unknown, Problems: []string{err.Error()}, Unlisted: "the store has no word of the job"}
	}
	o := Outage{Level: Unknown, Problems: []string{silence.Cause.Error()}, Runtime: RuntimeOf(silence.Timesheet), Timesheet: silence.Timesheet, Lost: len(silence.lost())}
	if o.Kept = silence.Kept; silence.Unlisted != nil {
		o.Unlisted = silence.Unlisted.Error()
	}
	if silence.Notice != nil {
		o.Level, o.State, o.Problems = Critical, silence.Notice.State, []string{silence.told(), silence.Cause.Error()}
		if o.State == jobstate.Running || hasLapsed(silence.Notice, time.Now().UnixMilli()) {
			o.State = Broken
		} else if !StandsStill(o.State) {
			o.Level, o.Problems = Unknown, o.Problems[:1]
		}
	}
	flaws := silence.flaws()
	if o.Problems = append(o.Problems, flaws...); o.Level == Unknown && len(flaws) > 0 {
		o.Level = Warning
	}
	return o
}
