package main

import (
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

// stepOption is --step, which names a checkpoint in place of its ID.
type stepOption struct{ step *int64 }

func (o *stepOption) addTo(cmd *cobra.Command, usage string) {
	cmd.Flags().Func("step", usage, func(text string) error {
		n, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
		o.step = &n
		return err
	})
}

// atMostOne checks the arguments of a command that may be given an ID or --step.
func (o *stepOption) atMostOne(cmd *cobra.Command, args []string) error {
	if o.step != nil && len(args) > 0 {
		return errIDOrStep
	}
	return cobra.MaximumNArgs(1)(cmd, args)
}

// exactlyOne is atMostOne for a command that has no default.
func (o *stepOption) exactlyOne(cmd *cobra.Command, args []string) error {
	if o.step == nil && len(args) == 0 {
		return errIDOrStep
	}
	return o.atMostOne(cmd, args)
}

var errIDOrStep = errors.New("give either a checkpoint's ID or --step; `kedge list` shows both")

// resolve returns the ID that find has for the step, or without --step, the one that was given.
func (o *stepOption) resolve(id uint64, find func(step int64) (uint64, error)) (uint64, error) {
	if o.step == nil {
		return id, nil
	}
	return find(*o.step)
}
