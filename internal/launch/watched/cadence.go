package watched

// cadence is how often a set has all that the patterns call for. A program may write one of its parts
// far less often than the others, so incomplete sets alone do not show that it has stopped.
type cadence struct {
	lastComplete int // the number of the newest such set
	period       int // the most sets from one to the next; 0 until two are known
}

const (
	// maxLead is how many sets may begin with none saved, beyond two periods.
	maxLead = 16
	// longestPeriod stands in for one that is not yet known. It is the hours of a month.
	longestPeriod = 31 * 24
)

func (s *sets) measurePeriod() {
	for _, c := range s.open {
		if c.number <= s.lastComplete || s.missing(c) != "" {
			continue
		} else if s.lastComplete > 0 || s.saved >= 0 {
			s.period = max(s.period, c.number-s.lastComplete)
		}
		s.lastComplete = c.number
	}
}

// overdue reports whether the incomplete sets are more than a slow rank or a rare part would explain.
func (s *sets) overdue() bool {
	if s.period > 0 {
		return s.begun > maxLead+2*s.period
	}
	return s.lastComplete == 0 && s.saved < 0 || s.begun > maxLead+longestPeriod
}

// lost returns the open sets that speak for ending the job, and names those that stay incomplete.
func (s *sets) lost(say func(string)) (lost []*set) {
	for i, c := range s.open {
		if why := s.missing(c); !c.proven && i+2 < len(s.open) && why != "" && why != c.against.why {
			c.against = objection{why: why}
			say(notSaved(c))
		}
		if c.against.lasting || !c.proven && c.against.why != "" && s.overdue() {
			lost = append(lost, c)
		}
	}
	return lost
}
