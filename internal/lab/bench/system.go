package bench

import (
	"context"
	"debug/buildinfo"
	"embed"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/vfs"
)

//go:embed job
var sources embed.FS

// kind is a back end in job/.
type kind struct {
	library    string // if any, it is under a prefix
	mpi        bool
	variations []string
}

var kinds = map[string]kind{
	"kedge": {library: ":libkedge.a", variations: []string{"undrained", "long-slices", "plain", "cow", "deferred", "by-value"}},
	"floor": {variations: []string{"undrained", "long-slices", "planted"}},
	"files": {},
	"scr":   {library: "scr", mpi: true, variations: []string{"undrained", "small-pages", "xor"}},
	"veloc": {library: "veloc-client", mpi: true, variations: []string{"small-pages"}},
	"fti":   {library: "fti", mpi: true, variations: []string{"small-pages"}},
}

// system is one way to checkpoint, written KIND[+VARIATION...][:PREFIX].
type system struct {
	kind
	name, backend, prefix, program string
	chosen                         []string
}

func (s system) has(variation string) bool { return slices.Contains(s.chosen, variation) }
func (s system) isKedge() bool             { return s.backend == "kedge" }
func (s system) kedge() string             { return s.program + "-kedge" }

// drainRests is false for a build whose drain never stops.
func (s system) drainRests(ctx context.Context) bool {
	help, _ := exec.CommandContext(ctx, s.kedge(), "agent", "--help").Output() // one that cannot run fails the trial later
	return strings.Contains(string(help), "--durable-within")
}

func parseSystem(spec string, cfg *Config) (s system, err error) {
	head, prefix, _ := strings.Cut(spec, ":")
	words := strings.Split(head, "+")
	k, known := kinds[words[0]]
	s = system{kind: k, name: spec, backend: words[0], chosen: words[1:]}
	if s.isKedge() && prefix == "" {
		self, err := os.Executable()
		if err != nil {
			return s, err
		}
		prefix = filepath.Dir(filepath.Dir(self))
	}
	switch {
	case !known:
		return s, invalid("%q is no system; they are %s", spec, strings.Join(slices.Sorted(maps.Keys(kinds)), ", "))
	case slices.ContainsFunc(s.chosen, func(v string) bool { return !slices.Contains(k.variations, v) }):
		return s, invalid("%q has an unknown variation; those of %s are %v", spec, s.backend, k.variations)
	case (s.has("cow") || s.has("deferred")) && !cfg.MemoryBound:
		return s, invalid("%s needs --memory-bound: it costs nothing unless the steps write", spec)
	case (k.mpi || cfg.Link > 0) && os.Geteuid() != 0:
		return s, invalid("--link and the other libraries need root, to give each node a network of its own")
	case cfg.manyHosts() && !s.isKedge() && s.backend != "floor":
		return s, invalid("%s runs on one machine only", s.backend)
	case k.library == "":
		return s, nil
	}
	if _, err := os.Stat(filepath.Join(prefix, "include", s.backend+".h")); err != nil {
		return s, invalid("%v; say where it is installed, as in %s:/opt/%s", err, head, s.backend)
	}
	if s.isKedge() && s.has("long-slices") && !isLabBuild(filepath.Join(prefix, "bin", "kedge")) {
		return s, invalid("an ordinary build has no switch for %s: make one with `GOFLAGS=-tags=lab make install PREFIX=DIR`, and give %[1]s:DIR", head)
	}
	s.prefix, err = vfs.Abs(prefix)
	return s, err
}

func isLabBuild(program string) bool {
	info, err := buildinfo.ReadFile(program)
	return err == nil && slices.ContainsFunc(info.Settings, func(s debug.BuildSetting) bool {
		return s.Key == "-tags" && slices.Contains(strings.Split(s.Value, ","), "lab")
	})
}

func (b *bench) compile(ctx context.Context) error {
	if err := os.CopyFS(b.Dir, sources); err != nil {
		return err
	}
	var group errgroup.Group
	for i := range b.systems {
		s := &b.systems[i]
		s.program = filepath.Join(b.Dir, fmt.Sprint("rank", i))
		args := []string{"cc", "-O3", "-Wall", "-Wextra", "-pthread", "-o", s.program, "main.c", "state.c", s.backend + ".c"}
		if s.mpi {
			args = append(args, "-DWITH_MPI", "-rdynamic", "throttle.c")
			args[0] = "mpicc"
		}
		if s.has("by-value") {
			args = append(args, "-DBY_VALUE")
		}
		if s.library != "" {
			args = append(args, "-isystem", s.prefix+"/include", "-l"+s.library)
			for _, lib := range []string{s.prefix + "/lib", s.prefix + "/lib64"} {
				args = append(args, "-L"+lib, "-Xlinker", "-rpath="+lib)
			}
		}
		if s.isKedge() { // the job's user may not be able to read the prefix
			group.Go(func() error { return complete(ctx, "/", "install", s.prefix+"/bin/kedge", s.kedge()) })
		}
		group.Go(func() error { return complete(ctx, filepath.Join(b.Dir, "job"), args...) })
	}
	return group.Wait()
}

// complete runs a command to its end.
func complete(ctx context.Context, dir string, args ...string) error {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return nil
}
