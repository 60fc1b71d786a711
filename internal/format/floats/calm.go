package floats

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// A mask that moves hides a blow-up until the count passes its usual range, and by then the checkpoint before is ruined.
// But NaNs do not heal, so they keep the count from falling as far as it last did. The latest checkpoint at which it
// fell that far is the mask's calm point, which retention keeps.

// maxCalm bounds the calm points of a record, each of which may cost a checkpoint's room in the store.
const maxCalm = 3

// followMask carries a mask's troughs on to now, after gains, and reports whether now is a calm point.
func followMask(before, now *pb.Floats, exact bool) bool {
	now.Low, now.Trough, now.Calm = before.Low, before.Trough, before.Calm
	switch {
	case !exact:
	case now.Nonfinite < before.Nonfinite:
		if now.Low = share(now); now.Calm == 0 {
			now.Trough = share(before)
		}
		return now.Low <= now.Trough
	case now.Nonfinite > before.Nonfinite:
		now.Trough = now.Low
	case now.Still == min(settledAfter, now.Falls):
		now.Calm = 0 // at rest, it hides nothing
	}
	return false
}

// points are checkpoints' IDs, in order.
type points []uint64

func calmPoints(all []*pb.Floats) (p points) {
	for _, f := range all {
		if f.Calm != 0 {
			p = append(p, f.Calm)
		}
	}
	slices.Sort(p)
	return slices.Compact(p)
}

// at returns the point for a mask that is calm at checkpoint id. If there is no room for
// another, masks gather at the newest, which frees the older ones.
func (p points) at(id uint64) uint64 {
	if len(p) < maxCalm {
		return id
	}
	return p[len(p)-1]
}

// CalmPoints returns those of a record's masks.
func CalmPoints(record *pb.Record) []uint64 { return calmPoints(record.Floats) }
