package watched

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/adapt/formats"
	"halyard.example/kedge/internal/base/errcode"
)

// verdict is what --check said of some files. It stands for as long as they do not change.
type verdict struct {
	files   []slice
	against string
}

// inspectedByRank returns the paths of the files that were last inspected, but for links and markers.
func (w *watcher) inspectedByRank() map[string][]string {
	paths := map[string][]string{}
	for _, f := range w.inspected.files {
		n, _ := w.matcher.parse(f.Path)
		if rank := byStep.key(n.rank); !f.isLink() && !f.Marker {
			paths[rank] = append(paths[rank], f.Path)
		}
	}
	return paths
}

// check runs --check, or else the built-in check of the files' format, if there is one.
func (w *watcher) check(ctx context.Context) (report, error) {
	checker, ranks := "", slices.Collect(maps.Values(w.inspectedByRank()))
	if w.readsFiles() {
		checker = w.Checker
	} else if len(ranks) > 0 {
		checker = formats.Suggest(ranks[0])
	}
	if checker == "" {
		return report{}, nil
	}
	v, known := w.verdicts[w.inspected.key]
	if !known || !alike(v.files, w.inspected.files) {
		var checks errgroup.Group
		checks.SetLimit(parallel)
		for _, paths := range ranks {
			checks.Go(func() error { return runCheck(ctx, checker, paths) })
		}
		v = verdict{files: w.inspected.files}
		if err := checks.Wait(); errors.Is(err, errCannotCheck) {
			return report{}, errcode.New(errcode.Unsafe, "%w", err)
		} else if err != nil {
			v.against = "--check fails: " + err.Error()
		}
		w.verdicts[w.inspected.key] = v
	}
	// The program may have purged or replaced what the check was reading.
	if v.against != "" && slices.ContainsFunc(v.files, func(f slice) bool { return !f.isLink() && stampOf(f.Path) != f.stamp() }) {
		return report{Against: changedMeanwhile.why, Checker: checker}, nil
	}
	return report{Against: v.against, Kind: short, Checker: checker}, nil
}

var errCannotCheck = errors.New("the job would run unprotected, since its --check")

func runCheck(ctx context.Context, checker string, paths []string) error {
	if slices.Contains(formats.Names(), checker) {
		return formats.Check(checker, paths)
	}
	limit := checkWait
	for _, path := range paths {
		limit += time.Duration(stampOf(path).Bytes/checkPace) * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var said tail
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-c", checker, "check"}, paths...)...)
	cmd.Stdout, cmd.Stderr = &said, &said
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, closeWait
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	switch err := cmd.Run(); {
	case err == nil || errors.Is(err, exec.ErrWaitDelay):
	case errors.Is(err, syscall.E2BIG):
		return fmt.Errorf("%w cannot be given %d files at once; put {rank} in the pattern, or use a built-in check", errCannotCheck, len(paths))
	case ctx.Err() != nil:
		return fmt.Errorf("%w has not ended after %v for %s", errCannotCheck, limit, paths[0])
	default:
		return errors.New(strings.TrimSuffix(fmt.Sprintf("%v for %s: %s", err, paths[0], strings.Join(strings.Fields(string(said)), " ")), ": "))
	}
	return nil
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	const kept = 200
	*t = append(*t, p...)
	*t = (*t)[max(len(*t)-kept, 0):]
	return len(p), nil
}
