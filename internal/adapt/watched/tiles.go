package watched

import (
	"fmt"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// checkTiles fails if {time} has taken in a tile's number, so that each tile would pass for a set. That shows
// as two labels that count up by one in a last field which no calendar or clock has.
func checkTiles(sets []set) error {
	labels := map[string]bool{}
	for _, c := range sets {
		labels[c.label] = true
	}
	for _, c := range sets {
		fields := digits.FindAllString(c.label, -1)
		if len(fields) < 2 || isMoment(c.label, fields) {
			continue
		}
		last := fields[len(fields)-1]
		number, _ := strconv.Atoi(last) // one too long has no next
		if next := fmt.Sprintf("%s%0*d", strings.TrimSuffix(c.label, last), len(last), number+1); labels[next] {
			return errcode.New(errcode.Invalid, "{time} matches both %s and %s, which look like tiles of one set; spell out what follows the time, as in 'ocn.{time}.????.nc'", c.label, next)
		}
	}
	return nil
}

// isMoment reports whether a label's last field can be one of a decimal number, a date or a time of day.
func isMoment(label string, fields []string) bool {
	const dayOfYear, packedDate, toSeconds = 3, 8, 6
	last := fields[len(fields)-1]
	_, notNumber := strconv.ParseFloat(label, 64)
	switch {
	case notNumber == nil && !strings.Contains(label, "_"):
		return len(fields[0]) != packedDate || len(last) <= dayOfYear
	case len(fields) == 2:
		return len(last) <= dayOfYear
	case len(fields) == 3:
		return len(last) <= 2
	}
	return len(last) == 2 && len(fields) <= toSeconds
}
