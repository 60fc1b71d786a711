package ocean

import (
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"halyard.example/kedge/internal/base/errcode"
)

// The ways to checkpoint.
const (
	Auto     = "auto"
	COW      = "cow"
	Deferred = "deferred"
	Copy     = "copy"
	Files    = "files" // without Kedge: each rank blocks while it writes a file to the store
	None     = "none"
)

const (
	maxSide  = 1 << 20
	maxCells = 1 << 42
)

// Config is the same on every rank.
type Config struct {
	Grid
	Steps  int64
	Every  int64 // steps between checkpoints; 0: when the service advises one
	StopAt int64 // 0: never
	Mode   string
	Drain  bool
	Pace   time.Duration
	SetUp  time.Duration // if it is not 0, Kedge remembers the sea floor
	Hosts  []string
	Port   int
}

// Defaults returns the settings of a run without flags.
func Defaults() Config {
	return Config{Grid: Grid{Width: 512, Height: 1024, Seed: 1}, Steps: 1000, Mode: Auto, Port: 17000}
}

// Bind adds a flag for each setting, with its present value as the default.
func (cfg *Config) Bind(flags *pflag.FlagSet) {
	flags.IntVar(&cfg.Width, "width", cfg.Width, "cells from west to east; a cell is 24 bytes of state")
	flags.IntVar(&cfg.Height, "height", cfg.Height, "cells from south to north; ranks take uneven strips of rows")
	flags.Uint64Var(&cfg.Seed, "seed", cfg.Seed, "decides the land, the first state and the strips")
	flags.Int64Var(&cfg.Steps, "steps", cfg.Steps, "the step at which the simulation is finished")
	flags.Int64Var(&cfg.Every, "every", cfg.Every, "steps between checkpoints (default: when the service advises one)")
	flags.Int64Var(&cfg.StopAt, "stop-at", cfg.StopAt, "take a last checkpoint at this step and exit")
	flags.StringVar(&cfg.Mode, "mode", cfg.Mode, "auto, cow, deferred or copy; files for blocking writes to KEDGE_STORE; none for no checkpoints")
	flags.BoolVar(&cfg.Drain, "drain", cfg.Drain, "wait for the last checkpoint to be durable, not only saved")
	flags.DurationVar(&cfg.Pace, "pace", cfg.Pace, "sleep this long in each step, to stand for a larger model")
	flags.DurationVar(&cfg.SetUp, "set-up", cfg.SetUp, "sleep this long while making the sea floor, and have Kedge remember that for a relaunch")
	flags.StringSliceVar(&cfg.Hosts, "hosts", cfg.Hosts, "the machines that the ranks fill in blocks (default: all are on this one)")
	flags.IntVar(&cfg.Port, "port", cfg.Port, "with --hosts, rank r listens on this port plus r")
}

// Args returns the arguments that make the kedge program run a rank with these settings.
func (cfg Config) Args() []string {
	flags, args := pflag.NewFlagSet("", pflag.ContinueOnError), []string{"ocean"}
	cfg.Bind(flags)
	flags.VisitAll(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if flag.Name == "set-up" && cfg.SetUp == 0 { // an earlier release may run the rank
			return
		}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			value = strings.Join(list.GetSlice(), ",")
		}
		args = append(args, "--"+flag.Name+"="+value)
	})
	return args
}

// Check refuses settings with which size ranks cannot run.
func (cfg Config) Check(size int) error {
	switch {
	case !slices.Contains([]string{Auto, COW, Deferred, Copy, Files, None}, cfg.Mode):
		return errcode.New(errcode.Invalid, "there is no mode %q; choose auto, cow, deferred, copy, files or none", cfg.Mode)
	case min(cfg.Width, cfg.Height) < minSide || cfg.Width > maxSide || cfg.Height > maxCells/cfg.Width:
		return errcode.New(errcode.Invalid, "a grid of %d by %d cells is out of range; make each side at least %d, --width at most %d and the whole at most %d cells",
			cfg.Width, cfg.Height, minSide, maxSide, maxCells)
	case cfg.Height < size:
		return errcode.New(errcode.Invalid, "%d ranks cannot share %d rows; raise --height", size, cfg.Height)
	case min(cfg.Steps, cfg.Every, cfg.StopAt, int64(cfg.Pace), int64(cfg.SetUp)) < 0:
		return errcode.New(errcode.Invalid, "--steps, --every, --stop-at, --pace and --set-up cannot be negative")
	case cfg.Mode == None && cfg.StopAt > 0:
		return errcode.New(errcode.Invalid, "--mode none cannot take the last checkpoint that --stop-at needs; leave out one of them")
	case cfg.Mode == Files && cfg.Every == 0:
		return errcode.New(errcode.Invalid, "--mode files has no service to advise it; give --every")
	}
	return nil
}
