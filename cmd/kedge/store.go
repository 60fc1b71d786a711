package main

import (
	"encoding/json"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/lab/s3server"
	"halyard.example/kedge/internal/launch/served"
)

func init() {
	var config s3server.Config
	var listen, credentialsFile string
	serve := &cobra.Command{
		Use:   "serve --dir DIR --rate RATE",
		Short: "Serve a directory as a throttled S3 bucket",
		Long: `Serve a directory as the throttled S3 bucket "kedge", and print its URL for this machine.

All clients share one budget of bandwidth. Requests are signed, but not encrypted, so this
is for tests and benchmarks only. The directory also opens as a store by itself.

Where one machine's network is the limit, start several with the same keys and --servers.
Each serves the whole bucket, and keeps the large files that it is sent. So spread the
clients over them, and give all clients one ?known-as=NAME. A server with no --rate of
its own shares the first's --rate and --knee.`,
		Example: `  kedge store serve --dir /data/store --rate 400MB/s --latency 50ms --credentials-file /data/keys >url &
  kedge init "$(cat url)"`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Keys, err = s3server.EnsureKeys(cmd.Context(), credentialsFile); err != nil {
				return err
			}
			server, err := s3server.New(cmd.Context(), config)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return fmt.Errorf("%w: choose another address with --listen", err)
			}
			fmt.Fprintln(cmd.OutOrStdout(), served.URL(listener.Addr().String(), server.Dir(), credentialsFile))
			return server.Serve(cmd.Context(), listener)
		},
	}
	flags := serve.Flags()
	flags.StringVar(&config.Dir, "dir", "", "the directory that holds the files")
	flags.Var((*units.Rate)(&config.Rate), "rate", "bandwidth for all clients together, such as 400MB/s (default no limit)")
	flags.StringVar(&listen, "listen", "127.0.0.1:0", "HOST:PORT to serve on; port 0 picks one")
	flags.Func("credentials-file", "the `file` with the keys, created if absent (default: $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY)", func(path string) (err error) {
		credentialsFile, err = vfs.Abs(path)
		return err
	})
	flags.StringSliceVar(&config.Servers, "servers", nil, "HOST:PORT of each server, if there are several")
	flags.IntVar(&config.Index, "index", 0, "this server's place in --servers, from 0")
	flags.DurationVar(&config.OpCost, "op-cost", s3server.DefaultOpCost, "time for each operation, which they spend one at a time")
	flags.DurationVar(&config.Latency, "latency", 0, "further time for each operation, which they spend side by side")
	flags.IntVar(&config.Knee, "knee", s3server.DefaultKnee, "transfers at once above which bandwidth falls, to half at 4 times as many; 0 for never")
	flags.Var((*units.Size)(&config.Capacity), "capacity", "size at which the store is full, such as 64GiB (default no limit)")

	group := &cobra.Command{Use: "store", Short: "Run a shared store for tests and benchmarks"}
	group.AddCommand(serve, storeCounters())
	root.AddCommand(group)
}

func storeCounters() *cobra.Command {
	return &cobra.Command{
		Use:     "counters URL",
		Short:   "Print what a served store has read and written since it started, as JSON",
		Example: `  kedge store counters "$(cat url)" | jq .bytes_read`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			counters, err := s3server.ReadCounters(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(counters)
		},
	}
}
