package timekeeper

import "halyard.example/kedge/internal/format/timesheet"

// followRecovery opens the stage that fits how the job stands. A new leader keeps the last one's until the launcher has spoken.
func (k *Clock) followRecovery() {
	s, launch := k.sheet, k.launcher.GetLaunch()
	if s.FailedRun == "" {
		if s.Open == timesheet.Work && launch != "" {
			s.WorkedLaunch = launch
		}
		return
	}
	ago := k.launcher.GetLaunchAgeMs() + k.term.Since(k.launcherHeard).Milliseconds()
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
