// Package campaign measures what a whole campaign loses: several allocations of a coupled model, with faults, under a
// scheduler and a person that it plays itself. It runs a site in small on one machine, with each system's real programs,
// and times them from outside. journal/campaign.md says why it is built as it is.
//
// To add a fault, give it a Harm and an entry in a Schedule. To add a system, give it a back end in rig/ and a system.
package campaign

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// TrialVerb is the hidden command under `kedge bench` that calls Trial.
const TrialVerb = "campaign-trial"

// Config is what all trials of an experiment share. The flags of `kedge bench campaign` describe its fields.
type Config struct {
	Schedule string        `json:"schedule"`
	Site     Site          `json:"site"`
	Scale    float64       `json:"scale"`
	Nodes    int           `json:"nodes"`
	Racks    int           `json:"racks"`
	Spares   int           `json:"spares"` // negative for the schedule's
	Bytes    int64         `json:"bytes_per_node"`
	Data     string        `json:"data,omitempty"`
	Interval time.Duration `json:"interval_ns,omitempty"` // 0 for each system's own
	Flush    int           `json:"scr_flush,omitempty"`
	RunArgs  []string      `json:"run_args,omitempty"`
	Dir      string        `json:"-"`
	Records  string        `json:"records,omitempty"`
}

// Defaults is the campaign that the project's figures come from.
func Defaults() Config {
	return Config{Schedule: "ordinary", Site: Halyard, Scale: 150, Nodes: 64, Racks: 8, Spares: -1, Bytes: 2e6, Dir: "/var/tmp"}
}

// Request is one trial.
type Request struct {
	Config
	System string `json:"system"`
	Seed   uint64 `json:"seed"`
	Rig    string `json:"rig,omitempty"` // its directory
}

func (c Config) rackSize() int { return c.Nodes / c.Racks }

func (c Config) spares() int {
	if c.Spares >= 0 {
		return c.Spares
	}
	return c.rackSize() + Schedules[c.Schedule].SpareNodes
}

// interval is Kedge's, scaled.
func (c Config) interval() time.Duration {
	return times(1/c.Scale, cmp.Or(c.Interval, c.Site.Interval))
}

func (c Config) linkRate() int64 { return int64(float64(c.Bytes) * c.Scale / c.Site.Link.Seconds()) }

func (c Config) storeRate() int64 {
	return int64(float64(c.Bytes) * float64(c.Nodes) * c.Scale / c.Site.Store.Seconds())
}

func invalid(format string, args ...any) error { return errcode.New(errcode.Invalid, format, args...) }

// plainPath matches what Open MPI, SCR and PATH all take as one word.
var plainPath = regexp.MustCompile(`^[\w/.+-]{1,60}$`)

func (c Config) check(systems []string) error {
	const fewestRacks, mostNodes = 2 * racksInRow, 1000
	_, known := Schedules[c.Schedule]
	switch {
	case !known:
		return invalid("there is no schedule %q; they are %s", c.Schedule, strings.Join(slices.Sorted(maps.Keys(Schedules)), ", "))
	case c.Racks < fewestRacks || c.Nodes < c.Racks || c.Nodes%c.Racks != 0:
		return invalid("--racks must be at least %d, and --nodes a multiple of it", fewestRacks)
	case c.Nodes > mostNodes || c.Spares > mostNodes:
		return invalid("--nodes and --spares can be %d at most", mostNodes)
	case !(c.Scale >= 1 && c.Scale <= 1000) || c.Bytes < 100e3:
		return invalid("--scale must be from 1 to 1000, and --size at least 100kB")
	case c.Site.Allocation < 6*c.Site.Store || min(c.Site.SetUp, c.Site.Queue, c.Interval) < 0 || c.Flush < 0:
		return invalid("--allocation-time must be at least %v, and no time or count can be negative", 6*c.Site.Store)
	case c.Site.Link < time.Second || c.Site.Link > c.Site.Store:
		return invalid("--link-time must be from 1s to %v", c.Site.Store)
	case !plainPath.MatchString(c.Dir):
		return invalid("--dir must be a short path of letters, digits and dots, since sockets and Open MPI take no other")
	}
	for _, text := range systems {
		if _, err := parseSpec(text); err != nil {
			return err
		}
	}
	if _, err := c.sample(); err != nil {
		return err
	}
	if os.Geteuid() != 0 {
		return invalid("a campaign needs root, to give each node a network and a disk of its own")
	}
	return nil
}

