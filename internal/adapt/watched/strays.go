package watched

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
)

// strays are files that match no pattern. The log names one of each shape, until the job has a set.
type strays struct {
	shapes map[string]bool
	unsaid []string
	due    <-chan time.Time
}

const straysInALine, maxStrays = 12, 256

func (s *strays) note(path string) {
	if shape := digits.ReplaceAllString(path, "0"); !s.shapes[shape] && len(s.shapes) < maxStrays {
		s.shapes[shape], s.unsaid = true, append(s.unsaid, fmt.Sprintf("%q", path))
		if s.due == nil {
			s.due = time.After(straysAfter)
		}
	}
}

func (s *Session) sayStrays() {
	names := s.strays.unsaid
	s.strays.unsaid, s.strays.due = nil, nil
	if len(names) == 0 || s.step >= 0 || len(s.ledger.entries) > 0 {
		return
	} else if more := len(names) - straysInALine; more > 0 {
		names = append(names[:straysInALine], fmt.Sprint(more, " more"))
	}
	s.Say(fmt.Sprintf("no file matches --watch %s yet; the job has written %s", strings.Join(s.Restart, ", "), english.WordSeries(names, "and")))
}
