package main

import (
	"encoding/json"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/standin"
)

func init() {
	var config standin.Config
	var listen, secretFile string
	serve := &cobra.Command{
		Use:   "serve --dir DIR --rate RATE",
		Short: "Serve a directory as a throttled stand-in for a parallel file system",
		Long: `Serve a directory as a throttled stand-in for a parallel file system, and print its URL.

All clients share one bandwidth budget. Server and clients prove to each other
that they know one secret, from KEDGE_STORE_SECRET or KEDGE_STORE_SECRET_FILE.
Several servers form one striped store: kedge://a:7400,b:7400.`,
		Example: `  export KEDGE_STORE_SECRET_FILE=~/.kedge-secret
  kedge store serve --dir /data/store --rate 400MB/s --listen 127.0.0.1:7400 &
  kedge agent --store kedge://127.0.0.1:7400 --dir /local/kedge --domain rack1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Secret, err = store.EnsureSecret(cmd.Context(), secretFile, vfs.Private); err != nil {
				return err
			}
			server, err := standin.New(cmd.Context(), config)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return fmt.Errorf("%w: choose another address with --listen", err)
			}
			fmt.Fprintln(cmd.OutOrStdout(), standin.URL(listener))
			return server.Serve(cmd.Context(), listener)
		},
	}
	flags := serve.Flags()
	flags.StringVar(&config.Dir, "dir", "", "the directory that holds the files")
	flags.Var((*units.Rate)(&config.Rate), "rate", "bandwidth for all clients together, such as 400MB/s (default no limit)")
	flags.StringVar(&listen, "listen", "127.0.0.1:0", "HOST:PORT to serve on; port 0 picks one")
	flags.StringVar(&secretFile, "secret-file", "", "the file with the secret, created if absent (default $"+store.SecretFileEnv+")")
	flags.DurationVar(&config.OpCost, "op-cost", standin.DefaultOpCost, "time for one file operation; they run one at a time")
	flags.IntVar(&config.Knee, "knee", standin.DefaultKnee, "transfers at once above which bandwidth falls, to half at 4 times as many; 0 for never")
	flags.Var((*units.Size)(&config.Capacity), "capacity", "size at which the store is full, such as 64GiB (default no limit)")

	group := &cobra.Command{Use: "store", Short: "Run a shared store for tests and benchmarks"}
	group.AddCommand(serve, storeCounters())
	root.AddCommand(group)
}

func storeCounters() *cobra.Command {
	return &cobra.Command{
		Use:     "counters URL",
		Short:   "Print what a served store has read and written since it started, as JSON",
		Example: `  kedge store counters kedge://a:7400,b:7400 | jq .bytes_read`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := store.Open(args[0])
			if err != nil {
				return err
			}
			defer s.Close()
			counters, err := store.ReadCounters(cmd.Context(), s)
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(counters)
		},
	}
}
