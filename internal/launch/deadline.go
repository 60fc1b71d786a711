package launch

import (
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// ParseDeadline reads a time from now, such as 11h30m, or a moment in local time
// or RFC 3339.
func ParseDeadline(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	var at time.Time
	if d, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", ""))); err == nil {
		at = now.Add(d)
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04"} {
		if t, err := time.ParseInLocation(layout, strings.Replace(strings.ToUpper(text), " ", "T", 1), now.Location()); err == nil {
			at = t
		}
	}
	switch {
	case at.IsZero():
		// 11:30 is refused: Slurm's users mean a length by it, and others a time of day.
		return at, errcode.New(errcode.Invalid, "the deadline %q is neither a length, such as 11h30m, nor a date and time, such as %s", text, now.Format("2006-01-02T15:04"))
	case !at.After(now):
		return at, errcode.New(errcode.Invalid, "the deadline %q has passed", text)
	}
	return at, nil
}
