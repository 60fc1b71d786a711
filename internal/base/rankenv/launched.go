package rankenv

import (
	"os"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// Launched returns the name of the launch of `kedge run` that this process is part of, or "".
func Launched() string {
	for _, variable := range []string{"KEDGE_LAUNCHED", "KEDGE_RUN"} {
		if name := os.Getenv(variable); strings.HasPrefix(name, LaunchPrefix) {
			return name
		}
	}
	return ""
}

// Launcher returns the name of the `kedge run` that this process is part of, or "".
func Launcher() string {
	if id := launchID.FindStringSubmatch(Launched()); id != nil {
		return id[1]
	}
	return ""
}

// UnplacedPrefix starts the KEDGE_RUN of a script that must start its ranks with `kedge launch`, which unsets it. Agents refuse such a run.
const UnplacedPrefix = "unplaced-"

// ErrUnplaced is that refusal.
var ErrUnplaced = errcode.New(errcode.Mismatch, "the script has started ranks that Kedge did not place, and the job has --spares, --ranks, or watched files on its nodes; "+
	"put `kedge launch --` before each srun or mpirun, as in: kedge launch -- srun ./model")

// CommandPrefix starts the name of the run of one command, such as `kedge files save`.
const CommandPrefix = "command-"

// DoubtfulPrefix starts the name under which a save tells `kedge run` that a spare may have some of its files. Agents refuse that too.
const DoubtfulPrefix = "doubtful-"

// ErrDoubtful is that refusal.
var ErrDoubtful = errcode.New(errcode.Mismatch, "a save has failed, since a spare may have had a rank's files")
