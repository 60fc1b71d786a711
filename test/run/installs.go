package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/test/testenv"
)

// releases has the commit of each release. The version "" is the working tree.
var releases = map[string]string{"0.1": "3e4d1b8", "0.2": "c42f972", "0.3": "20ecaeb", "0.4": "21fee9b0", "0.5": "f484f2c2", "0.6": "6333c4d2", "0.7": "8ffe7618"}

// installs is a directory with the working tree's install, and the rank program for each install.
// Scripts act as other users, who must be able to run these wherever the repository is.
type installs string

func newInstalls() (installs, error) {
	dir, err := os.MkdirTemp("/var/tmp", "kedge-scripts.")
	if err != nil {
		return "", err
	}
	if err := os.Mkdir(installs(dir).ranks(), 0o755); err != nil {
		return "", err
	}
	return installs(dir), os.Chmod(dir, 0o755)
}

func (in installs) remove()       { os.RemoveAll(string(in)) }
func (in installs) ranks() string { return filepath.Join(string(in), "ranks") }

// prefix returns where a version is installed. Releases stay there from run to run.
func (in installs) prefix(version string) string {
	if version == "" {
		return filepath.Join(string(in), "new")
	}
	return fmt.Sprintf("/var/tmp/kedge-releases-%d/%s", os.Geteuid(), releases[version])
}

func (in installs) env(tested string, s script) []string {
	env := []string{"PREFIX=" + in.prefix(tested), "RANK_PROGRAMS=" + in.ranks()}
	if s.old != "" {
		env = append(env, "OLD="+in.prefix(s.old))
	}
	return env
}

// prepare installs, side by side, the version under test and those that the scripts ask for.
func (in installs) prepare(tested string, scripts []script) error {
	versions := map[string]bool{tested: true}
	for _, s := range scripts {
		if s.old != "" {
			versions[s.old] = true
		}
	}
	var group errgroup.Group
	for version := range versions {
		group.Go(func() error {
			prefix := in.prefix(version)
			if err := install(version, prefix); err != nil {
				return err
			}
			return command("cc", "-O2", "-Wall", "-Wextra", "-Werror", "-o", filepath.Join(in.ranks(), filepath.Base(prefix)), "test/lib/programs/rank.c",
				"-I"+prefix+"/include", "-L"+prefix+"/lib", "-Wl,-rpath,"+prefix+"/lib", "-lkedge")
		})
	}
	return group.Wait()
}

func install(version, prefix string) error {
	if version == "" {
		return testenv.Make("install", "PREFIX="+prefix)
	}
	if releases[version] == "" {
		return fmt.Errorf("there is no release %s", version)
	}
	return command("test/run/install-commit", releases[version], prefix)
}

func command(name string, args ...string) error {
	cmd := exec.Command(name, args...)
	cmd.Dir = testenv.Path()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, bytes.TrimSpace(out))
	}
	return nil
}
