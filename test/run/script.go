package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/test/testenv"
)

// A script's header may ask for an earlier release, and may say how long it takes, so that the long ones start first.
// The few that measure time may ask to run alone, before all others. Those that write gigabytes say so.
var (
	oldRelease = regexp.MustCompile(`OLD is release (\d\.\d)`)
	runsAlone  = regexp.MustCompile(`(?m)^# Runs alone`)
	takes      = regexp.MustCompile(`(?m)^# Takes about (\d+) s`)
	writesMuch = regexp.MustCompile(`(?m)^# Writes about \d+ GB`)
)

type script struct {
	path    string
	open    bool
	alone   bool
	bulky   bool
	old     string
	seconds int
}

func (s script) urgency() int {
	if s.alone {
		return math.MaxInt
	}
	return s.seconds
}

// isLong reports whether -short leaves s out. Without root there is no sandbox, so a bulky script's syncs hold up all the others'.
func (s script) isLong() bool { return s.seconds >= 60 || s.bulky }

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
			s := script{path: path, open: err == nil, alone: runsAlone.Match(text), bulky: writesMuch.Match(text)}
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

// limit is how long a script may take. It outlasts several of the library's waits, so that the one which fails can say so.
const limit = 8 * time.Minute

type outcome struct {
	status  int
	output  string
	took    time.Duration
	cpu     time.Duration
	written int64
}

func (o outcome) cost() string {
	return fmt.Sprintf("%.0fs (%.0f s of CPU, %d MB written)", o.took.Seconds(), o.cpu.Seconds(), o.written/1e6)
}

// run runs the script in a sandbox. If stall is not zero, parts of it are frozen for that long, at random.
func (s script) run(env []string, stall time.Duration) (outcome, error) {
	// Processes that a script leaves behind would hold a pipe open.
	log, err := os.CreateTemp("", "kedge-script.")
	if err != nil {
		return outcome{}, err
	}
	defer os.Remove(log.Name())
	defer log.Close()
	path, err := vfs.Abs(s.path)
	if err != nil {
		return outcome{}, err
	}
	argv := []string{"timeout", "-k", "10", fmt.Sprint(limit.Seconds()), "bash", path}
	if stall > 0 {
		argv = append([]string{testenv.Path("test", "run", "stall"), fmt.Sprint(stall.Seconds())}, argv...)
	}
	// A process that hangs in the kernel would keep its sandbox for ever.
	ctx, cancel := context.WithTimeout(context.Background(), limit+time.Minute)
	defer cancel()
	began := time.Now()
	cmd := exec.CommandContext(ctx, testenv.Path("test", "run", "sandbox"), append([]string{"--net"}, argv...)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(append(os.Environ(), env...), "TEST_CASE="+log.Name()), log, log
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		return outcome{}, err
	}
	text, err := os.ReadFile(log.Name())
	ended := cmd.ProcessState
	return outcome{ended.ExitCode(), string(text), time.Since(began), ended.UserTime() + ended.SystemTime(), ended.SysUsage().(*syscall.Rusage).Oublock * 512}, err
}

const (
	right = 0
	wrong = 1
	// skipped is the status of a script that lacks a package.
	skipped = 77
	// hung is the status of timeout(1), killed that of a script which it had to kill, and stuck that of a killed sandbox.
	hung, killed, stuck = 124, 137, -1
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
	case status == skipped && os.Getenv("CI") != "true":
		return "skipped, for want of a package that `make needs` names", true
	case status == hung || status == killed || status == stuck:
		return "FAILED, since it hung", false
	default:
		return fmt.Sprintf("FAILED in its set-up, with status %d", status), false
	}
}
