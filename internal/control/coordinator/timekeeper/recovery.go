package timekeeper

import (
	"slices"

	"halyard.example/kedge/internal/format/timesheet"
)

// followRecovery opens the stage that fits how the job stands. A new leader keeps the last one's until the launcher has spoken.
func (k *Clock) followRecovery() {
	s, launch := k.sheet, k.launcher.GetLaunch()
	ago := k.launcher.GetLaunchAgeMs() + k.term.Since(k.launcherHeard).Milliseconds()
	if s.FailedRun == "" {
		if s.Open == timesheet.Work && launch != "" && launch != s.WorkedLaunch {
			s.WorkedLaunch, s.LaunchMs, k.news = launch, max(0, ago-s.OpenMs-k.restoreMs()), true
		}
		return
	}
	asked := k.restores.Joined() && s.Run != s.FailedRun && !k.runs.Failed() && !k.givenUp()
	switch {
	case asked && k.restores.Choosing():
		s.Reach(timesheet.Choosing, 0)
	case asked:
		s.Reach(timesheet.Reading, 0)
	case k.launcher == nil && s.WorkedLaunch == "":
		s.Reach(timesheet.Starting, s.RecoveryMs)
	case k.launcher == nil:
	case launch == "":
		s.Reach(timesheet.Replacing, ago)
	case launch == s.WorkedLaunch || launch == k.launcher.FailedRun:
		s.Reach(timesheet.Noticing, 0)
	default:
		s.Reach(timesheet.Starting, ago)
	}
}

// restoreMs returns how long the current run's restore took, or 0 if it has had none.
func (k *Clock) restoreMs() int64 {
	for _, e := range slices.Backward(k.cat.Events) {
		if e.Kind == "restore" {
			return e.TookMs
		} else if e.Kind == "run" {
			break
		}
	}
	return 0
}
