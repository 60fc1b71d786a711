package agent

import (
	"errors"
	"fmt"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
)

// workingBytes is about the most that an agent has resident besides its buffers.
const workingBytes = 112 << 20

// MemoryNeed is what an agent with default settings takes, on a node whose ranks protect state bytes.
func MemoryNeed(state int64, diskless bool) int64 {
	if c := Defaults(); diskless {
		return state*int64((c.Keep+1)*c.Copies) + workingBytes
	}
	return tier.LeanBytes(state) + workingBytes
}

// checkLimits fails if the node can never hold the checkpoints that it has to.
func (r *run) checkLimits() (cause string, err error) {
	a := r.a
	var memory, disk int64
	for _, k := range r.ranks {
		memory += tier.Round(k.bytes)
		disk += tier.Footprint(k.bytes)
	}
	tooSmall := func(flag string, given bool, limit, need int64, what string) (string, error) {
		subject, advice := "--"+flag, "set it to"
		if !given {
			subject, advice = "the "+flag+" that the job may use", "give it"
		}
		// Rounded up, so that the figure is enough as printed.
		return flag, fault.New(fault.NoRoom, "%s on node %s is %s, which can never hold %s of its ranks' %s: %s %dMiB or more",
			subject, a.config.Name, units.Size(limit), what, units.Size(r.stateBytes()), advice, (need+1<<20-1)>>20)
	}
	what := "one snapshot"
	if a.disk == nil {
		memory, what = memory*(a.keep()+1)*a.copies(), fmt.Sprintf("%d checkpoints, with replicas,", a.keep()+1)
	}
	if memory > a.config.Memory {
		return tooSmall("memory", !a.config.autoMemory, a.config.Memory, memory, what)
	}
	if need := disk * (a.keep() + 2) * a.copies(); a.disk != nil && need > a.disk.Capacity() {
		return tooSmall("disk", a.config.Disk != 0, a.disk.Capacity(), need, fmt.Sprintf("%d checkpoints, with replicas,", a.keep()+2))
	}
	return "", nil
}

// refuse skips the attempt because a shard was not admitted.
func (at *attempt) refuse(why error) {
	a := at.run.a
	room, capped := errors.AsType[*noRoom](why)
	switch {
	case errors.Is(why, errBacklog):
		at.fail("stalled", "node %s has %d checkpoints that are not saved yet; checkpoint less often, or see what `kedge status` is waiting for", a.config.Name, maxOpenAttempts)
	case capped && room.tier == "memory" && a.flushing():
		at.fail("memory", "node %s has %v while its disk is still writing the last checkpoint; checkpoint less often, or raise the agent's --memory", a.config.Name, room)
	case capped:
		at.fail(room.tier, "node %s has %v while earlier checkpoints are still being saved or kept; checkpoint less often, or raise the agent's --%s", a.config.Name, room, room.tier)
	default:
		at.fail("memory", "node %s has no memory for a snapshot of %s: %v; %s", a.config.Name, units.Size(at.run.stateBytes()), why, memoryAdvice(why))
	}
}

// shortage says what dropping this cluster's copies would free for an attempt that was skipped for cause.
func (a *Agent) shortage(cause string) pb.Skip_Shortage {
	switch {
	case cause == "memory" && !a.config.lean():
		return pb.Skip_MEMORY
	case cause == "disk" || cause == "partner":
		return pb.Skip_DISK
	}
	return pb.Skip_NONE
}

func memoryAdvice(why error) string {
	if _, system := errors.AsType[*tier.Shortage](why); errors.Is(why, tier.ErrFull) && !system {
		return "raise the agent's --memory"
	}
	return "give the job more memory, or more nodes"
}

// yieldMemory skips the open attempts, since a checkpoint is worth less than the rank that the kernel would kill for it.
func (a *Agent) yieldMemory(why *tier.Shortage) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.runs {
		for _, at := range r.attempts {
			if len(at.drafts) > 0 {
				at.giveUp("memory", fmt.Sprintf("node %s gave a snapshot's memory back to the job: %v; %s", a.config.Name, why, memoryAdvice(why)))
			}
		}
	}
}
