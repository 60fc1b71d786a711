package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/store"
)

// note says where the work in a restart directory began. Each `kedge files` is a
// run of its own, so this is all that links a save to the command before it. It
// lies beside the directory, where the program does not see it.
type note struct {
	// Releases up to 0.3.0 set no Store. The Inputs are what the directory held before the job had a checkpoint.
	firststart.Note
	// The checkpoint that the directory was last restored from or saved as, and in which launch.
	ID     uint64 `json:"id,omitempty"`
	Step   int64  `json:"step,omitempty"`
	Launch string `json:"launch,omitempty"`
	// Whether a restore wrote the note.
	Restored bool `json:"restored,omitempty"`
	// When the directory's files had last changed then, by their file system's clock.
	ChangedNs int64 `json:"changed_ns,omitempty"`
	// In place of Inputs, releases up to 0.3.0 kept one fingerprint.
	Start string `json:"start,omitempty"`
	// The directory that a restore is filling, beside this one.
	Restoring string `json:"restoring,omitempty"`
}

// next returns the note that follows n, once the directory holds t and has been restored from a checkpoint or saved as one.
func (n note) next(k *client.Client, info client.Info, t tree, launch string, restored bool) note {
	next := note{Note: firststart.Note{Store: k.Store(), Inputs: n.Inputs}, ID: info.ID, Step: info.Step, Launch: launch, Restored: restored}
	for _, e := range t.Entries {
		next.ChangedNs = max(next.ChangedNs, e.changedNs)
	}
	return next
}

// parentLaunch begins the name of a launch that is known only by its process.
const parentLaunch = "process-"

// thisLaunch differs between one start of the job's script and the next.
// Where nothing names the launch, it is the process that runs this command.
func thisLaunch() string {
	if launch := rankenv.Launched(); launch != "" {
		return launch
	} else if job := os.Getenv("SLURM_JOB_ID"); job != "" {
		return fmt.Sprintf("slurm-%s.%s", job, os.Getenv("SLURM_RESTART_COUNT"))
	}
	var stat procfs.ProcStat // a process that has gone, or is hidden, is known by its ID alone
	if parent, err := procfs.NewProc(os.Getppid()); err == nil {
		stat, _ = parent.Stat()
	}
	return fmt.Sprintf("%s%d.%d", parentLaunch, os.Getppid(), stat.Starttime)
}

// launchOfSave is thisLaunch for a save that follows the note. It is "" if a restore and the save after it had different
// parents: each command then has a launcher of its own, and nothing tells launches apart.
func (n note) launchOfSave() string {
	now := thisLaunch()
	wrapped := n.Launch == "" || n.Restored && n.Launch != now && strings.HasPrefix(n.Launch, parentLaunch)
	if n.Store != "" && wrapped && strings.HasPrefix(now, parentLaunch) {
		return ""
	}
	return now
}

// isOf reports whether the note may be of this store. Every store counts its IDs and steps from the same start.
func (n note) isOf(location string) bool { return n.Store == "" || store.SameName(n.Store, location) }

// against says why a directory with this note, saved as step, does not continue the checkpoint last. It is "" if it does.
func (n note) against(location string, last client.Info, step int64) string {
	switch {
	case !n.isOf(location):
		return fmt.Sprintf("it belongs to the store %s; check --store, or run `kedge files restore` before the program", n.Store)
	case n.ID != last.ID || n.Step != last.Step:
		return "run `kedge files restore` before the program"
	case step < last.Step:
		return fmt.Sprintf("that is of step %d, and this is step %d; have the program start from its restart files", last.Step, step)
	}
	return ""
}

// doubt says why a directory that nothing speaks against may still have begun again.
func (n note) doubt(stepGiven bool) string {
	switch {
	case n.Store == "":
		return "the next was saved from a directory whose note names no store"
	case n.Launch != thisLaunch() && n.launchOfSave() != "" && !stepGiven:
		return "the next launch saved its directory with no `kedge files restore` and no --step"
	}
	return ""
}

func noteName(dir string) string { return "." + filepath.Base(dir) + ".kedge" }

// readNote returns the empty note, which proves nothing, if dir has none.
func readNote(dir string) (n note, err error) {
	_, err = firststart.Read(filepath.Join(filepath.Dir(dir), noteName(dir)), &n)
	return n, err
}

func (n note) write(ctx context.Context, dir string) error {
	if err := putJSON(ctx, filepath.Dir(dir), noteName(dir), n); err != nil {
		return fmt.Errorf("%w; the next save needs it, so keep the directory where you can write beside it", err)
	}
	return nil
}
