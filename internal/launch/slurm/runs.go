package slurm

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
)

// MayRun reports whether an allocation has its nodes, and is not being ended. Without an answer from Slurm, it may.
func MayRun(ctx context.Context, allocation string) bool {
	id, restarts := splitName(allocation)
	// squeue fails if it has forgotten the only job that it is asked for.
	out, err := command(ctx, "squeue", "--local", "--noheader", "--states=RUNNING,SUSPENDED,STOPPED", "--Format=JobID: ,RestartCnt:", "--jobs="+id+","+os.Getenv("SLURM_JOB_ID"))
	return err != nil || slices.ContainsFunc(strings.Split(out, "\n"), func(line string) bool {
		return slices.Equal(strings.Fields(line), []string{id, strconv.Itoa(restarts)})
	})
}
