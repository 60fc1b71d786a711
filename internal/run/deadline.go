package run

import (
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
)

// ParseDeadline reads a time from now, such as 11h30m, or a moment in local time
// or RFC 3339.
func ParseDeadline(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	var at time.Time
	length, err := units.ParseDuration(text)
	if err == nil {
		at = now.Add(length)
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04"} {
		if t, err := time.ParseInLocation(layout, strings.Replace(strings.ToUpper(text), " ", "T", 1), now.Location()); err == nil {
			at = t
		}
	}
	switch {
	case at.IsZero():
		return at, errcode.New(errcode.Invalid, "the deadline is neither a date and time, such as %s, nor a length: %w", now.Format("2006-01-02T15:04"), err)
	case !at.After(now):
		return at, errcode.New(errcode.Invalid, "the deadline %q has passed", text)
	}
	return at, nil
}
