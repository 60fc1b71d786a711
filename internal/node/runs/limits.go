package runs

import (
	"errors"
	"fmt"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
)

// share describes the part of the run that is on this node. Its ranks' sizes may be those of different calls.
func (r *run) share() sizing.Job {
	return r.sum(func(k *rank) (int64, bool) { return k.bytes, true })
}

// shareIn describes what the ranks here have brought to one call so far.
func (r *run) shareIn(seq uint64) sizing.Job {
	return r.sum(func(k *rank) (int64, bool) { return k.brought.bytes, k.brought.seq == seq })
}

// brought is the size that a rank has in a call.
type brought struct {
	seq   uint64
	bytes int64
}

func (r *run) sum(size func(*rank) (bytes int64, counts bool)) sizing.Job {
	host := r.host
	job := sizing.Job{Ranks: len(r.ranks), Keep: int(host.keep()), Copies: int(host.saver.Copies()), Diskless: host.held.Disk == nil}
	for _, k := range r.ranks {
		if bytes, counts := size(k); counts {
			job.State += tier.Round(bytes)
			job.Regions, job.RegionText = job.Regions+k.regions, job.RegionText+k.text
		}
	}
	return job
}

// AdmitList implements snapshot.Rank.
func (k *rank) AdmitList(regions, textBytes int64) error {
	host := k.host
	host.Lock()
	defer host.Unlock()
	k.regions, k.text, k.brought = regions, textBytes, brought{seq: k.calls + 1}
	lists := k.run.share().Lists()
	if _, err := k.run.checkLimits(k.run.shareIn(k.brought.seq)); err != nil && lists > 0 {
		k.run.reviewOffers()
		return err
	}
	host.held.Pool.SetAside(lists)
	return nil
}

// checkLimits fails if the node can never hold the checkpoints of that much. Its advice is for all of the node's ranks.
func (r *run) checkLimits(known sizing.Job) (cause string, err error) {
	host, job := r.host, r.share()
	least, room := sizing.Of(known), sizing.Of(job)
	tooSmall := func(flag string, given bool, limit, wanted int64, what string) (string, error) {
		subject, advice := "--"+flag, "set it to"
		if !given {
			subject, advice = "the "+flag+" that the job may use", "give it"
		}
		// Rounded up, so that the figure is enough as printed.
		return flag, errcode.New(errcode.NoRoom, "%s on node %s is %s, which can never hold %s of its ranks' %s: %s %dMiB or more",
			subject, host.Name, units.Size(limit), what, units.Size(r.stateBytes()), advice, (wanted+1<<20-1)>>20)
	}
	what := "one snapshot"
	kept := fmt.Sprintf("%d checkpoints, with replicas,", job.Keep+sizing.Passing)
	if job.Lists() > 0 {
		what = fmt.Sprintf("the lists of %d regions, and %s", job.Regions, what)
	}
	if least.LeastBuffers > host.held.Caps.Memory {
		return tooSmall("memory", !host.held.Caps.AutoMemory, host.held.Caps.Memory, max(least.LeastBuffers, room.LeastBuffers), what)
	}
	if !job.Diskless && least.Disk > host.held.Disk.Capacity() {
		return tooSmall("disk", host.held.Caps.Disk != 0, host.held.Disk.Capacity(), max(least.Disk, room.Disk), kept)
	}
	return "", nil
}

// refuse skips the attempt because a shard was not admitted.
func (at *attempt) refuse(why error) {
	host := at.run.host
	room, capped := errors.AsType[*holdings.NoRoom](why)
	switch {
	case errors.Is(why, errTooManyOpen):
		at.Fail("stalled", "node %s has %d checkpoints that are not saved yet; checkpoint less often, or see what `kedge status` is waiting for", host.Name, maxOpenAttempts)
	case errors.Is(why, errNotItsTurn):
		at.Fail("stalled", "node %s has %v; see what `kedge status` is waiting for, or raise the agent's --disk", host.Name, why)
	case capped && room.Tier == "memory" && host.held.Flushing():
		at.Fail("memory", "node %s has %v while its disk is still writing the last checkpoint; checkpoint less often, or raise the agent's --memory", host.Name, room)
	case capped:
		at.Fail(room.Tier, "node %s has %v while earlier checkpoints are still being saved or kept; checkpoint less often, or raise the agent's --%s", host.Name, room, room.Tier)
	default:
		at.Fail("memory", "node %s has no memory for a snapshot of %s: %v; %s", host.Name, units.Size(at.run.stateBytes()), why, holdings.MemoryAdvice(why))
	}
}

// shortage says what dropping this cluster's copies would free for an attempt that was skipped for cause.
func (host *Host) shortage(cause string) pb.Skip_Shortage {
	switch {
	case cause == "memory" && host.held.Disk == nil:
		return pb.Skip_MEMORY
	case cause == "disk" || cause == "partner":
		return pb.Skip_DISK
	}
	return pb.Skip_NONE
}

// YieldMemory lets go of all that no rank is waiting for. It also skips the open attempts,
// since a checkpoint is worth less than the rank that the kernel would kill for it.
func (host *Host) YieldMemory(why *tier.Shortage) {
	defer host.held.ReturnMemory()
	host.Lock()
	defer host.Unlock()
	host.sources.YieldMemory()
	for _, r := range host.runs {
		for _, k := range r.ranks {
			k.yieldPrefetch()
		}
		for _, at := range r.attempts {
			if len(at.drafts) > 0 {
				at.GiveUp("memory", fmt.Sprintf("node %s gave a snapshot's memory back to the job: %v; %s", host.Name, why, holdings.MemoryAdvice(why)))
			}
		}
	}
}
