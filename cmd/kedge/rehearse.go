package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/run"
	"halyard.example/kedge/internal/run/rehearse"
	"halyard.example/kedge/internal/run/rehearse/audit"
)

func init() { root.AddCommand(rehearseCommand(), rehearsalCommand()) }

func rehearseCommand() *cobra.Command {
	c := rehearse.Config{Say: func(text string) { fmt.Println("kedge rehearse:", console.Printable(text)) }}
	cmd := &cobra.Command{
		Use:   "rehearse [flags] -- COMMAND...",
		Short: "Prove that a job resumes exactly after a node is killed",
		Long: `Prove that a job resumes exactly after a node is killed.

It runs COMMAND unbroken, then again with a killed node, and compares the first and
last checkpoints and every file that it wrote. If they differ, another unbroken run tells a
bad restart from a job that is not reproducible. After a bad restart, short trials name
the variables that were not saved. COMMAND is as for "kedge run". It runs on the nodes
of the Slurm job, or else on this machine.

Each run has its own store and a copy of the working directory, and cannot write
elsewhere, except through ssh, sbatch or the full path of srun. Kedge's settings for the real job are not used.

Exit status: 0 if the restart is exact, 20 if it is bad, 21 if the job is not
reproducible by itself, 22 if nothing was proven, 70 if the job fails unbroken.`,
		Example: `  kedge rehearse --compare 'history/*.nc' -- mpirun -n 4 ./model
  kedge rehearse --checkpoints 4 --resume-ranks 6 -- srun -n 8 ./model
  kedge rehearse --watch 'restart.{step}' --start-from 0 --output 'log={step} ' -- ./model.sh`,
		// This runs before the settings, which name the real job's store, fill in the flag.
		Args: func(cmd *cobra.Command, _ []string) (err error) {
			c.Store, err = cmd.Flags().GetString("store")
			return err
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			c.Command = args
			verdict, err := rehearse.Run(cmd.Context(), c)
			if err == nil && verdict != rehearse.Exact {
				os.Exit(int(verdict))
			}
			return err
		},
	}
	f := cmd.Flags()
	f.SetInterspersed(false)
	f.SortFlags = false
	f.StringArrayVar(&c.Compare, "compare", nil, "files that the resumed job must be seen to write: a file, a directory, or a pattern such as 'history/*.nc'")
	f.StringArrayVar(&c.Ignore, "ignore", nil, "regions or files that may differ, such as a timer: a name or a pattern")
	f.IntVar(&c.Checkpoints, "checkpoints", 0, "stop each run after this many checkpoints (default: run the job to its end)")
	f.IntVar(&c.ResumeRanks, "resume-ranks", 0, "resume on this number of ranks")
	f.StringVar(&c.Dir, "dir", ".", "where to make the copies; in Slurm, every node must see it")
	f.String("store", "", "s3://BUCKET/PREFIX, below which each run gets a store for as long as it lasts (default: a directory)")
	f.BoolVar(&c.Unconfined, "unconfined", false, "your word that the job writes only inside its working directory, for a kernel that cannot enforce it")
	f.BoolVar(&c.UnconfinedModes, "unconfined-modes", false, "your word that the job changes no real file's mode or time, for a machine that can guard only their contents")
	f.IntVar(&c.Ranks, "ranks", 0, "as for kedge run")
	f.BoolVar(&c.Launcher, "launcher", false, "as for kedge run")
	addWatchFlags(f, &c.Watch)
	f.StringArrayVar(&c.Watch.Output, "output", nil, "as for kedge run; these files are compared too")
	f.StringArrayVar(&c.Watch.Series, "output-series", nil, "as for kedge run")
	f.BoolVar(&c.Watch.Flushed, "output-flushed", false, "as for kedge run")
	f.StringVar(&c.Watch.Again, "output-again", "", "as for kedge run")
	f.IntVar(&c.Spares, "spares", 0, "as for kedge run, in Slurm")
	f.StringArrayVar(&c.AgentFlags, "agent", nil, "as for kedge run, in Slurm")
	return cmd
}

// keepToRehearsal refuses another store to a command that a rehearsed script runs. Agents
// would do its writing, and they are not confined.
func keepToRehearsal(cmd *cobra.Command) error {
	own := os.Getenv(run.RehearsalStoreEnv)
	if store, _ := cmd.Flags().GetString("store"); own != "" && store != "" && store != own {
		return errcode.New(errcode.Invalid, "a rehearsal may not use the store %s; rehearse only the command that follows `kedge run --`", store)
	}
	return nil
}

// rehearsalCommand has the commands that a rehearsal starts.
func rehearsalCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rehearsal", Hidden: true}
	add := func(use string, args int, run func(args []string) error) {
		cmd.AddCommand(&cobra.Command{Use: use, Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(args),
			RunE: func(_ *cobra.Command, args []string) error { return run(args) }})
	}
	add("confine DIR TMPDIR COMMAND...", 3, func(a []string) error { return rehearse.Confine(a[0], a[1], a[2:]) })
	add("confine-mounts DIR TMPDIR COMMAND...", 3, func(a []string) error { return rehearse.ConfineMounts(a[0], a[1], a[2:]) })
	add("supervise DIR TMPDIR COMMAND...", 3, func(a []string) error {
		status, err := rehearse.Supervise(a[0], a[1], a[2:])
		if status != 0 {
			os.Exit(status)
		}
		return err
	})
	add("srun GUARD SRUN...", 2, func(a []string) error { return rehearse.Srun(a[0], a[1:]) })
	add("audit MOMENT RANK RANKS", 3, func(a []string) error { return audit.Visit(a[0], a[1], a[2], os.Stdin, os.NewFile(3, "regions")) })
	add("kill SOCKET", 1, func(a []string) error { return rehearse.KillAgent(a[0]) })
	return cmd
}
