package plainfiles

import (
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/rankenv"
)

// Unplaced returns p under a name that agents refuse, which ends the job.
func (p Process) Unplaced() Process {
	p.run = rankenv.UnplacedPrefix + p.run
	return p
}

// Doubt has `kedge run` end this launch, whose saves may lack a spare's files.
func (p Process) Doubt() {
	p.run = rankenv.DoubtfulPrefix + p.run
	_, _ = p.open("", "", p.Index, p.Count) // the agent passes its refusal on
}

// DirOf returns a rank's directory.
func DirOf(dir string, rank int) string { return filepath.Clean(expand(dir, rank)) }

var globQuotes = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`)

// Unsaved runs on a node that takes no part in a save by count ranks, and returns a file that the save would miss, and that has changed since a time.
// If the node shares the directories with those ranks, that can only be one more rank's.
func Unsaved(dir string, count int, shared bool, since time.Time) (found string) {
	dirs, _ := filepath.Glob(number.ReplaceAllString(globQuotes.Replace(filepath.Clean(dir)), "[0-9]*")) // it is quoted
	if next := DirOf(dir, count); shared && next == DirOf(dir, 0) {
		return ""
	} else if shared {
		dirs = []string{next}
	}
	for _, top := range dirs {
		// What cannot be read is no file of this user's ranks.
		_ = filepath.WalkDir(top+"/", func(path string, e fs.DirEntry, err error) error {
			var stat unix.Stat_t
			if err == nil && !e.IsDir() && unix.Lstat(path, &stat) == nil && stat.Ctim.Nano() > since.UnixNano() {
				found = path
				return fs.SkipAll
			}
			return nil
		})
	}
	return found
}
