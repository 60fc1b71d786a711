// Package rankenv reads a process's place in its job from the launcher's environment.
package rankenv

import (
	"cmp"
	"os"
	"regexp"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// launchers is in order of precedence. Slurm's step variable is used because a
// batch script has SLURM_PROCID and SLURM_NTASKS without being a rank.
var launchers = []struct{ rank, size string }{
	{"KEDGE_RANK", "KEDGE_SIZE"},
	{"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"},
	{"PMI_RANK", "PMI_SIZE"},
	{"SLURM_PROCID", "SLURM_STEP_NUM_TASKS"},
}

// Get returns this process's rank and the number of ranks. Outside a launcher, size is 0.
func Get() (rank, size int, err error) { return From(os.Getenv) }

// From is Get for any environment.
func From(getenv func(name string) string) (rank, size int, err error) {
	for _, names := range launchers {
		rankText, sizeText := getenv(names.rank), getenv(names.size)
		if rankText == "" || sizeText == "" {
			continue
		}
		rank, rankErr := strconv.Atoi(rankText)
		size, sizeErr := strconv.Atoi(sizeText)
		if rankErr != nil || sizeErr != nil || rank < 0 || rank >= size {
			return 0, 0, errcode.New(errcode.Invalid, "%s=%q and %s=%q are not a rank and a rank count; correct or unset them",
				names.rank, rankText, names.size, sizeText)
		}
		return rank, size, nil
	}
	return 0, 0, nil
}

// Launch returns text that is the same on every rank of one launch, and differs
// between launches. It is empty if the launcher gives none.
func Launch() string {
	names := []string{"KEDGE_RUN", "PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports", "PMI_JOBID", "SLURM_JOB_ID", "SLURM_RESTART_COUNT"}
	// Open MPI starts the ranks on its own node outside the step that has the others.
	if os.Getenv("OMPI_COMM_WORLD_SIZE") == "" {
		names = append(names, "SLURM_STEP_ID")
	}
	var text string
	for _, name := range names {
		text += os.Getenv(name) + "\n"
	}
	return strings.TrimRight(text, "\n")
}

// LaunchPrefix starts the ID of every run that `kedge run` launches, and the allocation of agents that it starts outside Slurm.
const LaunchPrefix = "launch-"

// launchID is LaunchPrefix with the name of a `kedge run`, the number of its launch, a script's step, and how often the program has opened again.
var launchID = regexp.MustCompile(`^(` + LaunchPrefix + `\w+)-(\d{1,9})(\+\w+)*$`)

// LaunchedBefore reports whether the IDs of two runs show that one `kedge run` gave up the first before it launched the second.
func LaunchedBefore(first, second string) bool {
	a, b := launchID.FindStringSubmatch(first), launchID.FindStringSubmatch(second)
	return a != nil && b != nil && a[1] == b[1] && cmp.Or(len(a[2])-len(b[2]), strings.Compare(a[2], b[2])) < 0
}

var reopenings = regexp.MustCompile(`\+\d+$`)

// FirstRun returns the ID with which a run's program first opened Kedge.
func FirstRun(id string) string { return reopenings.ReplaceAllString(id, "") }

// MemberSuffix ends the allocation of the agents of an ensemble's member, whose spares have no agents.
const MemberSuffix = ".member"
