package supervisor

import (
	"time"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
)

// A relaunch takes the job's start-up again. Ending the launch is allowed half as long, and leastTeardown at least.
const leastTeardown = 2 * time.Second

// overtaken reports whether the job is to be launched again, for a newer checkpoint that has come back during its restore.
// If that would get it further sooner, it first has the leader make sure that the restore never succeeds.
// Each checkpoint is tried once, so nodes that keep coming and going cannot hold the job up.
func overtaken(s *supervisor, run *pb.RunStatus) bool {
	newer := run.GetNewer()
	if newer == nil || newer.Abandoned {
		return newer != nil
	}
	startUp := max(0, s.Now.Sub(s.since)-time.Duration(newer.AskedAgoMs)*time.Millisecond)
	cost := startUp + max(startUp/2, leastTeardown)
	sooner := time.Duration(newer.GainMs)*time.Millisecond > cost && !s.stop.due(s.Now.Add(cost), s.pulse.longest)
	if sooner && newer.Id > s.overtakenBy && !s.Errand {
		s.out.Commands = append(s.out.Commands, &pb.Command{Verb: pb.Command_ABANDON, AfterRun: run.Id})
	}
	return false
}

// takeNewer ends the launch. That is nobody's failure.
func takeNewer(s *supervisor, newer *pb.Newer) {
	s.say("resume", "checkpoint %d (step %d) has come back, and is %s ahead, so the job is launched again", newer.Id, newer.Step, health.Span(newer.GainMs))
	s.out.Kill, s.strays, s.overtakenBy = true, true, newer.Id
	s.noteEnd()
	s.enter(placing)
}
