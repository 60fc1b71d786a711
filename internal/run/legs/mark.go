package legs

import (
	"math"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// MarkOf returns how far a job has come with a checkpoint, or nil for none.
// A VeloC checkpoint's own step is that of one name. Each name counts apart, so marks are compared name by name.
func MarkOf(k *pb.CheckpointInfo) *pb.Mark {
	if k == nil {
		return nil
	}
	return &pb.Mark{Id: k.Id, Step: k.Step, Versions: k.Versions}
}

func endOf(leg *pb.Leg) *pb.Mark {
	if leg == nil {
		return nil
	}
	return &pb.Mark{Id: leg.Id, Step: leg.Step, Versions: leg.Versions}
}

// highest returns a mark's step, or the highest version of its names.
func highest(m *pb.Mark) int64 {
	step := m.GetStep()
	for _, v := range m.GetVersions().GetNames() {
		step = max(step, v.Number)
	}
	return step
}

// StepSince returns the step to which the job has come since base. A name that was not written meanwhile does not count.
func StepSince(m, base *pb.Mark) int64 {
	step, written := int64(math.MinInt64), false
	for _, v := range m.GetVersions().GetNames() {
		if !base.GetVersions().Has(v.Name, v.Number) {
			step, written = max(step, v.Number), true
		}
	}
	if !written {
		return highest(m)
	}
	return step
}

// IsBehind reports whether a job that has come from base to m has gone back.
func IsBehind(m, base *pb.Mark) bool {
	if m == nil || base == nil {
		return base != nil
	}
	shares := false
	for _, v := range m.Versions.GetNames() {
		then, listed := base.Versions.Of(v.Name)
		if listed && v.Number < then {
			return true
		}
		shares = shares || listed
	}
	return !shares && highest(m) < highest(base)
}

// IsAhead reports whether it has gone forward.
func IsAhead(m, base *pb.Mark) bool {
	switch {
	case m == nil || IsBehind(m, base):
		return false
	case base == nil || highest(m) > highest(base):
		return true
	}
	isNew := func(v *pb.Version) bool { return !base.Versions.Has(v.Name, v.Number) }
	return len(base.Versions.GetNames()) > 0 && slices.ContainsFunc(m.Versions.GetNames(), isNew)
}
