package watched

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/rights"
)

// A job's first sets have no whole one to be compared with. So the watchers look for what cuts a write short: a limit on the size of files, or a lack of room.

// diskSector divides the length at which a file ends when its disk or quota is full.
const diskSector = 512

// sizeLimits are the sizes beyond which some process of the program could write no file.
type sizeLimits []uint64

func (l *sizeLimits) add(limits ...uint64) {
	*l = slices.Compact(slices.Sorted(slices.Values(slices.Concat(*l, limits))))
}

// note reads those of some processes. One that has exited may have had the watcher's own.
func (l *sizeLimits) note(processes []string) {
	for _, process := range append(slices.Clip(processes), strconv.Itoa(os.Getpid())) {
		var limit unix.Rlimit
		if pid, err := strconv.Atoi(filepath.Base(process)); err == nil && unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit) == nil {
			l.add(limit.Cur)
		}
	}
}

// probe writes a file of so many bytes beside a sign, and returns the time there, since a file server has a clock of its own.
func probe(sign string, bytes int) (nowNs int64, err error) {
	path := sign + ".clock"
	defer os.Remove(path) // the next launch clears what is left
	err = os.WriteFile(path, make([]byte, bytes), rights.PrivateFile)
	return stampOf(path).ModifiedNs, err
}

func isFull(sign string) bool {
	_, err := probe(sign, os.Getpagesize())
	return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)
}

// stumps is what the Session knows of that.
type stumps struct {
	limits  sizeLimits
	cramped map[string]objection // by key, to the sets that were found on a full disk. Those prove nothing whole.
}

// judge takes the reports of an inspection.
func (t *stumps) judge(m matcher, key string, reports []report) objection {
	for _, r := range reports {
		t.limits.add(r.SizeLimits...)
	}
	for _, r := range reports {
		for _, f := range r.Files {
			if f.Bytes > 0 && slices.Contains(t.limits, uint64(f.Bytes)) {
				return objection{why: f.Path + " ends at the program's limit on the size of files; raise `ulimit -f`", kind: short}
			} else if len(r.Full) > 0 && !f.Marker && f.Bytes%diskSector == 0 && slices.Contains(r.Full, m.dirOf(f.Path)) {
				t.cramped[key] = objection{why: f.Path + " may have been cut short, since its disk or quota is full; make room, or give --check", kind: short}
			}
		}
	}
	return objection{}
}
