package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile("../../" + path)
	require.NoError(t, err)
	return string(text)
}

func TestEveryCommandHasAnExample(t *testing.T) {
	walk(root, func(cmd *cobra.Command) {
		if cmd.Hidden || cmd.IsAdditionalHelpTopicCommand() {
			return
		}
		assert.NotEmpty(t, cmd.Short, cmd.CommandPath())
		assert.Contains(t, examples(cmd), cmd.CommandPath(), "give %s an Example", cmd.CommandPath())
	})
}

func TestExitStatusesAreDistinctAndDocumented(t *testing.T) {
	topic, _, err := root.Find([]string{"exit-status"})
	require.NoError(t, err)
	seen := map[int]bool{}
	for _, e := range exits {
		require.False(t, seen[e.status])
		seen[e.status] = true
		require.Contains(t, topic.Long, fmt.Sprintf("%d  %s\n", e.status, e.meaning))
	}
	for code := errcode.Invalid; code > errcode.System; code-- {
		require.Equal(t, int(1-code), exitStatus(fmt.Errorf("wrapped: %w", errcode.New(code, "x")), false))
	}
	require.Equal(t, 1, exitStatus(errors.New("x"), false))
	require.Equal(t, 130, exitStatus(context.Canceled, true))
	require.Equal(t, 7, exitStatus(errcode.New(errcode.Lost, "x"), true))
}

func TestTheReleaseIsTheMakefiles(t *testing.T) {
	require.Contains(t, read(t, "Makefile"), "VERSION := "+release+"\n")
}
