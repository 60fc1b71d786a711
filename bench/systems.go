package main

import (
	"context"
	"embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

//go:embed mpi
var sources embed.FS

// system is one way to checkpoint: a backend in mpi/, the library behind it, and its settings.
type system struct {
	name     string
	backend  string
	prefix   string // the flag that says where the library is
	library  string
	mode     string // BENCH_MODE
	snapshot string // KEDGE_SNAPSHOT
	diskless bool
	floor    bool // it cannot restore after the loss of a node
	main     bool // it runs by default
}

var noCheckpoints = system{name: "no-checkpoints", backend: "memcpy", floor: true}

var systems = slices.Concat(
	kedgeSystems("", false), kedgeSystems("-diskless", true),
	[]system{
		{name: "veloc", backend: "veloc", prefix: "veloc", library: "veloc-client", main: true},
		{name: "scr-xor", backend: "scr", prefix: "scr", library: "scr", mode: "XOR", main: true},
		{name: "scr-partner", backend: "scr", prefix: "scr", library: "scr", mode: "PARTNER"},
		{name: "fti", backend: "fti", prefix: "fti", library: "fti", mode: "heads", main: true},
		{name: "write+fsync", backend: "blocking", main: true},
		{name: "tmpfs", backend: "blocking", mode: "tmpfs", floor: true},
		{name: "memcpy", backend: "memcpy", floor: true},
	})

func kedgeSystems(suffix string, diskless bool) []system {
	all := []system{
		{name: "auto", snapshot: "auto", main: !diskless},
		{name: "cow", snapshot: "cow"},
		{name: "deferred", snapshot: "auto", mode: "deferred"},
		{name: "copy", snapshot: "copy", main: diskless},
		{name: "files", snapshot: "auto", mode: "files"},
		{name: "veloc", backend: "veloc", library: "veloc-client"},
		{name: "veloc-phases", backend: "veloc", library: "veloc-client", mode: "phases"},
		{name: "scr", backend: "scr", library: "scr", mode: "XOR"},
		{name: "scr-nowait", backend: "scr", library: "scr", mode: "nowait"},
	}
	for i := range all {
		s := &all[i]
		s.name, s.prefix, s.diskless = "kedge-"+s.name+suffix, "kedge", diskless
		if s.backend == "" {
			s.backend, s.library = "kedge", "kedge"
		}
	}
	return all
}

func systemNames() []string {
	var names []string
	for _, s := range systems {
		names = append(names, s.name)
	}
	return names
}

func chooseSystems(o *options) ([]system, error) {
	installed := func(s system) bool { return s.prefix == "" || *o.prefixes[s.prefix] != "" }
	if len(o.Systems) == 0 {
		for _, s := range systems {
			if s.main && installed(s) {
				o.Systems = append(o.Systems, s.name)
			}
		}
	}
	var chosen []system
	for i, name := range o.Systems {
		at := slices.Index(systemNames(), name)
		if at < 0 || slices.Contains(o.Systems[:i], name) {
			return nil, fmt.Errorf("%q is unknown or repeated; --systems takes %s", name, strings.Join(systemNames(), ", "))
		}
		s := systems[at]
		if !installed(s) {
			return nil, fmt.Errorf("%s needs --%s PREFIX", name, s.prefix)
		}
		if s.floor && o.Task == "job" {
			return nil, fmt.Errorf("%s cannot survive a failure; leave it out of --systems", name)
		}
		// FTI's heads poll, so with no core of their own they would halve the job's speed.
		if s.mode == "heads" && !o.hasSpareCores() {
			s.mode = "inline"
		}
		chosen = append(chosen, s)
	}
	return chosen, nil
}

func (s system) program(o *options) string { return filepath.Join(o.programs, s.name) }

func compile(ctx context.Context, o *options, chosen []system) error {
	if err := os.CopyFS(o.programs, sources); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, s := range chosen {
		cmd := exec.CommandContext(ctx, "mpicc", "-O2", "-Wall", "-Wextra", "-Werror", "-rdynamic", "-o", s.program(o),
			"main.c", "site.c", "files.c", s.backend+".c", "-ldl")
		cmd.Dir = filepath.Join(o.programs, "mpi")
		if s.prefix != "" {
			prefix := *o.prefixes[s.prefix]
			cmd.Args = append(cmd.Args, "-isystem", prefix+"/include", "-l"+s.library)
			for _, lib := range []string{prefix + "/lib", prefix + "/lib64"} {
				cmd.Args = append(cmd.Args, "-L"+lib, "-Xlinker", "-rpath="+lib)
			}
		}
		group.Go(func() error {
			if out, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("compile %s: %w\n%s", s.name, err, out)
			}
			return nil
		})
	}
	return group.Wait()
}
