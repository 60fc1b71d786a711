package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/adapt/plainfiles"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/store"
)

func init() { root.AddCommand(exportCommand()) }

type exportOptions struct {
	store, region  string
	ranks          []int
	offset, length int64
	json           bool
	by             stepOption
}

func exportCommand() *cobra.Command {
	var o exportOptions
	cmd := &cobra.Command{
		Use:   "export [flags] [ID | --step N] DIR|-",
		Short: "Write a checkpoint as plain files, from the store alone",
		Long: `Write a checkpoint, by default the newest, as plain files in a new or empty directory:
DIR/rank0/regions/NAME, DIR/rank0/files/PATH and DIR/checkpoint.json. Every byte is verified.

No cluster is needed. If one runs, a checkpoint that is only saved is drained first.
With - in place of DIR, one region or file of one rank goes to standard output.`,
		Example: `  kedge export --store /scratch/ocean/store out
  kedge export --rank 0,1 --step 36000 out
  kedge export --rank 3 --region temperature - | od -A d -t f8`,
		Args: cobra.MatchAll(cobra.RangeArgs(1, 2), func(cmd *cobra.Command, args []string) error {
			return o.by.atMostOne(cmd, args[:len(args)-1])
		}),
		RunE: o.run,
	}
	f := cmd.Flags()
	f.StringVar(&o.store, "store", "", "the job's shared store")
	f.IntSliceVar(&o.ranks, "rank", nil, "only these ranks")
	f.StringVar(&o.region, "region", "", "with -: the region or file to write")
	f.Int64Var(&o.offset, "offset", 0, "with -: start at this byte")
	f.Int64Var(&o.length, "length", -1, "with -: write this many bytes; -1 is the rest")
	f.BoolVar(&o.json, "json", false, "print the result as JSON")
	o.by.addTo(cmd, "export the checkpoint of step `N`")
	return cmd
}

// findStep asks the leader, if there is one, since the checkpoint may be only saved.
func (o *exportOptions) findStep(ctx context.Context, step int64) (uint64, error) {
	c, err := console.Open(ctx, console.Options{Store: o.store, Timeout: usualTimeout, Err: os.Stderr})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	return c.FindStep(ctx, step, false)
}

func (o *exportOptions) run(cmd *cobra.Command, args []string) (err error) {
	var id uint64
	if len(args) == 2 {
		if id, err = strconv.ParseUint(args[0], 10, 64); err != nil || id == 0 {
			return errcode.New(errcode.Invalid, "%q is not a checkpoint's ID; `kedge list` shows them", args[0])
		}
	}
	out := args[len(args)-1]
	if _, err := strconv.ParseUint(out, 10, 64); err == nil && id == 0 && o.by.step == nil {
		return errcode.New(errcode.Invalid, "name a directory after the ID, or write ./%s if that is the directory", out)
	} else if out == "-" && (len(o.ranks) != 1 || o.region == "" || o.json) {
		return errcode.New(errcode.Invalid, "standard output takes one region of one rank; give --rank and --region, and no --json")
	} else if out != "-" && (o.region != "" || o.offset != 0 || o.length != -1) {
		return errcode.New(errcode.Invalid, "--region, --offset and --length write to standard output; put - in place of %s", out)
	}
	ctx := store.Persistent(cmd.Context())
	if id, err = o.by.resolve(id, func(step int64) (uint64, error) { return o.findStep(ctx, step) }); err != nil {
		return err
	}
	c, err := plainfiles.OpenDurable(ctx, o.store, id, func(note string) { fmt.Fprintln(os.Stderr, "kedge:", note) })
	if err != nil {
		return err
	}
	defer c.Close()
	if out == "-" {
		return c.Copy(ctx, os.Stdout, o.ranks[0], o.region, o.offset, o.length)
	}
	var summary plainfiles.Summary
	var earlier []plainfiles.Summary
	if len(o.ranks) == 0 {
		summary, earlier, err = plainfiles.ExportAll(ctx, o.store, c, out)
	} else {
		summary, err = plainfiles.Export(ctx, c, o.ranks, out)
	}
	if err != nil {
		return err
	}
	text := fmt.Sprintf("exported %v to %s", summary, out)
	for _, end := range earlier {
		text += fmt.Sprintf(", with %v, whose version its names share", end)
	}
	return printMoved(o.json, summary, text)
}

// printMoved prints the result of export, import or files.
func printMoved(asJSON bool, result any, text string) error {
	if asJSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	_, err := fmt.Println(text)
	return err
}
