// Package doctor checks a node and a store before a long run, and says how to
// fix what it finds. It removes whatever it writes.
package doctor

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

// Config has the agent's settings, and the job's size if it is known.
type Config struct {
	Store, Dir, Name, Domain, Topology, Network string
	Peer                                        string // HOST:PORT of a doctor that names this node in turn
	Diskless                                    bool
	Memory                                      int64   // 0: what the state needs
	State                                       int64   // bytes on one node; 0: unknown
	ModelMemory                                 int64   // all that a node's ranks take; 0: only the state
	Compression                                 float64 // 0: none
	Nodes, Keep, Copies                         int
	Sample                                      int64 // the most bytes to move in one measurement
}

// room is what the agent needs with a rank on each core, or nothing if the state is unknown.
func (c Config) room() sizing.Room {
	if c.State == 0 {
		return sizing.Room{}
	}
	return sizing.Of(c.job())
}

func (c Config) job() sizing.Job {
	defaults := agent.Defaults()
	return sizing.Job{
		State: c.State, Ranks: runtime.GOMAXPROCS(0), Keep: cmp.Or(c.Keep, defaults.Keep), Copies: cmp.Or(c.Copies, defaults.Copies), Diskless: c.Diskless, Ratio: c.Compression,
	}
}

// The results of a check.
const (
	OK   = "ok"
	Warn = "warn" // the job would run, but slower or less safely than it could
	Fail = "fail" // the agent would not start, or the job would not be saved
)

// Finding is the result of one check.
type Finding struct {
	Check  string `json:"check"`
	Result string `json:"result"`
	Detail string `json:"detail"`
	Fix    string `json:"fix"`
	// PerSecond is a measured bandwidth in bytes, or 0.
	PerSecond int64 `json:"bytes_per_s"`
}

func ok(check, format string, args ...any) Finding {
	return Finding{Check: check, Result: OK, Detail: fmt.Sprintf(format, args...)}
}

func warn(check, detail, fix string) Finding {
	return Finding{Check: check, Result: Warn, Detail: detail, Fix: fix}
}

func fail(check, detail, fix string) Finding {
	return Finding{Check: check, Result: Fail, Detail: detail, Fix: fix}
}

const (
	leastSample, mostSample = 1 << 20, 4 << 30
	mostCompression         = 1000
)

// Examine runs every check.
func Examine(ctx context.Context, c Config) ([]Finding, error) {
	if c.Nodes < 1 || c.Keep < 0 || c.Copies < 0 {
		return nil, errcode.New(errcode.Invalid, "--nodes, --keep and --copies must be 1 or more")
	} else if c.Sample < leastSample || c.Sample > mostSample {
		return nil, errcode.New(errcode.Invalid, "--sample must be from 1MiB to 4GiB")
	} else if c.Compression != 0 && !(c.Compression >= 1 && c.Compression <= mostCompression) {
		return nil, errcode.New(errcode.Invalid, "--compression is how many times smaller the state gets, from 1 to %d", mostCompression)
	} else if c.ModelMemory != 0 && (c.State == 0 || c.ModelMemory < c.State) {
		return nil, errcode.New(errcode.Invalid, "--model-memory includes the state, so give it with a --state that is no larger")
	}
	limits := c.limits()
	if slices.ContainsFunc(limits, func(f Finding) bool { return f.Result == Fail }) {
		return limits, nil // the measurements could end this process
	}
	memory := tier.ReadMemory() // before the measurements take any
	disk, store := c.disk(ctx), c.store(ctx)
	listed := slices.ContainsFunc(store, func(f Finding) bool { return f.Check == rosterCheck })
	staging := cmp.Or(os.Getenv("KEDGE_STAGING"), "/dev/shm")
	findings := slices.Concat(
		[]Finding{copyOnWrite(), hugePages(setting(hugePagesPath)), yama(setting(yamaPath)), c.domain(listed), c.network(), c.judgeMemory(memory, staging), c.staging(staging)},
		limits, c.work(ctx), disk, store,
	)
	return append(findings, c.priceCore(findings), c.planCommand(findings, memory)), nil
}

// rosterCheck names the finding on the domains that the store lists.
const rosterCheck = "domains"

// domain fails if an agent with these settings would not start. But if the store lists
// agents and no setting was given, they got theirs elsewhere, as a local cluster's do.
func (c Config) domain(listed bool) Finding {
	hostname, _ := os.Hostname() // without one, Locate says that it finds no such node
	name := cmp.Or(c.Name, hostname)
	at, err := topology.Locate(name, c.Domain, c.Topology)
	switch given := c.Domain != "" || c.Topology != ""; {
	case err == nil:
		return ok("domain", "%s is in %s", name, at)
	case !given && listed:
		return ok("domain", "none was given, so only those of the store's agents are checked")
	case !given && c.Nodes == 1:
		return warn("domain", "none is known, which is enough for `kedge run` on this machine alone", "on a cluster, give doctor and the agents the same --domain or --topology")
	}
	return fail("domain", err.Error(), "give doctor and the agents the same --domain or --topology")
}

// roster judges the domains of the last cluster that used the store, if any did.
func roster(ctx context.Context, st store.Store) []Finding {
	entry, err := ledger.ReadView(ctx, st)
	if err != nil {
		return []Finding{fail("store log", err.Error(), "if it is damaged, `kedge recover` goes on from the entry before")}
	}
	domains := map[string]bool{}
	for _, m := range entry.Roster {
		domains[m.Domain] = true
	}
	detail := fmt.Sprintf("the store lists %d nodes; domains: %d", len(entry.Roster), len(domains))
	switch len(domains) {
	case 0:
		return nil
	case 1:
		return []Finding{warn(rosterCheck, detail+", so a checkpoint is saved only once the store has it", "for quicker saves, ask for nodes in three racks or more, and check their --domain")}
	case 2:
		return []Finding{warn(rosterCheck, detail+", so after the loss of one, saves would wait for the store", "ask for nodes in three racks or more")}
	}
	return []Finding{ok(rosterCheck, "%s", detail)}
}
