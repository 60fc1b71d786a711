package facts

import (
	"cmp"
	"sync"

	"halyard.example/kedge/internal/format/pb"
)

// Progress follows how far one allocation has got the job. It is safe for concurrent use.
type Progress struct {
	mu       sync.Mutex
	first    *pb.Status // at its first launch
	advanced bool
	skipped  string // why the last run's saves were
}

// Follow takes in the last status of the allocation's own leader, from the first launch on.
func (p *Progress) Follow(status *pb.Status) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.first = cmp.Or(p.first, status)
	if p.advanced, p.skipped = status != nil && Advanced(p.first, status), ""; status.GetRun().GetSkipped() > 0 && status.Run.Id != p.first.Run.GetId() {
		p.skipped = status.Run.SkipDetail
	}
}

// Saved reports whether a later step has been saved. A save that was open as the job stopped shows only in a newer checkpoint,
// such as the one that the last drain ended with, or the keepers' newest.
func (p *Progress) Saved(newer ...*pb.CheckpointInfo) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	began := Newest(p.first)
	for _, c := range newer {
		if p.first != nil && c.GetId() > began.GetId() && (began == nil || c.Step != began.Step) {
			return true
		}
	}
	return p.advanced
}

// Stored reports whether the store has gained by it too.
func (p *Progress) Stored(last *pb.Status) bool {
	saved := p.Saved(Newest(last))
	p.mu.Lock()
	defer p.mu.Unlock()
	return saved && NewestDurable(last).GetId() > Newest(p.first).GetId()
}

// Lack says what an allocation with no later step has done instead, and whether more time might help.
func (p *Progress) Lack(last *pb.Status) (text string, wantsTime bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if text = "it saved no checkpoint"; p.first != nil && Newest(last).GetId() > Newest(p.first).GetId() {
		text += " of a later step"
	}
	if p.skipped != "" {
		return text + ", as each was skipped: " + p.skipped, false
	}
	return text, true
}
