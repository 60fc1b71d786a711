package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// timeUnits are in the order in which they must be written.
var timeUnits = []struct {
	size  time.Duration
	names *regexp.Regexp
}{
	{7 * day, unitNames("w|wks?|weeks?")},
	{day, unitNames("d|days?")},
	{time.Hour, unitNames("h|hrs?|hours?")},
	{time.Minute, unitNames("m|mins?|minutes?")},
	{time.Second, unitNames("s|secs?|seconds?")},
	{time.Millisecond, unitNames("ms|msecs?")},
	{time.Microsecond, unitNames("us|µs|μs")},
	{time.Nanosecond, unitNames("ns")},
}

// unitNames matches a number in one unit, at the start of a text. The groups are the number, the unit and the rest.
func unitNames(names string) *regexp.Regexp {
	return regexp.MustCompile(`^(\d+\.?\d*|\.\d+)\s*((?i:` + names + `))\s*(\d.*|)$`)
}

var (
	slurmDays  = regexp.MustCompile(`^(\d+)-([01]?\d|2[0-3])(?::([0-5]\d)(?::([0-5]\d))?)?$`)
	slurmHours = regexp.MustCompile(`^()(\d+):([0-5]\d):([0-5]\d)$`)
	twoFields  = regexp.MustCompile(`^\d+:\d\d$`)
)

// ParseDuration reads a length of time such as 5min, 1h30m or 76d, or Slurm's 12:00:00 or
// 2-00:00:00. It refuses what people mean different things by: 90, 11:30 and 1M.
func ParseDuration(text string) (time.Duration, error) {
	rest := strings.Join(strings.Fields(text), " ")
	if rest == "0" {
		return 0, nil
	} else if twoFields.MatchString(rest) {
		hours, minutes, _ := strings.Cut(rest, ":")
		return 0, fmt.Errorf("%q could be in hours or in minutes: write %sh%[3]sm or %[2]sm%[3]ss", text, hours, minutes)
	}
	for _, form := range []*regexp.Regexp{slurmDays, slurmHours} {
		rest = form.ReplaceAllString(rest, "0${1}d0${2}h0${3}m0${4}s")
	}
	var total, last time.Duration
	for _, unit := range timeUnits {
		part := unit.names.FindStringSubmatch(rest)
		if part == nil {
			continue
		} else if part[2] == "M" && last != time.Hour {
			return 0, fmt.Errorf("%q could be in minutes or in months: write %smin, or a number of days such as 30d", text, part[1])
		}
		number, _ := strconv.ParseFloat(part[1], 64)
		length := math.Round(number * float64(unit.size))
		if length >= float64(math.MaxInt64-total) {
			return 0, fmt.Errorf("%q is over the limit of 292 years", text)
		}
		total, last, rest = total+time.Duration(length), unit.size, part[3]
	}
	if rest != "" || last == 0 {
		return 0, fmt.Errorf("%q is not a length of time: write a number and a unit, such as 30s, 5min, 1h30m or 76d, or Slurm's 12:00:00 or 2-00:00:00", text)
	}
	return total, nil
}

// FormatDuration writes d exactly, in the largest unit up to days that it is a whole number of.
func FormatDuration(d time.Duration) string {
	size, unit := time.Nanosecond, "ns"
	for name, larger := range map[string]time.Duration{"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour, "d": day} {
		if larger > size && d%larger == 0 {
			size, unit = larger, name
		}
	}
	return fmt.Sprint(int64(d/size), unit)
}
