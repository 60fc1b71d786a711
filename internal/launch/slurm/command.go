package slurm

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"

	"halyard.example/kedge/internal/launch/waits"
)

// commandDefaults matches the variables with which a user filters or reshapes the answers of Slurm's commands.
var commandDefaults = regexp.MustCompile(`^(SQUEUE|SCANCEL|SCONTROL)_`)

func command(ctx context.Context, name string, args ...string) (string, error) {
	return commandIn(ctx, "", commandEnv(), name, args...)
}

func commandEnv() []string {
	return append(slices.DeleteFunc(os.Environ(), commandDefaults.MatchString), "SLURM_TIME_FORMAT=%s")
}

func commandIn(ctx context.Context, dir string, env []string, name string, args ...string) (string, error) {
	return commandWith(ctx, dir, env, nil, name, args...)
}

func commandWith(ctx context.Context, dir string, env []string, input io.Reader, name string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, waits.CommandTimeout)
	defer cancel()
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Env, cmd.Stderr, cmd.WaitDelay = dir, env, &complaint, waits.TermGrace // a site's wrapper may leave a child
	cmd.Stdin = input
	out, err := cmd.Output()
	if err != nil {
		err = cmp.Or(ctx.Err(), err)
		return "", fmt.Errorf("%s: %w: %s", cmd, err, bytes.TrimSpace(append(complaint.Bytes(), out...)))
	}
	return string(out), nil
}

func envInt(name string) int {
	n, _ := strconv.Atoi(os.Getenv(name))
	return n
}
