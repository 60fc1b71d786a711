package run

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A watched launch runs in a directory of its own, which is removed when it ends. A rank that wakes on a lost node
// then has a working directory in which no name can be opened, made or renamed.

var patternField = regexp.MustCompile(`\{[^{}]*\}`)

// enterLaunchDirectory moves the entries that the patterns name there, and links the others.
// It lies beside the job's directory, so that ".." keeps its meaning.
func enterLaunchDirectory(patterns []string) (leave func() error, err error) {
	home, err := unix.Getwd()
	if err != nil {
		return nil, err
	}
	own, linked := home+".kedge-launch", map[string]bool{}
	leave = func() error {
		entries, err := os.ReadDir(own)
		left := map[string]bool{}
		for _, e := range entries {
			path := filepath.Join(own, e.Name())
			if target, _ := os.Readlink(path); filepath.Dir(target) == home && linked[filepath.Base(target)] {
				left[filepath.Base(target)] = true
				if err = errors.Join(err, os.Remove(path)); filepath.Base(target) != e.Name() {
					err = errors.Join(err, os.Rename(target, filepath.Join(home, e.Name())))
				}
			} else {
				left[e.Name()] = true
				err = errors.Join(err, os.Rename(path, filepath.Join(home, e.Name())))
			}
		}
		for name := range linked {
			if !left[name] { // the program has deleted it
				_ = os.Remove(filepath.Join(home, name))
			}
		}
		return errors.Join(err, os.Chdir(home), os.Setenv("PWD", home), os.RemoveAll(own))
	}
	if _, err := os.Stat(own); err == nil { // a `kedge run` was killed
		if err := leave(); err != nil {
			return nil, err
		}
	}
	entries, err := os.ReadDir(home)
	if err = errors.Join(err, os.Mkdir(own, 0o755)); err != nil {
		return nil, err
	}
	for _, e := range entries {
		isNamed := func(pattern string) bool {
			first, _, _ := strings.Cut(filepath.Clean(pattern), "/")
			is, _ := filepath.Match(patternField.ReplaceAllString(first, "*")+"*", e.Name())
			return is
		}
		from, to := filepath.Join(home, e.Name()), filepath.Join(own, e.Name())
		if slices.ContainsFunc(patterns, isNamed) || strings.Contains(e.Name(), "kedge") {
			err = errors.Join(err, os.Rename(from, to))
		} else {
			linked[e.Name()], err = true, errors.Join(err, os.Symlink(from, to))
		}
	}
	return leave, errors.Join(err, os.Chdir(own), os.Setenv("PWD", own))
}
