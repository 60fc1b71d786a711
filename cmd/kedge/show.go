package main

import (
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/ops/contents"
	"halyard.example/kedge/reader"
)

func init() {
	var store string
	var asJSON bool
	var by stepOption
	cmd := &cobra.Command{
		Use:   "show [ID | --step N]",
		Short: "List a checkpoint's regions, with their types, shapes and sizes",
		Long: `List the arrays, regions and files of a durable checkpoint, by default the newest.

It reads only the store, so no cluster is needed. A global array is listed once, with
its global shape. Anything else has its shape on one rank, and its size on all.`,
		Example: `  kedge show --store /scratch/ocean/store
  kedge show --json --step 36000 | jq -r '.arrays[].name'`,
		Args: by.atMostOne,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var id uint64
			if len(args) > 0 {
				if id, err = console.ParseID(args[0]); err != nil {
					return err
				}
			}
			var c *reader.Checkpoint
			if by.step == nil {
				c, err = reader.Open(cmd.Context(), store, id)
			} else {
				c, err = reader.OpenStep(cmd.Context(), store, *by.step)
			}
			if err != nil {
				return err
			}
			defer c.Close()
			all := contents.Of(c)
			if err := all.AddRegions(cmd.Context(), c); err != nil {
				return err
			} else if asJSON {
				return json.NewEncoder(os.Stdout).Encode(all)
			}
			return all.Print(os.Stdout)
		},
	}
	cmd.Flags().StringVar(&store, "store", "", "the job's shared store (default $KEDGE_STORE)")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	by.addTo(cmd, "show the checkpoint of step `N`")
	root.AddCommand(cmd)
}
