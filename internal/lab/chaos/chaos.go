// Package chaos runs a recording job on a real local cluster, breaks things by a
// seeded script, and has package history judge the record.
//
// A seed fixes the faults, their victims and their phases. It cannot fix the
// kernel's scheduling, so a replay is close but not exact.
package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// Config is how to run scenarios.
type Config struct {
	Dir         string // gets a directory for each scenario; by default a temporary one
	Seed        uint64
	Parallel    int
	Failures    int   // of nodes, in the soak
	Checkpoints int64 // in the steady run
	Keep        bool  // the records of scenarios that pass
	DefaultCaps bool  // in every scenario that sets no cap of its own
}

// Names returns the names of all scenarios.
func Names() (names []string) {
	for _, s := range scenarios() {
		names = append(names, s.name)
	}
	return names
}

func find(name string) (scenario, error) {
	i := slices.Index(Names(), strings.ToLower(strings.TrimSpace(name)))
	if i < 0 {
		return scenario{}, errcode.New(errcode.Invalid, "there is no scenario %q; choose from %s", name, strings.Join(Names(), ", "))
	}
	return scenarios()[i], nil
}

// Run plays the named scenarios, or all but the long ones, each in a sandbox of its own.
func Run(ctx context.Context, cfg Config, names []string, out io.Writer) (err error) {
	chosen := slices.DeleteFunc(scenarios(), func(s scenario) bool { return s.long || len(names) > 0 })
	for _, name := range names {
		s, err := find(name)
		if err != nil {
			return err
		}
		chosen = append(chosen, s)
	}
	if cfg.Dir == "" {
		cfg.Dir, err = local.TempDir("")
		defer os.Remove(cfg.Dir) // if nothing was kept
	} else {
		err = os.MkdirAll(cfg.Dir, 0o700)
	}
	if err != nil {
		return err
	}
	if !privileged() {
		fmt.Fprintln(out, "Without root, a power cut keeps unsynced writes, no rank is forced into cow, and no other user is tried.")
	}
	var mu sync.Mutex
	var failed []string
	var group errgroup.Group
	group.SetLimit(max(1, cfg.Parallel))
	for _, s := range chosen {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			report, err := cfg.runOne(ctx, s)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed = append(failed, s.name)
			}
			_, err = io.WriteString(out, report)
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil || len(failed) == 0 {
		return err
	}
	return fmt.Errorf("%d of %d scenarios failed; run them again with: kedge chaos run --seed %d %s", len(failed), len(chosen), cfg.Seed, strings.Join(failed, " "))
}

func (cfg Config) runOne(ctx context.Context, s scenario) (report string, err error) {
	if s.root && !privileged() {
		return fmt.Sprintf("skip %s: it needs root, to mount disk images\n", s.name), nil
	}
	var out bytes.Buffer
	start := time.Now()
	dir, err := os.MkdirTemp(cfg.Dir, fmt.Sprintf("%s-seed%d-", s.name, cfg.Seed))
	if err == nil {
		err = cfg.playIn(ctx, dir, s, &out)
		options := history.Defaults
		options.Keep = cmp.Or(s.keep, options.Keep)
		checked := Check([]string{historyPath(dir)}, options, &out)
		err = errors.Join(err, checked)
	}
	took := time.Since(start).Round(time.Second)
	if err != nil {
		word, logs := "FAIL", excerpt(os.DirFS(filepath.Join(dir, "logs")))
		if ctx.Err() != nil {
			word, logs, err = "STOP", "", context.Cause(ctx)
		}
		return fmt.Sprintf("%s %s (%v): %s%v\n%sits history and logs are in %s\n", word, s.name, took, &out, err, logs, dir), err
	}
	if !cfg.Keep {
		err = os.RemoveAll(dir)
	}
	return fmt.Sprintf("ok   %s (%v): %s", s.name, took, &out), err
}

func (cfg Config) playIn(ctx context.Context, dir string, s scenario, out io.Writer) error {
	cmd, err := sandboxed(ctx, "chaos", "play", s.name, "--dir", dir, "--seed", fmt.Sprint(cfg.Seed),
		"--failures", fmt.Sprint(cfg.Failures), "--checkpoints", fmt.Sprint(cfg.Checkpoints), fmt.Sprint("--default-caps=", cfg.DefaultCaps))
	if err != nil {
		return err
	}
	cmd.Stdout, cmd.Stderr = out, out
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("make namespaces, which takes root or unprivileged user namespaces: %w", err)
	}
	return cmd.Wait()
}

// Play is the inside of Run: it plays one scenario in the sandbox that is this process.
func Play(ctx context.Context, cfg Config, name string) error {
	s, err := find(name)
	if err != nil {
		return err
	}
	if cfg.Dir, err = vfs.Abs(cfg.Dir); err != nil {
		return err
	}
	s.defaultCaps = s.defaultCaps || cfg.DefaultCaps && s.memory+s.diskCap == 0
	r := &runner{Config: cfg, scenario: s.withDefaults(), rand: rand.New(rand.NewPCG(cfg.Seed, xxh3.HashString(name)))}
	return r.play(ctx)
}

// Check judges history files and prints the verdict. A violation is an error, and so is a record with nothing in it.
func Check(paths []string, options history.Options, out io.Writer) error {
	const shown = 20
	events, err := history.Read(paths...)
	if err != nil {
		return err
	}
	verdict := history.Check(events, options)
	fmt.Fprintln(out, verdict)
	for _, v := range verdict.Violations[:min(shown, len(verdict.Violations))] {
		fmt.Fprintln(out, "    ", v)
	}
	printCosts(events, out)
	if len(verdict.Violations) > 0 {
		err = errors.New("the history breaks a promise")
	} else if verdict.Runs == 0 {
		err = errcode.New(errcode.Invalid, "no rank ran in this history; name the files that kedge chaos rank wrote")
	}
	return err
}

func printCosts(events []history.Event, out io.Writer) {
	costs := map[string][]time.Duration{}
	for _, e := range events {
		if e.Op == history.Await && e.Error == "" && strings.HasPrefix(e.Note, costPrefix) {
			costs[e.Note] = append(costs[e.Note], e.Return.Sub(e.Call))
		}
	}
	for _, what := range slices.Sorted(maps.Keys(costs)) {
		took := slices.Sorted(slices.Values(costs[what]))
		fmt.Fprintf(out, "     %s: median %.2f s, max %.2f s, of %d\n", what, took[len(took)/2].Seconds(), slices.Max(took).Seconds(), len(took))
	}
}
