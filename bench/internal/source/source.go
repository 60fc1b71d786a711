// Package source holds and compiles the benchmarks' C programs.
package source

import (
	"context"
	"embed"
	"fmt"
	"os"
	"os/exec"
)

//go:embed job mpi ocean
var files embed.FS

// Unpack writes the sources into dir.
func Unpack(dir string) error { return os.CopyFS(dir, files) }

// Compile builds program from the sources unpacked in dir, with the ocean and, unless prefix is empty, a library.
func Compile(ctx context.Context, dir, compiler, program, prefix, library string, args ...string) error {
	cmd := exec.CommandContext(ctx, compiler, "-O3", "-Wall", "-Wextra", "-Werror", "-o", program, "ocean/ocean.c")
	cmd.Dir, cmd.Args = dir, append(cmd.Args, args...)
	if prefix != "" {
		cmd.Args = append(cmd.Args, "-isystem", prefix+"/include", "-l"+library)
		for _, lib := range []string{prefix + "/lib", prefix + "/lib64"} {
			cmd.Args = append(cmd.Args, "-L"+lib, "-Xlinker", "-rpath="+lib)
		}
	}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("compile %s: %w\n%s", program, err, out)
	}
	return nil
}
