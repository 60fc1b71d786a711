package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/chaos"
	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/lab/s3server"
	"halyard.example/kedge/internal/launch/local"
)

// modelStart stands for a model's own start-up, during which a new leader writes its first entries to the store.
const modelStart = 3 * time.Second

// StoreConfig describes a run of RunStore.
type StoreConfig struct {
	Config
	Mount    string // a directory to use as the store, in place of the test store
	Binary   string // the agents' program, if it is not this one
	Diskless bool
}

// RunStore times some drains and then a cold restore, each against the store's rate.
func RunStore(ctx context.Context, cfg StoreConfig, out io.Writer) error {
	if cfg.Nodes < 2 || cfg.RanksPerNode < 1 || cfg.Bytes < 1 || cfg.Rate < 1 || cfg.Drains < 1 {
		return errcode.New(errcode.Invalid, "--nodes must be 2 or more, and --ranks-per-node, --size, --rate and --drains must be positive")
	}
	return local.InTempDir(ctx, cfg.Dir, func(dir string) (err error) {
		b := newBench(ctx, cfg.Config, dir, out)
		b.setup.Nodes, b.setup.Store, b.setup.Binary, b.setup.KeepDurable = cfg.Nodes, cfg.Mount, cfg.Binary, 1
		if cfg.Diskless {
			b.setup.Diskless, b.setup.Memory = true, fmt.Sprint(8*b.nodeBytes()+64<<20)
		}
		if cfg.Mount != "" {
			b.setup.StoreRate, b.setup.StoreArgs = "", nil
		}
		if b.record, err = history.Append(b.historyPath()); err != nil {
			return err
		}
		var counted map[string]int64
		stage := func(run func() error) {
			if err == nil {
				err = run()
			}
			if err == nil && cfg.Mount == "" {
				counted, err = b.sayOperations(counted)
			}
		}
		stage(b.startUp)
		for range cfg.Drains {
			stage(b.drainOne)
		}
		counted = nil // the server starts again
		stage(b.restoreOne)
		b.stopRanks()
		if err = errors.Join(err, b.record.Close()); err != nil {
			return err
		}
		return b.check()
	})
}

func (b *bench) check() error {
	options := history.Defaults
	options.Progress += 4 * b.drainTime()
	return chaos.Check([]string{b.historyPath()}, options, b.out)
}

// drainOne counts from the drain's start until the store log lists its checkpoint.
func (b *bench) drainOne() error {
	began := time.Now()
	if err := b.launch("--steps", "1"); err != nil {
		return err
	}
	started, err := b.await("drain", 1, began, nil)
	if err != nil {
		return err
	}
	_, before, err := b.usage()
	if err != nil {
		return err
	}
	ended, err := b.await("durable", 1, began, nil)
	if err != nil {
		return err
	}
	_, after, err := b.usage()
	if err != nil {
		return err
	}
	b.say("drain", "%s; agents took %.2f s a GiB", b.share(float64(ended[0].UnixMs-started[0].UnixMs)/1000), (mean(after)-mean(before))/float64(b.nodeBytes())*(1<<30))
	return b.ranks.Wait()
}

func (b *bench) restoreOne() error {
	restore, err := b.restoreOnEmptyNodes("restore", "--restore-wait", "1m")
	if err != nil {
		return err
	}
	b.say("cold restore", "%s", b.share(figures.Took(restore)))
	return b.ranks.Wait()
}

// restoreOnEmptyNodes begins a new allocation, and returns its first event of the given kinds.
func (b *bench) restoreOnEmptyNodes(outcomes string, agentArgs ...string) (*pb.Event, error) {
	b.stopRanks()
	b.setup.AgentArgs = agentArgs
	if err := b.harm(history.Wipe, b.nodesOf(), func() (err error) {
		if err = errors.Join(b.cluster.Down(), b.cluster.Wipe("all")); err == nil {
			b.cluster, err = local.Up(b.ctx, b.setup)
		}
		return err
	}); err != nil {
		return nil, err
	}
	rpc.Sleep(b.ctx, modelStart)
	began := time.Now()
	if err := b.launch("--steps", "0"); err != nil {
		return nil, err
	}
	events, err := b.await(outcomes, 1, began, nil)
	if err != nil {
		return nil, err
	}
	return events[0], nil
}

func (b *bench) share(seconds float64) string {
	return fmt.Sprintf("%.1f s, %.0f%% of the store's rate", seconds, 100*b.drainTime().Seconds()/seconds)
}

// sayOperations prints what the store has been asked since it had the counts before, and returns the new ones.
func (b *bench) sayOperations(before map[string]int64) (map[string]int64, error) {
	counters, err := s3server.ReadCounters(b.ctx, b.cluster.Store())
	if err != nil {
		return nil, err
	}
	var all float64
	var kinds []string
	for _, name := range slices.Sorted(maps.Keys(counters.ByName)) {
		if each := float64(counters.ByName[name]-before[name]) / float64(b.Nodes); each > 0 {
			all, kinds = all+each, append(kinds, fmt.Sprintf("%.1f %s", each, name))
		}
	}
	b.say("  requests a node", "%.1f: %s", all, strings.Join(kinds, ", "))
	return counters.ByName, nil
}
