// Command kedge is the checkpoint service and its tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Each command's file adds its command to root.
var root = &cobra.Command{
	Use:           "kedge",
	Short:         "Checkpoints for large simulations",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "kedge:", err)
		os.Exit(1)
	}
}
