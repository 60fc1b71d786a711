package timesheet

import "halyard.example/kedge/internal/format/pb"

// Stage is a part of a recovery.
type Stage = pb.Timesheet_Stage

// The stages, in their usual order. A launch that fails in its turn goes through them again.
const (
	Noticing  = pb.Timesheet_NOTICING
	Replacing = pb.Timesheet_REPLACING
	Starting  = pb.Timesheet_STARTING
	Choosing  = pb.Timesheet_CHOOSING
	Reading   = pb.Timesheet_READING
)

// addToRecovery gives time to the open stage. What is taken back comes off that stage first, and then off the others.
func (s Sheet) addToRecovery(ms int64) {
	s.RecoveryMs += ms
	s.growStages()
	for i := range s.StageMs {
		stage := (int(s.Stage) + len(s.StageMs) - i) % len(s.StageMs)
		change := max(ms, -s.StageMs[stage])
		s.StageMs[stage], ms = s.StageMs[stage]+change, ms-change
	}
}

func (s Sheet) growStages() {
	for len(s.StageMs) <= int(Reading) {
		s.StageMs = append(s.StageMs, 0)
	}
}

// Reach opens a stage of the recovery as of some time ago, as far as the last stage has that time.
func (s Sheet) Reach(to Stage, agoMs int64) {
	s.growStages()
	if from := s.Stage; to != from && from >= 0 && int(from) < len(s.StageMs) {
		moved := min(max(0, agoMs), s.StageMs[from])
		s.StageMs[from], s.StageMs[to] = s.StageMs[from]-moved, s.StageMs[to]+moved
	}
	s.Stage = to
}

func (s Sheet) endRecovery() {
	if s.RecoveryMs > 0 {
		s.LastRecoveryMs, s.LastStageMs = s.RecoveryMs, s.StageMs
	}
	s.FailedRun, s.RecoveryMs, s.StageMs, s.Stage = "", 0, nil, Noticing
}

// RelaunchMs returns what it would cost to launch the job again: the last launch's time, and the work that no checkpoint holds.
func (s Sheet) RelaunchMs() int64 { return s.LaunchMs + max(0, s.Spent(Work)-s.HeadWorkMs) }
