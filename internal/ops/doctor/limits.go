package doctor

import (
	"fmt"
	"runtime"

	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/base/sizing"
)

const (
	// runtimeSpace is the address space that an agent reserves and does not use.
	runtimeSpace = 1536 << 20
	threadStack  = 8 << 20
	// tableBytes is the file in memory that describes a rank's snapshot.
	tableBytes = 9 << 20
)

// limits judges those that the queue has set on this process, for a rank on each core.
func (c Config) limits() (findings []Finding) {
	ranks := int64(runtime.GOMAXPROCS(0))
	threads, buffers := ranks+32, c.room().Buffers
	private := sizing.Working + threads*threadStack
	space := runtimeSpace + private + buffers + ranks*tableBytes
	if c.Diskless {
		private += buffers
	}
	for _, l := range []struct {
		rlimit.Limit
		wanted int64
		who    string
	}{
		{rlimit.AddressSpace, space, "the agent, which maps every rank's buffers,"},
		{rlimit.Data, private, "the agent"},
		{rlimit.FileSize, max(tableBytes, sizing.Job{State: c.State, Ranks: int(ranks), Copies: 1}.Checkpoint()), "a node's checkpoint"},
		{rlimit.OpenFiles, 64 + 8*ranks + 2*int64(c.Nodes), "the agent that leads"},
		{rlimit.Processes, 2*threads + 5*ranks, "the job, with Kedge's threads,"},
	} {
		switch value, set := l.Value(); {
		case set && value < l.wanted:
			findings = append(findings, fail(l.Name, fmt.Sprintf("%v, but %s may need %s", l.Limit, l.who, l.Amount(l.wanted)),
				fmt.Sprintf("raise `%s` in the job's script, or ask the site to", l.Flag)))
		case set:
			findings = append(findings, ok(l.Name, "%v", l.Limit))
		}
	}
	if _, set := rlimit.LockedMemory.Value(); set {
		findings = append(findings, ok(rlimit.LockedMemory.Name, "%v; Kedge's buffers count only in a rank that calls mlockall", rlimit.LockedMemory))
	}
	return findings
}
