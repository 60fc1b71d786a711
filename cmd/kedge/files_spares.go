package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/adapt/plainfiles"
	"halyard.example/kedge/internal/run/script"
)

// `kedge files save` starts this on each spare.
func init() {
	var ranks int
	var began int64
	cmd := &cobra.Command{
		Use: "lookout DIR SIGN", Hidden: true, Args: cobra.ExactArgs(2),
		Run: func(_ *cobra.Command, args []string) {
			_, unshared := os.Lstat(args[1])
			if path := plainfiles.Unsaved(args[0], ranks, unshared == nil, time.Unix(0, began)); path != "" {
				fmt.Printf("%s%q\n", script.SpareAnswer, path)
			}
		},
	}
	cmd.Flags().IntVar(&ranks, "savers", 0, "the number of ranks that save")
	cmd.Flags().Int64Var(&began, "began", 0, "when the launch did, in nanoseconds")
	root.AddCommand(cmd)
}

// unlessOnSpares returns a process of a save. The first is refused if the launch has written a rank's files on a spare.
func unlessOnSpares(ctx context.Context, p plainfiles.Process, dir string) (plainfiles.Process, error) {
	spares, has := script.FindSpares()
	if !has || p.Index != 0 {
		return p, nil
	}
	kedge, err := os.Executable()
	if err != nil {
		return p, err
	}
	// By this a spare tells whether it shares the directories.
	sign, err := os.MkdirTemp(plainfiles.DirOf(dir, 0)+"/..", ".kedge-sign-")
	if err != nil {
		return p, nil //nolint:nilerr // the save needs that place too, and says what is wrong with it
	}
	defer os.Remove(sign)
	found, err := spares.Ask(ctx, kedge, "lookout", fmt.Sprint("--savers=", p.Count), fmt.Sprint("--began=", spares.Began.UnixNano()), "--", dir, sign)
	if found != "" {
		fmt.Fprintf(os.Stderr, "kedge: the job has written %s, which is a spare\n", found)
		p = p.Unplaced()
	} else if err != nil && ctx.Err() == nil {
		p.Doubt()
	}
	return p, err
}
