package supervisor

import "halyard.example/kedge/internal/launch/facts"

// Slurm signals a job's steps and not its script, at a preemption and for the --signal of sbatch and scancel.
// So only the agents can tell that the program has had a signal. One that it does not end reports it.

// stepSignals is what the last launch's ranks have had. It outlasts the nodes that told of it.
type stepSignals struct{ any, fatal bool }

func (s *supervisor) hearSignals() {
	s.signalled.any = s.signalled.any || s.SigwatchSignalled
	before, now := facts.ByName(s.before), facts.ByName(s.Status)
	for _, name := range s.layout.slots {
		was, is := before[name], now[name]
		if was.GetHello().GetIncarnation() != is.GetHello().GetIncarnation() {
			continue // which makes it a lost node
		}
		s.signalled.any = s.signalled.any || is.GetSignals().GetAll() > was.GetSignals().GetAll()
		s.signalled.fatal = s.signalled.fatal || is.GetSignals().GetFatal() > was.GetSignals().GetFatal()
	}
}

// signalledReason says why a job that exited with 0 counts as stopped.
func signalledReason(scripted bool) string {
	const reason = "the job exited with status 0 after a signal to its steps, so it may not have finished"
	if scripted {
		return reason + "; if the signal was for a helper, start that with `kedge launch --helper`"
	}
	return reason
}
