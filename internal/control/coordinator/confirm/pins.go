package confirm

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// The nodes keep word of a pin that the store lacked, for as long as they have its copies. If the job saves no more, nothing else on
// their disks would show that a backup of the store is from before the pin.
type pinState struct {
	pins     []uint64 // that the nodes are to keep
	heard    []uint64 // that any node has kept
	relearnt []uint64 // which they keep even before the store log has them again
}

// learnPins takes in those that a node has kept for an earlier epoch.
func (w *Confirmer) learnPins(kept *pb.Notices) {
	for _, id := range kept.GetUndrainedPins() {
		if !slices.Contains(w.heard, id) {
			w.heard = append(w.heard, id)
		}
	}
	if kept.GetEpoch().GetNonce() == w.cat.Stored.Nonce {
		return
	}
	for _, id := range kept.GetUndrainedPins() {
		if change := w.cat.History().PinAgain(id); change != nil {
			w.relearnt = append(w.relearnt, id)
			w.term.Apply(change)
		}
	}
}

func (w *Confirmer) pinsDue() []uint64 {
	return w.cat.History().UndrainedPins(func(k *pb.Checkpoint) bool {
		return slices.Contains(w.heard, k.Record.Id) && w.copies.AnyCopy(k)
	})
}

// stepPins marks the nodes whose orders change with the pins.
func (w *Confirmer) stepPins() {
	pins := slices.DeleteFunc(w.pinsDue(), func(id uint64) bool {
		return !slices.Contains(w.cat.Stored.Pins, id) && !slices.Contains(w.relearnt, id)
	})
	if slices.Equal(pins, w.pins) {
		return
	}
	w.pins = pins
	for _, n := range w.fleet.Heard() {
		n.Touch()
	}
}

// PinRecorded reports whether most of the sound disks that have a checkpoint's record have word of its pin, if they need it.
func (w *Confirmer) PinRecorded(id uint64) bool {
	if !slices.Contains(w.pinsDue(), id) {
		return true
	}
	disks, told := 0, 0
	for n := range w.fleet.Keeping(w.cat.Find(id)) {
		if n.SyncsRecords() && !n.DiskTrouble() {
			if disks++; slices.Contains(n.Up().GetNotices().GetUndrainedPins(), id) {
				told++
			}
		}
	}
	return disks == 0 || 2*told > disks
}
