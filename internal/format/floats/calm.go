package floats

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// A mask that moves hides a blow-up until the count passes its usual range, and by then the checkpoint before is ruined.
// But NaNs do not heal, so they keep the count from falling as far as it last did. The latest checkpoint at which it
// fell that far is the mask's calm point, which retention keeps. NaNs that do not spread lift the troughs
// only once, and the calm point then moves on. So retention also keeps the base, at which the count last was at its lowest.
//
// Any mask hides a small gain while the number of values changes, as with other halos. The checkpoint before that is then
// its calm point, until an exact comparison has shown no rise.

// maxCalm bounds the calm points of a record, and its bases, each of which may cost a checkpoint's room in the store.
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

// followBase carries a mask's lowest trough on to now, after followMask, and reports whether now is its base.
func followBase(before, now *pb.Floats, exact bool) bool {
	now.Lowest, now.Base = before.Lowest, before.Base
	switch lowest := now.Base == 0 || share(now) <= now.Lowest; {
	case !exact || !lowest:
	case now.Calm == 0:
		now.Base = 0
	case now.Nonfinite < before.Nonfinite:
		now.Lowest = share(now)
		return true
	}
	return false
}

// points are checkpoints' IDs, in order.
type points []uint64

func pointsOf(all []*pb.Floats, point func(*pb.Floats) uint64) (p points) {
	for _, f := range all {
		if point(f) != 0 {
			p = append(p, point(f))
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

// CalmPoints returns those of a record's masks, and their bases.
func CalmPoints(record *pb.Record) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(append(pointsOf(record.Floats, (*pb.Floats).GetCalm), pointsOf(record.Floats, (*pb.Floats).GetBase)...))))
}
