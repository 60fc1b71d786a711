package watched

import (
	"context"
	"fmt"
)

// values judges a Session's sets of classic NetCDF by their variables, since such a file has no mark of being closed.
type values struct{ s *Session }

// unfilled says how a set has the values of fewer NetCDF variables than another.
func unfilled(p Patterns, own, like shape) string {
	if has, had := own.variables().Filled, like.variables().Filled; has < had && !p.hasCommand() {
		return fmt.Sprintf("it has the values of %d variables, and an earlier set of %d", has, had)
	}
	return ""
}

// judgeVariables refuses a set that is smaller than another because its writer has not defined all of its variables, or has not come to their record.
func (v values) judgeVariables(own, like shape) objection {
	s := v.s
	if has, had := own.variables().Defined, like.variables().Defined; has < had && own.bytes() < like.bytes() && !s.hasCommand() {
		return objection{why: fmt.Sprintf("it has room for %d variables, and an earlier set for %d; if whole sets differ so, give a command as --check", has, had), kind: short}
	}
	return objection{}
}

// judgeByNext takes a set that is otherwise whole. A variable that its writer never came to looks like one that
// is masked everywhere, or has no record, as when ice has melted. But that lasts, so the next set has no more values.
// Ice also comes back a little at a time, so once a set has been refused, another is only if the next has regained all.
func (v values) judgeByNext(ctx context.Context, key string, own shape) (against objection, isKnown bool, err error) {
	s := v.s
	like := s.whole
	if like == nil {
		like = s.ledger.largestBefore(key)
	}
	why := unfilled(s.Patterns, own, like)
	if why == "" || s.naming == byRename {
		return against, true, nil
	}
	for _, later := range where(s.ledger.sets(), func(other string) bool { return other > key && s.ledger.entries[other].isFinished }) {
		files, unread, err := s.inspect(ctx, later)
		if err != nil {
			return against, false, err
		} else if next := s.shapeOf(later, files); unread.why == "" && next.files() > 0 {
			regained := own.variables().Filled + 1
			if s.ledger.hasTorn() {
				regained = like.variables().Filled
			}
			if next.variables().Filled >= regained {
				against = objection{why: why + ", and the next has more again, so its writer may have failed", kind: short}
			}
			return against, true, nil
		}
	}
	return against, s.ended, nil
}

// judgeValues has no next set to go by. So a version with fewer values than the last counts only if the one before it had fewer too.
func (v values) judgeValues(c set, own shape) objection {
	s := v.s
	why := unfilled(s.Patterns, own, s.whole)
	if against := v.judgeVariables(own, s.whole); against.why != "" || why == "" || c.proof == exited {
		return against
	}
	s.ledger.entries[c.key].shape = own
	for key, e := range s.ledger.entries {
		if key != c.key && e.shape != nil {
			return objection{}
		}
	}
	return objection{why: why + ", so only another like it can show that it is whole", kind: harmless}
}