// Run makes a trial of each system with each seed, in turn. It returns the results of those that came to an end.
func Run(ctx context.Context, cfg Config, systems []string, seeds []uint, progress io.Writer) (results []*Result, err error) {
	if cfg.Dir, err = vfs.Real(cfg.Dir); err != nil {
		return nil, err
	}
	if err := cfg.check(systems); err != nil {
		return nil, err
	}
	if cfg.Records != "" {
		if err := os.MkdirAll(cfg.Records, 0o755); err != nil {
			return nil, err
		}
		if cfg.Records, err = vfs.Real(cfg.Records); err != nil {
			return nil, err
		}
	}
	var failed error
	for _, seed := range seeds {
		for _, system := range systems {
			result, err := isolate(ctx, Request{Config: cfg, System: system, Seed: uint64(seed)}, progress)
			if err == nil {
				results, err = append(results, result), result.check()
			}
			if err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s with seed %d: %w", system, seed, err))
			}
			if ctx.Err() != nil {
				return results, failed
			}
		}
	}
	return results, failed
}

// isolate runs a trial in a process with its own mounts, network and process IDs. All that it makes ends with it.
func isolate(ctx context.Context, r Request, progress io.Writer) (result *Result, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if r.Rig, err = os.MkdirTemp(r.Dir, "campaign"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.Rig)) }()
	if r.Records != "" {
		if r.Records, err = os.MkdirTemp(r.Records, fmt.Sprint(r.Schedule, "-", r.Seed, "-")); err != nil {
			return nil, err
		}
	}
	request, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	// The shell stays as process 1, to reap orphans.
	cmd := exec.CommandContext(ctx, "unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
		"sh", "-c", `"$@"; exit`, "sh", self, "bench", TrialVerb)
	cmd.Env, cmd.SysProcAttr = []string{"PATH=" + searchPath()}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	cmd.Stdin, cmd.Stderr = bytes.NewReader(request), progress
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("the trial has failed (%w); --records keeps the job's log", err)
	}
	return result, json.Unmarshal(out, &result)
}

// Trial reads a Request, carries it out, and writes the Result. Only isolate may start it.
func Trial(ctx context.Context, in io.Reader, out, progress io.Writer) error {
	t := &trial{clock: newClock(), progress: progress}
	if err := json.NewDecoder(in).Decode(&t.Request); err != nil || os.Getppid() != 1 {
		return invalid("only `kedge bench campaign` can start a trial")
	}
	s, err := parseSpec(t.System)
	if err != nil {
		return err
	}
	t.site, t.schedule, t.system = t.Site.scaled(t.Scale), Schedules[t.Schedule], t.systemOf(s)
	log, err := os.OpenFile(t.recordPath("job.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	t.log = log
	if err := t.buildRig(ctx); err != nil {
		return err
	}
	if err := errors.Join(t.system.prepare(ctx), unbroken{t}.prepare(ctx)); err != nil {
		return err
	}
	result, err := t.measure(ctx)
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(result)
}

func (t *trial) recordPath(name string) string { return filepath.Join(cmp.Or(t.Records, t.Rig), name) }

func (t *trial) measure(ctx context.Context) (*Result, error) {
	err := t.campaign(ctx)
	events, _ := t.clock.record()
	record, unwritten := json.Marshal(events)
	if err := errors.Join(err, unwritten, os.WriteFile(t.recordPath("events.json"), record, 0o644)); err != nil {
		return nil, err
	}
	digests := ofKind(events, digested)
	if len(digests) == 0 {
		return nil, errors.New("the job did not resume in its last allocation")
	}
	r := &Result{Request: t.Request, Digest: digests[0].Text, Faults: t.strikes, Acts: t.acts, Store: t.storeBytes}
	r.Rig, r.Spares, r.Packing = "", t.spares(), float64(t.Bytes)*float64(t.Nodes)/float64(max(1, t.lastRead))
	k, isKedge := t.system.(kedge)
	if k.smallJobs { // the last allocation has read the keepers
		r.Packing = k.listedPacking(ctx)
	}
	if isKedge {
		r.OwnFigures = k.ownFigures(ctx)
	}
	stepTime, digest, err := t.runUnbroken(ctx, digests[0].N)
	if err != nil {
		return nil, err
	}
	r.UnbrokenDigest = digest
	l, err := book(events, t.site, stepTime)
	if err != nil {
		return nil, err
	}
	if r.add(l, isKedge); isKedge {
		r.Plan = r.planCommand()
	}
	return r, nil
}
