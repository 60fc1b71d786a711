package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

// KeptFor gives the reasons for which a checkpoint is kept.
func KeptFor(k *pb.CheckpointInfo) string {
	// The rule does not speak for a pin whose record is missing.
	if k.Pinned && !slices.Contains(k.KeptFor, "pinned") {
		return strings.Join(append(slices.Clone(k.KeptFor), "pinned"), ", ")
	}
	return cmp.Or(strings.Join(k.KeptFor, ", "), "-")
}

// Notes gives what else a list says of it.
func Notes(k *pb.CheckpointInfo) string {
	var all []string
	if k.PinNote != "" {
		all = append(all, fmt.Sprintf("pinned (%s)", k.PinNote))
	}
	if len(k.BlowUps) > 0 {
		all = append(all, fmt.Sprint("new NaNs or infinities since step ", k.BlowUps[0].Step))
	}
	if k.PassedOver {
		all = append(all, "passed over")
	}
	if k.BundlesUnreachable > 0 {
		all = append(all, Count(k.BundlesUnreachable, "bundle")+" out of reach")
	}
	if k.BundlesShort > 0 {
		all = append(all, Count(k.BundlesShort, "bundle")+" short of copies")
	}
	return strings.Join(all, ", ")
}

// LacksRecord reports whether nothing but its ID is known.
func LacksRecord(k *pb.CheckpointInfo) bool { return k.State == pb.StateLost && k.Size == 0 }
