package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// A script's header may ask for an earlier release, and may say how long it takes, so that the long ones start first.
var (
	oldRelease = regexp.MustCompile(`OLD is release (\d\.\d)`)
	takes      = regexp.MustCompile(`(?m)^# Takes about (\d+) s`)
)

type script struct {
	path    string
	open    bool
	old     string
	seconds int
}

// find returns the scripts at or under the paths. Other shell files have no "#!" line.
func find(paths ...string) (scripts []script, err error) {
	for _, root := range paths {
		err = errors.Join(err, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			name, isShell := strings.CutSuffix(path, ".sh")
			if err != nil || !isShell {
				return err
			}
			text, err := os.ReadFile(path)
			if err != nil || !strings.HasPrefix(string(text), "#!") {
				return err
			}
			_, err = os.Stat(name + ".open")
			s := script{path: path, open: err == nil}
			if match := oldRelease.FindSubmatch(text); match != nil {
				s.old = string(match[1])
			}
			if match := takes.FindSubmatch(text); match != nil {
				s.seconds, _ = strconv.Atoi(string(match[1]))
			}
			scripts = append(scripts, s)
			return nil
		}))
	}
	return scripts, err
}

func (s script) run(env []string) (status int, output string, err error) {
	// Processes that a script leaves behind would hold a pipe open.
	log, err := os.CreateTemp("", "kedge-script.")
	if err != nil {
		return 0, "", err
	}
	defer os.Remove(log.Name())
	defer log.Close()
	path, err := filepath.Abs(s.path)
	if err != nil {
		return 0, "", err
	}
	cmd := exec.Command("timeout", "-k", "10", "300", "bash", path)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), log, log
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		return 0, "", err
	}
	text, err := os.ReadFile(log.Name())
	return cmd.ProcessState.ExitCode(), string(text), err
}

const (
	right = 0
	wrong = 1
	// hung is the status of timeout(1), and killed that of a script which it had to kill.
	hung, killed = 124, -1
)

func judge(status int, open bool) (verdict string, passed bool) {
	switch {
	case status == right && open:
		return "FAILED, since the open bug no longer shows: remove its .open file, and its known issue", false
	case status == right:
		return "ok", true
	case status == wrong && open:
		return "ok, the open bug shows", true
	case status == wrong:
		return "FAILED, since Kedge did wrong", false
	case status == hung || status == killed:
		return "FAILED, since it hung", false
	default:
		return fmt.Sprintf("FAILED in its set-up, with status %d", status), false
	}
}
