package supervisor

import (
	"time"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
)

// A relaunch takes the job's start-up again. Ending the launch is allowed half as long, and leastTeardown at least.
const leastTeardown = 2 * time.Second

// overtaken reports whether a relaunch would take a newer checkpoint that has come back, and get further sooner.
// Each is tried once, so nodes that keep coming and going cannot hold the job up.
func overtaken(s *supervisor, run *pb.RunStatus) bool {
	newer := run.GetNewer()
	if newer == nil || newer.Id <= s.overtakenBy || s.pulse.left || s.Errand {
		return false
	}
	startUp := max(0, s.Now.Sub(s.since)-time.Duration(newer.AskedAgoMs)*time.Millisecond)
	cost := startUp + max(startUp/2, leastTeardown)
	return time.Duration(newer.GainMs)*time.Millisecond > cost && !s.stop.due(s.Now.Add(cost), s.pulse.longest)
}

// takeNewer ends the launch. That is nobody's failure.
func takeNewer(s *supervisor, newer *pb.Newer) {
	s.say("resume", "checkpoint %d (step %d) has come back, and is %s ahead, so the job is launched again", newer.Id, newer.Step, health.Span(newer.GainMs))
	s.out.Kill, s.strays, s.overtakenBy = true, true, newer.Id
	s.noteEnd()
	s.enter(placing)
}
