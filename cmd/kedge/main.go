// Command kedge is the checkpoint service and its tools.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/config"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/launch/standin"
	"halyard.example/kedge/internal/ops/console"
)

// release is the Makefile's VERSION.
const release = "0.7.0"

// Each command's file adds its command to root.
var root = &cobra.Command{
	Use:   "kedge",
	Short: "Checkpoints for large simulations",
	Example: `  kedge demo
  kedge init /scratch/job1
  export KEDGE_STORE=/scratch/job1
  kedge run --spares 2 --agent "--dir /local/kedge" -- srun ./model
  kedge status`,
	Version:       version(),
	SilenceUsage:  true,
	SilenceErrors: true,
}

var groups = []struct {
	title    string
	commands []string
}{
	{"Run a job:", []string{"init", "run", "launch", "rehearse", "agent", "files", "halt", "relaunch", "doctor", "plan"}},
	{"Watch it:", []string{"status", "ensemble", "restore-plan", "events", "dashboard"}},
	{"Manage its checkpoints:", []string{"list", "show", "keep", "pin", "unpin", "verify", "drain", "rollback", "archive", "import", "export", "recover", "rekey", "clean", "reset"}},
	{"Try and measure:", []string{"demo", "local", "ocean", "bench", "chaos", "store"}},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := tick.Start(ctx)
	args, unread := standin.Args()
	if err = cmp.Or(err, unread); err == nil {
		err = execute(ctx, args)
	}
	interrupted := ctx.Err() != nil
	stop()
	if err == nil {
		return
	}
	for text := range strings.SplitSeq("kedge: "+rlimit.Name(err).Error(), "\n") {
		fmt.Fprintln(os.Stderr, console.Printable(strings.ReplaceAll(text, "\t", "    ")))
	}
	os.Exit(exitStatus(err, interrupted))
}

// unstarted has what a command does about an error from before it starts, given its arguments.
var unstarted = map[*cobra.Command]func(cmd *cobra.Command, args []string, cause error){}

// execute runs the command line. An error from before a command starts is the user's to correct.
func execute(ctx context.Context, args []string) error {
	root.SetArgs(args)
	group()
	walk(root, config.AsTyped)
	started := false
	walk(root, func(cmd *cobra.Command) {
		if run := cmd.RunE; run != nil {
			cmd.RunE = func(cmd *cobra.Command, args []string) error {
				started = true
				if err := keepToRehearsal(cmd); err != nil {
					return err
				}
				return run(cmd, args)
			}
		} else if !cmd.Runnable() && cmd.HasParent() && cmd.HasSubCommands() {
			// Otherwise a mistyped subcommand prints the help and succeeds.
			cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
			cmd.Example = examples(cmd)
		}
	})
	cmd, err := root.ExecuteContextC(ctx)
	if report := unstarted[cmd]; err != nil && !started && report != nil {
		_, own, _ := root.Find(args) // it has been found before
		cmd.SetContext(ctx)
		report(cmd, own, err)
	}
	if err != nil && !started && errcode.CodeOf(err) == errcode.System {
		return errcode.New(errcode.Invalid, "%s\nSee `%s --help`.", strings.TrimSpace(err.Error()), cmd.CommandPath())
	}
	return err
}

func group() {
	for _, g := range groups {
		root.AddGroup(&cobra.Group{ID: g.title, Title: g.title})
		for _, cmd := range root.Commands() {
			if slices.Contains(g.commands, cmd.Name()) {
				cmd.GroupID = g.title
			}
		}
	}
}

// examples returns a command's examples, or else those of the commands under it.
func examples(cmd *cobra.Command) string {
	if cmd.Example != "" {
		return cmd.Example
	}
	var all []string
	for _, child := range cmd.Commands() {
		all = append(all, examples(child))
	}
	return strings.Join(all, "\n")
}

// walk visits the commands under cmd, and cmd itself.
func walk(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		walk(child, visit)
	}
}

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				return fmt.Sprintf("%s (%.12s)", release, s.Value)
			}
		}
	}
	return release
}
