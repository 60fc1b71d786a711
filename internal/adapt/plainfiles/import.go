package plainfiles

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/store"
)

// ImportOptions name the files to import: an export in Dir, or patterns.
type ImportOptions struct {
	Dir            string
	Regions, Files []string // NAME=PATH, where %d stands for the rank plus First
	First          int
	Ranks          int    // 0: as many as have files
	Step           *int64 // needed with patterns
	Job            string
	Store          string
	Pin            bool
	Force          bool // even if the store has checkpoints
	Edited         bool // the export need not hold what was exported
}

// input is what an import commits.
type input struct {
	Summary
	sources func(rank int) ([]source, error)
}

// share is one process's part of an import, whose files have been looked at. Each takes an equal share of the ranks.
type share struct {
	Summary
	process Process
	options ImportOptions
	shards  map[int][]source
}

func shareOf(p Process, o ImportOptions) (*share, error) {
	in, err := o.input()
	if err != nil {
		return nil, err
	}
	shards := map[int][]source{}
	for rank := range in.Ranks {
		if rank*p.Count/in.Ranks != p.Index {
			continue
		}
		if shards[rank], err = in.sources(rank); err != nil {
			return nil, err
		}
		if name := repeated(shards[rank]); name != "" {
			return nil, errcode.New(errcode.Invalid, "two inputs of rank %d are both named %q; name each with NAME=PATH", rank, name)
		}
		if len(shards[rank]) == 0 && o.Dir == "" {
			return nil, errcode.New(errcode.Invalid, "rank %d has no files to import; check that its directory is whole", rank)
		}
		in.Bytes += total(shards[rank])
	}
	return &share{in.Summary, p, o, shards}, nil
}

// commit makes one checkpoint of the files, and waits until it is durable.
func (in *share) commit(ctx context.Context) (Summary, error) {
	p, o, shards := in.process, in.options, in.shards
	if len(shards) == 0 {
		return in.Summary, nil
	}
	leader, status, err := findReadyCluster(ctx, o.Store, func(string) {})
	if err != nil {
		return Summary{}, fmt.Errorf("an import needs running agents, as under `kedge run`: %w", err)
	}
	defer leader.Close()
	if run := status.Run; run.GetConnected() > 0 && !run.Ended && run.Id != p.run || launchedWithout(ctx, leader.Store(), status) {
		return Summary{}, errcode.New(errcode.Unsafe, "the job is running, and an import would replace that run; stop it first, with `kedge halt`")
	}
	if n := len(status.Checkpoints); n > 0 && p.mark != "" && strings.Contains(status.Checkpoints[n-1].RunId, p.mark) {
		o.Force = true // an earlier launch got as far as its commit
	} else if n > 0 && !o.Force {
		return Summary{}, errcode.New(errcode.Unsafe, "the store already has checkpoints, up to step %d, and the job would resume from the import instead; use another store, or --force", status.Checkpoints[n-1].Step)
	}
	sockets := []string{""}
	if p.Count == 1 {
		sockets = socketsHere(status)
	}
	return interruptible(ctx, func() (Summary, error) { return commit(p, in.Summary, shards, sockets, flagsFor(o.Pin, o.Force)) })
}

// marked names an import's runs after its `kedge run` and its arguments. If that launches it again, it may replace its own checkpoint.
func (p Process) marked(o ImportOptions) Process {
	if launcher := rankenv.Launcher(); launcher != "" && !strings.HasPrefix(p.run, rankenv.UnplacedPrefix) {
		arguments, _ := json.Marshal(o) // it has only numbers and texts
		p.mark = fmt.Sprintf("+import%016x", xxh3.HashString(launcher+string(arguments)))
		p.run += p.mark
	}
	return p
}

// launchedWithout reports whether a `kedge run` has the job, and did not start this command. Its script may have no rank connected between two saves.
func launchedWithout(ctx context.Context, st store.Store, status *pb.Status) bool {
	if !status.Supervised || rankenv.Launched() != "" {
		return false
	}
	told, err := jobstate.Last(ctx, st) // that command may have ended a moment ago
	return err != nil || told == nil || told.State == jobstate.Running || told.State == jobstate.Waiting
}

// descriptorsPerRank is more than an open client holds.
const descriptorsPerRank = 16

// commit hands the ranks over in batches that fit the limit on open files. The
// last batch stays to wait for the checkpoint.
func commit(p Process, summary Summary, shards map[int][]source, sockets []string, flags client.Flags) (Summary, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return summary, err
	}
	var clients []*client.Client
	closeAll := func() error {
		defer func() { clients = nil }()
		return each(len(clients), func(i int) error {
			if clients[i] == nil {
				return nil
			}
			return clients[i].Close()
		})
	}
	defer func() { _ = closeAll() }() // by then, Wait or another error has said how it went
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(shards)), int(max(1, min(limit.Cur/descriptorsPerRank, ranks.Max)))) {
		if err := closeAll(); err != nil {
			return summary, err
		}
		// All open first, so that each node makes one bundle of its ranks.
		clients = make([]*client.Client, len(batch))
		err := each(len(batch), func(i int) (err error) {
			clients[i], err = p.open(summary.Job, sockets[batch[i]*len(sockets)/summary.Ranks], batch[i], summary.Ranks)
			if err == nil && batch[i] == 0 {
				err = clients[i].Label(summary.Label)
			}
			return err
		})
		if err == nil {
			err = each(len(batch), func(i int) error {
				if err := take(clients[i], shards[batch[i]], summary.Step, flags); !errors.Is(err, client.ErrUnrecorded) {
					return err
				}
				return nil // an import waits for the store anyway
			})
		}
		if errors.Is(err, client.ErrNoRoom) && p.Count == 1 {
			return summary, fmt.Errorf("%w; or spread the import over the nodes, as in: srun kedge import", err)
		} else if err != nil {
			return summary, err
		}
	}
	var id atomic.Uint64
	err := each(len(clients), func(i int) error {
		info, err := clients[i].Wait(client.Durable, client.Forever)
		id.Store(info.ID)
		return err
	})
	summary.ID = id.Load()
	return summary, err
}

