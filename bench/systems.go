package main

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/bench/internal/source"
)

// system is one way to checkpoint: a backend in mpi/, the library behind it, and its settings.
type system struct {
	name      string
	backend   string
	prefix    string // the flag that says where the library is
	library   string
	mode      string // BENCH_MODE
	snapshot  string // KEDGE_SNAPSHOT
	agentArgs []string
	diskless  bool
	huge      bool // its nodes' files are on huge pages
	floor     bool // it cannot restore after the loss of a node
	main      bool // it runs by default
}

var noCheckpoints = system{name: "no-checkpoints", backend: "memcpy", floor: true}

// other is the prefix of a second build of Kedge.
const other = "other"

var systems = []system{
	{name: "kedge", backend: "kedge", prefix: "kedge", library: "kedge", snapshot: "auto", main: true},
	{name: "kedge-cow", backend: "kedge", prefix: "kedge", library: "kedge", snapshot: "cow"},
	{name: "kedge-deferred", backend: "kedge", prefix: "kedge", library: "kedge", snapshot: "auto", mode: "deferred"},
	{name: "kedge-copy", backend: "kedge", prefix: "kedge", library: "kedge", snapshot: "copy"},
	{name: "kedge-files", backend: "kedge", prefix: "kedge", library: "kedge", snapshot: "auto", mode: "files"},
	{name: "kedge-veloc", backend: "veloc", prefix: "kedge", library: "veloc-client"},
	{name: "kedge-veloc-phases", backend: "veloc", prefix: "kedge", library: "veloc-client", mode: "phases"},
	{name: "kedge-scr", backend: "scr", prefix: "kedge", library: "scr", mode: "XOR"},
	{name: "kedge-scr-nowait", backend: "scr", prefix: "kedge", library: "scr", mode: "nowait"},
	{name: "veloc", backend: "veloc", prefix: "veloc", library: "veloc-client", main: true},
	{name: "scr-xor", backend: "scr", prefix: "scr", library: "scr", mode: "XOR", main: true},
	{name: "scr-partner", backend: "scr", prefix: "scr", library: "scr", mode: "PARTNER"},
	{name: "fti", backend: "fti", prefix: "fti", library: "fti", mode: "heads", main: true},
	{name: "write+fsync", backend: "blocking", main: true},
	{name: "tmpfs", backend: "blocking", mode: "tmpfs", floor: true},
	{name: "memcpy", backend: "memcpy", floor: true},
}

func (s system) isKedge() bool { return s.prefix == "kedge" || s.prefix == other }

// parseSystem reads a system's name, followed by any variations.
func parseSystem(name string) (system, bool) {
	if at := slices.Index(systemNames(), name); at >= 0 {
		return systems[at], true
	}
	plus := strings.LastIndex(name, "+")
	if plus < 0 {
		return system{}, false
	}
	s, known := parseSystem(name[:plus])
	s.name = name
	switch variation := name[plus+1:]; {
	case variation == "huge":
		s.huge = true
		return s, known && !s.isKedge()
	case variation == "diskless":
		s.diskless = true
	case variation == "undrained":
		s.agentArgs = append(s.agentArgs, "--drain-rate", "1kB/s")
	case variation == "plain":
		s.agentArgs = append(s.agentArgs, "--wire", "plain")
	case variation == other && s.isKedge():
		s.prefix = other
	default:
		known = false
	}
	return s, known && s.isKedge()
}

// memory returns the directory of the nodes' files.
func (s system) memory(o *options) string {
	if s.huge {
		return o.hugeMemory
	}
	return o.memory
}

func systemNames() []string {
	var names []string
	for _, s := range systems {
		names = append(names, s.name)
	}
	return names
}

func chooseSystems(o *options) ([]system, error) {
	installed := func(s system) bool { return s.prefix == "" || s.installedAt(o) != "" }
	if len(o.Systems) == 0 {
		for _, s := range systems {
			if s.main && installed(s) {
				o.Systems = append(o.Systems, s.name)
			}
		}
	}
	var chosen []system
	for i, name := range o.Systems {
		s, known := parseSystem(name)
		if !known || slices.Contains(o.Systems[:i], name) {
			return nil, fmt.Errorf("%q is unknown or repeated; --systems takes %s", name, strings.Join(systemNames(), ", "))
		}
		if s.memory(o) == "" {
			return nil, fmt.Errorf("%s needs --huge-memory DIR", name)
		}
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
	if err := source.Unpack(o.programs); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, s := range chosen {
		group.Go(func() error {
			return source.Compile(ctx, o.programs, "mpicc", s.program(o), s.installedAt(o), s.library,
				"-rdynamic", "mpi/main.c", "mpi/site.c", "mpi/files.c", "mpi/"+s.backend+".c", "-ldl")
		})
	}
	return group.Wait()
}

// installedAt returns the prefix of the system's library, if it has one and it was given.
func (s system) installedAt(o *options) string {
	if s.prefix == "" {
		return ""
	}
	return *o.prefixes[s.prefix]
}
