package watched

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/leftovers"
	"halyard.example/kedge/internal/store"
)

// runVariable marks the program's processes, which inherit it.
const runVariable = "KEDGE_WATCHED"

// storeVariable has their store's full name. A job's script may give KEDGE_STORE a relative one.
const storeVariable = "KEDGE_WATCHED_STORE"

// Whatever cannot be read in /proc is another user's, or has just gone.

// processesOf returns the directories in /proc of the living processes whose run starts so. A
// dying one loses its environment before its files are closed.
func processesOf(run string) []string {
	mark := []byte(runVariable + "=" + run)
	return where(ownProcesses(), func(process string) bool {
		environment, _ := os.ReadFile(process + "/environ")
		return bytes.Contains(environment, mark)
	})
}

// endLeftovers kills what earlier launches on this store have left running on the node, by whichever `kedge run`.
// Their runs have been replaced by now, but nothing else keeps them from the files.
func (w *watcher) endLeftovers() {
	inherited := os.Getenv(runVariable) // a job's script may have started this one
	prefix := ""
	if w.AfterFinish { // what that run has left running is the user's business
		prefix = w.ownLaunches()
	}
	leftovers.End(func(p leftovers.Process) bool {
		run := p.Getenv(runVariable)
		return run != "" && strings.HasPrefix(run, prefix) && run != w.Run && run != inherited && !p.InOtherJob() && hasStore(p, w.Store)
	}, 0)
}

func hasStore(p leftovers.Process, location string) bool {
	name := cmp.Or(p.Getenv(storeVariable), p.Getenv("KEDGE_STORE"))
	return (filepath.IsAbs(name) || !store.IsPath(name)) && store.SameName(store.AsSeenBy(p.Getenv, name), location)
}

// world is what their launcher has told the program's processes. A script may start other ranks than `kedge run` knows of.
type world struct {
	Several bool // they are more than one rank
	Size    int  // how many, if mpirun or mpiexec says so. Slurm's count has the spares too.
}

func worldOf(processes []string) (found world) {
	for _, process := range processes {
		environment, _ := os.ReadFile(process + "/environ")
		getenv := func(name string) string {
			_, rest, _ := strings.Cut("\x00"+string(environment), "\x00"+name+"=")
			value, _, _ := strings.Cut(rest, "\x00")
			return value
		}
		_, size, _ := rankenv.From(getenv)
		for _, name := range []string{"OMPI_COMM_WORLD_SIZE", "PMI_SIZE"} {
			if count, _ := strconv.Atoi(getenv(name)); getenv(name) != os.Getenv(name) {
				found.Size = max(found.Size, count)
			}
		}
		found.Several = found.Several || max(size, found.Size) > 1
	}
	return found
}

// ownLaunches starts the name of each launch of this watcher's `kedge run`.
func (w *watcher) ownLaunches() string { return w.Run[:strings.LastIndex(w.Run, "-")+1] }

func ownProcesses() (own []string) {
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		var stat unix.Stat_t
		if process := "/proc/" + e.Name(); e.Name()[0] <= '9' && unix.Stat(process, &stat) == nil && int(stat.Uid) == os.Geteuid() {
			own = append(own, process)
		}
	}
	return own
}

// openForWriting returns the wanted paths that one of the processes could write to without
// opening them again. Paths are in dirs, as the patterns spell them.
func openForWriting(processes, dirs []string, wanted func(path string) bool) (open []string) {
	spelled := map[string][]string{}
	for _, dir := range dirs {
		absolute, _ := vfs.Abs(dir)
		resolved, _ := filepath.EvalSymlinks(absolute)
		spelled[resolved] = append(spelled[resolved], dir)
	}
	for _, process := range processes {
		for _, target := range writable(process) {
			for resolved := filepath.Dir(target); len(resolved) > 1; resolved = filepath.Dir(resolved) {
				for _, dir := range spelled[resolved] {
					if path := filepath.Join(dir, target[len(resolved):]); wanted(path) {
						open = append(open, path)
					}
				}
			}
		}
	}
	return open
}

func writable(process string) []string {
	paths := leftovers.WrittenBy(process)
	for _, m := range mappings(process) {
		if m.writes {
			paths = append(paths, m.path)
		}
	}
	return paths
}

// mapping is a file in a process's memory.
type mapping struct {
	path   string
	inode  uint64
	writes bool // to the file
}

func mappings(process string) (all []mapping) {
	text, _ := os.ReadFile(process + "/maps")
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 5 {
			_, path, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " /")
			inode, _ := strconv.ParseUint(fields[4], 10, 64)
			all = append(all, mapping{"/" + path, inode, fields[1][1] == 'w' && fields[1][3] == 's'})
		}
	}
	return all
}
