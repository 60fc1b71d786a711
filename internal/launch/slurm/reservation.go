package slurm

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// overRun is how many minutes the site lets a job outlast its reservation, or a word for no limit.
var overRun = sync.OnceValue(func() string { return siteSettings()["resvoverrun"] })

// reservationEnd returns when Slurm ends the jobs of a reservation, in Unix seconds, or 0 if it does not.
// That may be before a job's own EndTime, which does not show it.
func reservationEnd(ctx context.Context, name string) (int64, error) {
	if name == "" {
		return 0, nil
	}
	record, err := command(ctx, "scontrol", "--local", "show", "reservation", name)
	if err != nil {
		return 0, err
	}
	return endIn(record, overRun()), nil
}

func endIn(record, overRun string) int64 {
	fields := fieldsOf("\n" + record)
	minutes, err := strconv.ParseInt(strings.TrimSpace("0"+overRun), 10, 64)
	end := unixOf(fields["EndTime"])
	if err != nil || end == 0 || slices.Contains(strings.Split(fields["Flags"], ","), "FLEX") {
		return 0
	}
	return end + 60*minutes
}
