package runs

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/save"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

var errNotItsTurn = fmt.Errorf("%w beside the earlier checkpoints that are not saved yet", tier.ErrFull)

// leaveRoom fails if a shard would take room that an earlier attempt needs. Attempts are saved in
// order, and a later one gives nothing back until then, so each would wait for the other.
func (at *attempt) leaveRoom(request snapshot.Request) error {
	r, held := at.run, at.run.host.held
	var earlier []*attempt
	for _, other := range r.attempts {
		if other.skip == nil && other.seq < at.seq {
			earlier = append(earlier, other)
		}
	}
	// Its copies also take room on the partners, whose own ranks may be behind. Their disks are taken to be like this one.
	if job := r.share(); request.Required && held.Disk != nil && len(earlier) > 0 &&
		sizing.Of(job).Disk+int64(len(earlier))*job.Checkpoint() > held.Disk.Capacity() {
		return errNotItsTurn
	}
	var owed int64
	for _, k := range r.ranks {
		if slices.ContainsFunc(earlier, k.isAwaitedBy) {
			owed += tier.Round(k.bytes)
		}
	}
	if owed > 0 && request.Taken == nil && held.Pool.Obtainable() < owed+tier.Round(request.Bytes) {
		return holdings.ExplainFull(tier.ErrFull, "memory", request.Bytes, held.Pool.Usage)
	}
	return nil
}

// isAwaitedBy reports whether the rank has yet to be given a buffer for an attempt, and can still come.
func (k *rank) isAwaitedBy(at *attempt) bool {
	return k.connected && (k.calls < at.seq || k.waiting == at.seq) && !slices.ContainsFunc(at.drafts, func(d *save.Draft) bool { return d.Has(k.id) })
}
