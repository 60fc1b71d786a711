package run

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAShellScriptWithoutErrexitHidesFailures(t *testing.T) {
	script := func(text string) string {
		path := filepath.Join(t.TempDir(), "job")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o700))
		return path
	}
	for _, command := range [][]string{
		{"sh", "-c", "./model; echo -e done"}, {"/bin/bash", script("[ -e done ] || ./model\n")}, {script("#!/usr/bin/env bash\n# set -e\n./model\n")},
		{"bash", script("#!/bin/bash -e\n./model\n")}, {"bash", "--noprofile", script("./model\n")},
		{"bash", "job.sh", "-case"}, {"sh", "-ec", "./model | tee log"}, {"sh", "-ec", "set +e; ./model"},
	} {
		require.True(t, hidesFailures(command), command)
	}
	for _, command := range [][]string{
		{"true"}, {"bash", "-eo", "pipefail", "-c", "./model | tee log"}, {"sh", "-ec", "[ -e done ] || ./model # a | b"},
		{"sh", "-ec", "./model"}, {"sh", "-c", "set -eu; ./model"}, {"bash", "-x", "-e", script("./model\n")}, {script("#!/bin/sh -e\n./model\n")},
		{script("#!/bin/bash\n\nset -o pipefail -o errexit\n")}, {"sh", script("cd run; set -xe\n")}, {script("#!/usr/bin/python3\n")},
	} {
		require.False(t, hidesFailures(command), command)
	}
}