// handshakes is how many ranks talk to their agents at once. Each exchange is mostly waiting.
const handshakes = 64

// each calls do for 0 to n-1, several at a time, and returns the first error.
func each(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(handshakes)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// socketsHere returns the agents on this machine: all of a local cluster's.
func socketsHere(status *pb.Status) (sockets []string) {
	here, _ := os.Hostname()
	for _, n := range status.Nodes {
		if n.Up && n.Hello.Host == here {
			sockets = append(sockets, n.Hello.Socket)
		}
	}
	if sockets == nil {
		return []string{""}
	}
	slices.Sort(sockets)
	return sockets
}

func repeated(sources []source) string {
	seen := map[string]bool{}
	for _, s := range sources {
		if seen[s.name] {
			return s.name
		}
		seen[s.name] = true
	}
	return ""
}

func (o ImportOptions) input() (in input, err error) {
	switch patterns := len(o.Regions) + len(o.Files); {
	case o.Dir != "" && (patterns > 0 || o.Ranks != 0):
		return in, errcode.New(errcode.Invalid, "give either the directory of an export, or --region, --file and --ranks; quote a pattern so that it stays one word")
	case o.Dir != "":
		if o.Dir, err = vfs.Abs(o.Dir); err == nil {
			in.Summary, err = readSummary(o.Dir)
		}
		if _, missing := os.Lstat(filepath.Join(o.Dir, rankDir(0), contentsName)); missing == nil && in.ID != 0 {
			in.Listed = true // whatever a damaged summary says
		}
		if err == nil && !o.Edited {
			err = checkSummary(o.Dir, in.Summary)
		}
		// The pin that keeps a launch from such a set is not part of an export.
		if doubt := watchedPart(o.Dir, 0).Doubt(); err == nil && doubt != "" && !o.Edited {
			err = errcode.New(errcode.Unsafe, "%s. Export the checkpoint that was pinned before it, or give --edited if you know that this set is whole", doubt)
		}
		exported := in.Summary
		in.sources = func(rank int) ([]source, error) {
			dir := filepath.Join(o.Dir, rankDir(rank))
			sources, err := exportedSources(dir)
			if err == nil && exported.Listed && !o.Edited {
				err = checkContents(dir, exported.origin(rank))
			}
			return sources, err
		}
	case patterns == 0:
		return in, errcode.New(errcode.Invalid, "nothing to import; give --region NAME=PATH, --file PATH, or the directory of an export")
	case o.Step == nil:
		return in, errcode.New(errcode.Invalid, "give --step, the step that the files were written at")
	default:
		in, err = o.patternInput()
	}
	if err == nil && (in.Ranks < 1 || in.Ranks > ranks.Max) {
		err = errcode.New(errcode.Invalid, "a job has 1 to %d ranks, not %d", ranks.Max, in.Ranks)
	}
	in.Version, in.ID, in.Bytes, in.Listed, in.TakenUnixMs = formatVersion, 0, 0, false, 0
	in.Job, in.Step = cmp.Or(o.Job, in.Job), *cmp.Or(o.Step, &in.Step)
	return in, err
}

func (o ImportOptions) patternInput() (in input, err error) {
	var patterns []pattern
	in.Ranks = o.Ranks
	for i, text := range slices.Concat(o.Regions, o.Files) {
		p, err := parsePattern(text, i >= len(o.Regions))
		if err != nil {
			return in, err
		}
		patterns = append(patterns, p)
		if o.Ranks == 0 && number.MatchString(p.path) {
			n, err := p.count(o.First)
			if err != nil {
				return in, err
			}
			in.Ranks = max(in.Ranks, n)
		}
	}
	in.Ranks = cmp.Or(in.Ranks, 1)
	in.sources = func(rank int) (all []source, _ error) {
		for _, p := range patterns {
			sources, err := p.sources(rank + o.First)
			if err != nil {
				return nil, err
			}
			all = append(all, sources...)
		}
		return all, nil
	}
	return in, nil
}

func exportedSources(dir string) (all []source, _ error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, errcode.New(errcode.Invalid, "%w; only an export of every rank can be imported", err)
	}
	var descriptions map[string]string
	text, err := readList(filepath.Join(dir, describedName), vfs.MaxListing)
	if err == nil {
		err = json.Unmarshal(text, &descriptions)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errcode.New(errcode.Invalid, "%s in %s: %w; correct it, or delete it to import plain bytes", describedName, dir, err)
	}
	for _, kind := range []string{regionsDir, filesDir} {
		sources, err := dirSources(filepath.Join(dir, kind), "")
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, s := range sources {
			if s.file = kind == filesDir; !s.file {
				if s.name, err = regionOf(s.name); err != nil {
					return nil, errcode.New(errcode.Invalid, "%s: %w; write a %% in a region's name as %%25", s.path, err)
				}
				s.description = descriptions[s.name]
			}
			all = append(all, s)
		}
	}
	return all, nil
}
