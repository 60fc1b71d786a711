package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/run"
	"halyard.example/kedge/internal/run/rehearse"
)

const (
	exitOther       = 1
	exitInterrupted = 130
)

// exits are the exit statuses. Scripts depend on them: add, never renumber.
var exits = []struct {
	status  int
	code    errcode.Code // 0 if no errcode.Code leads to it
	meaning string
}{
	{0, 0, "success"},
	{exitOther, errcode.System, "any other error"},
	{2, errcode.Invalid, "a bad argument, setting or request"},
	{3, errcode.NoAgent, "no agent or leader answers"},
	{4, errcode.Mismatch, "the job, its rank count or its regions differ from the saved ones"},
	{5, errcode.Replaced, "a newer run has replaced this one"},
	{6, errcode.Timeout, "the time ran out; the command may still take effect"},
	{7, errcode.Lost, "a checkpoint is lost, or damage was not mended"},
	{8, errcode.Unreachable, "no allowed checkpoint can be read now"},
	{9, errcode.NoRoom, "a cap can never hold the checkpoint"},
	{10, errcode.Denied, "the job or the store is someone else's"},
	{11, errcode.Unsafe, "going on would put checkpoints at risk"},
	{int(rehearse.BadRestart), 0, "`kedge rehearse`: the restart is bad"},
	{int(rehearse.NotReproducible), 0, "`kedge rehearse`: the job is not reproducible by itself"},
	{int(rehearse.Unproven), 0, "`kedge rehearse`: nothing was proven"},
	{int(run.GaveUp), 0, "`kedge run`: the job kept failing, was ended by another run or a command, or ended without saving its last checkpoint"},
	{int(run.Stopped), 0, "`kedge run`: the job stopped, and the same command resumes it"},
	{exitInterrupted, 0, "interrupted by SIGINT or SIGTERM, at which `kedge run` stops the job instead"},
}

// exitStatus maps an error to its status. An interrupt makes a wait fail as if
// nobody had answered in time, which a script must not take for the truth.
func exitStatus(err error, interrupted bool) int {
	code := errcode.CodeOf(err)
	if interrupted && (errors.Is(err, context.Canceled) || code == errcode.Timeout || code == errcode.NoAgent) {
		return exitInterrupted
	}
	for _, e := range exits {
		if e.code != 0 && e.code == code {
			return e.status
		}
	}
	return exitOther
}

func init() {
	var text strings.Builder
	for _, e := range exits {
		fmt.Fprintf(&text, "%4d  %s\n", e.status, e.meaning)
	}
	root.AddCommand(&cobra.Command{Use: "exit-status", Short: "What each exit status means", Long: "Exit statuses:\n\n" + text.String()})
}
