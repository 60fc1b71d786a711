package supervisor

import (
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// readAhead has nodes that are new to their slots fetch their ranks' state while the model starts.
type readAhead struct {
	newcomers map[string]bool // since the job last resumed
	told      telling
}

// telling is a launch of which one leader knows. The next leader does not.
type telling struct {
	launch int
	leader string
	epoch  uint64
}

func (a *readAhead) welcome(nodes ...string) {
	if a.newcomers == nil {
		a.newcomers = map[string]bool{}
	}
	for _, name := range nodes {
		a.newcomers[name] = true
	}
}

func (s *supervisor) readAhead() {
	a := &s.ahead
	if s.Status == nil || len(a.newcomers) == 0 {
		return
	}
	if s.narrator.resumed != 0 || facts.Newest(s.before) == nil {
		a.newcomers = nil
		return
	}
	now := telling{s.launches, s.Status.Leader, s.Status.Epoch}
	if now == a.told {
		return
	}
	command := &pb.Command{Verb: pb.Command_STAGE, Size: uint32(s.layout.Ranks), AfterRun: s.before.GetRun().GetId()}
	if s.Watched {
		command.Size = uint32(len(s.layout.slots))
	} else if s.layout.Ordered {
		command.Slots = uint32(len(s.layout.slots))
	}
	for slot, name := range s.layout.slots {
		if a.newcomers[name] {
			command.Stages = append(command.Stages, &pb.Stage{Node: name, Ranks: s.layout.ranksOf(slot), Slot: uint32(slot)})
		}
	}
	a.told, s.out.Commands = now, append(s.out.Commands, command)
}
