// Package bench measures what checkpoints cost a job that fills its nodes, with builds of Kedge, other libraries and
// the hardware's floor taking turns. Run leaves a record of each trial, and Report turns records into figures.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/node/affinity"
)

const (
	maxNodes      = 250 // they share one subnet
	minShardBytes = 4 << 10
)

// Config is one experiment. The flags of `kedge bench job` describe its fields.
type Config struct {
	Systems   []string
	AgentArgs []string
	Repeats   int

	Nodes, Ranks, SpareCores int // on this machine; on each node
	Bytes                    int64
	Spread                   float64
	Data                     string
	Step                     time.Duration
	MemoryBound              bool

	Link, Drain                             int64
	ReceiveOnRanks, Diskless, WithoutAVX512 bool

	Window, Idle        time.Duration
	WarmUp, Checkpoints int
	LoseNode            bool

	Hosts                  []string
	Host, StoreHosts, Port int
	NetworkProcess         string
	ShortestGap            time.Duration

	Dir, Store, Records string
}

// bench is this machine's part of an experiment.
type bench struct {
	Config
	systems   []system
	hosts     *hosts
	nodeCores []affinity.Cores // empty on a machine that serves the store
	freeCores affinity.Cores
}

func (c *Config) manyHosts() bool { return len(c.Hosts) > 1 }
func (c *Config) jobHosts() int   { return max(1, len(c.Hosts)) - c.StoreHosts }
func (c *Config) allNodes() int   { return c.Nodes * c.jobHosts() }

// jobPort is the first after those of the first machine and of the store.
func (c *Config) jobPort() int { return c.Port + 1 + len(c.servers()) }

func (c *Config) stateBytes() float64 { return float64(c.Bytes) * float64(c.Ranks*c.allNodes()) }

func invalid(format string, args ...any) error { return errcode.New(errcode.Invalid, format, args...) }

func (c *Config) check() error {
	switch {
	case c.Host < 0 || c.Host >= max(1, len(c.Hosts)) || c.StoreHosts < 0 || c.jobHosts() < 1:
		return invalid("--host must be an index in --hosts, from 0, and --store-hosts must leave a machine for the job")
	case c.allNodes() < 2 || c.Nodes > maxNodes:
		return invalid("the job needs 2 nodes or more, and a machine takes at most %d; correct --nodes", maxNodes)
	case c.Bytes < minShardBytes || !(c.Spread >= 0 && c.Spread <= 0.9):
		return invalid("--size must be at least 4KiB, and --spread from 0 to 0.9")
	case min(c.Repeats, c.Ranks) < 1 || min(c.WarmUp, c.Checkpoints, c.SpareCores) < 0:
		return invalid("--repeats and --ranks-per-node must be positive, and no count can be negative")
	case c.Step <= 0 || min(c.Window, cmp.Or(c.Idle, c.Window)) < 2*c.Step:
		return invalid("--step must be positive, and --window and --idle at least twice as long")
	case c.manyHosts() && c.Link > 0:
		return invalid("--link needs the job to be on one machine")
	case c.manyHosts() && c.Records == "":
		return invalid("several machines need --records")
	case len(c.servers()) > 0 && (os.Getenv(keyIDEnv) == "" || os.Getenv(secretEnv) == ""):
		return invalid("a served store needs the same %s and %s on every machine; make up a new pair", keyIDEnv, secretEnv)
	}
	return nil
}

func (b *bench) divideCores() error {
	all, err := affinity.Of(os.Getpid())
	if err != nil || b.Host >= b.jobHosts() {
		return err
	}
	each := b.Ranks + b.SpareCores
	if max(b.Ranks, b.SpareCores) > len(all) || each*b.Nodes > len(all) {
		return invalid("the nodes need more than this machine's %d cores; lower --nodes, --ranks-per-node or --spare-cores", len(all))
	}
	b.nodeCores, b.freeCores = slices.Collect(slices.Chunk(all[:each*b.Nodes], each)), all[each*b.Nodes:]
	if len(b.freeCores) == 0 {
		return nil
	}
	return b.freeCores.Confine()
}

// Run makes the trials, and returns this machine's records of those that ended well.
func Run(ctx context.Context, cfg Config, progress io.Writer) (records []*Record, err error) {
	b := &bench{Config: cfg}
	if err := b.check(); err != nil {
		return nil, err
	}
	for _, spec := range b.Systems {
		s, err := parseSystem(spec, &b.Config)
		if err != nil {
			return nil, err
		}
		b.systems = append(b.systems, s)
	}
	dir, err := os.MkdirTemp(b.Dir, "kedge-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := b.prepare(ctx, dir); err != nil {
		return nil, err
	}
	if b.hosts, err = joinHosts(ctx, &b.Config); err != nil {
		return nil, err
	}
	defer b.hosts.close()
	var failed error
	for turn := range b.Repeats * len(b.systems) {
		s, began := b.systems[turn%len(b.systems)], time.Now()
		record, err := b.try(ctx, s, turn)
		if err == nil {
			records = append(records, record)
			err = record.write(b.Records)
		}
		if err != nil {
			failed = errors.Join(failed, fmt.Errorf("%s: %w", s.name, err))
			if b.manyHosts() || ctx.Err() != nil {
				break
			}
		}
		fmt.Fprintf(progress, "trial %d of %d, %s: %.0f s\n", turn+1, b.Repeats*len(b.systems), s.name, time.Since(began).Seconds())
	}
	return records, failed
}

// prepare puts all that the job's user has to read in dir, which becomes Dir.
func (b *bench) prepare(ctx context.Context, dir string) (err error) {
	// The throttle knows the store's files by the names that the kernel gives them.
	if dir, err = vfs.Abs(dir); err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return err
	}
	b.Dir = dir
	if b.Data != "ocean" && b.Data != "noise" {
		sample, err := os.ReadFile(b.Data)
		if err != nil || len(sample) == 0 || len(sample)%8 != 0 {
			return errors.Join(invalid("--data takes ocean, noise, or a file of big-endian float64 values"), err)
		}
		b.Data = filepath.Join(dir, "sample")
		if err := os.WriteFile(b.Data, sample, 0o644); err != nil {
			return err
		}
	}
	if err := errors.Join(os.Chmod(dir, 0o755), b.compile(ctx)); err != nil {
		return err
	}
	return b.divideCores()
}
