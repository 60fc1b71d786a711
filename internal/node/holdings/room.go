package holdings

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/tier"
)

// NoRoom is tier.ErrFull with the tier and the figures.
type NoRoom struct {
	Tier              string // also the name of its flag
	need, used, limit int64
}

func (e *NoRoom) Unwrap() error { return tier.ErrFull }

func (e *NoRoom) Error() string {
	text := fmt.Sprintf("no room in %s for %s more, with %s of %s in use", e.Tier, units.Size(e.need), units.Size(e.used), units.Size(e.limit))
	if e.Tier == "memory" && e.used+e.need <= e.limit {
		text += ", beside the room for a restore"
	}
	return text
}

func ExplainFull(err error, name string, need int64, usage func() (used, limit int64)) error {
	if _, system := errors.AsType[*tier.Shortage](err); system || errors.Is(err, tier.ErrBacklog) || !errors.Is(err, tier.ErrFull) {
		return err
	}
	used, limit := usage()
	return &NoRoom{name, need, used, limit}
}

// memoryFull explains why memory has no room for a copy, if that is what err says.
func (set *Set) memoryFull(err error, need int64) error {
	if _, system := errors.AsType[*tier.Shortage](err); system {
		return fmt.Errorf("no room in memory for %s more, as %w", units.Size(need), err)
	}
	return ExplainFull(err, "memory", need, set.Pool.Usage)
}

// diskFull explains why the disk has no room for a shard.
func (set *Set) diskFull(need int64) error {
	err := ExplainFull(tier.ErrFull, "disk", need, set.Disk.Usage)
	var others int64
	for _, bytes := range set.Disk.Others() {
		others += bytes
	}
	if others == 0 || set.Caps.Disk != 0 {
		return err
	}
	return fmt.Errorf("%w, beside %s of other jobs' copies in %s", err, units.Size(others), set.Caps.Dir)
}

// KeeperRoom returns the bytes of copies that the node could hold in all, if no ranks were to return.
func (set *Set) KeeperRoom() int64 {
	if set.Disk == nil {
		return tier.LeftoverOf(set.Pool).Room()
	}
	_, limit := set.Disk.Usage()
	return limit
}

// refusalRest spaces the refusals that count. Each wakes the calls that wait for room, which are then refused again.
const refusalRest = 100 * time.Millisecond

// refusals counts for pb.Usage.
type refusals struct {
	count atomic.Uint64
	last  atomic.Pointer[time.Time]
}

// noteRefusal tells the leader if a bundle found no room, and none is about to come free. It needs no lock.
func (set *Set) noteRefusal(r *refusals, err error) {
	now := time.Now()
	if !errors.Is(err, tier.ErrFull) || set.removing.Load() > 0 {
		return
	}
	if last := r.last.Load(); (last == nil || now.Sub(*last) > refusalRest) && r.last.CompareAndSwap(last, &now) {
		r.count.Add(1)
		set.Notify()
	}
}

// CanMakeRoom reports whether copies that the store has take the room that a shard has lacked. The caller holds the board's lock.
func (set *Set) CanMakeRoom(full error) bool {
	room, capped := errors.AsType[*NoRoom](full)
	return capped && (room.Tier == "disk" || set.Disk == nil) && len(set.Orders.Dispensable) > 0
}

func MemoryAdvice(why error) string {
	if rlimit.IsNamed(why) {
		return "raise that limit for the agent, as `kedge doctor --state` says"
	}
	if errors.Is(why, tier.ErrBacklog) {
		return "checkpoint less often, or give the agent a --memory that holds more"
	}
	if _, system := errors.AsType[*tier.Shortage](why); errors.Is(why, tier.ErrFull) && !system {
		return "raise the agent's --memory"
	}
	return "give the job more memory, or more nodes"
}
