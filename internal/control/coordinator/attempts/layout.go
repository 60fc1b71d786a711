package attempts

import (
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// chart gives a record its atlas. It returns a skip if the bundles' descriptions
// disagree, or if they leave out what the run should have restored.
func (at *Attempts) chart(run *pb.Run, record *pb.Record, pieces []Piece) *pb.Skip {
	byBundle := map[uint64]Piece{}
	for _, p := range pieces {
		byBundle[p.Bundle.Id] = p
	}
	atlases := make([]*pb.Atlas, len(record.Bundles))
	for position, b := range record.Bundles {
		atlases[position] = byBundle[b.Id].Atlas
	}
	var err error
	record.Atlas, err = arrays.Join(atlases, func(position uint32) string {
		b := record.Bundles[position]
		return fmt.Sprintf("node %s (ranks %.100s)", byBundle[b.Id].Node.Name(), ranks.String(b.Ranks))
	}, at.runs.NewestSaved().GetAtlas())
	if err != nil {
		return &pb.Skip{Cause: "layout", Detail: err.Error()}
	}
	if source := at.cat.Find(run.Restored).GetRecord(); source != nil && run.Branches && run.Verdict.Resharded {
		return at.keepsAll(source, record, pieces, run.Verdict.Unloaded)
	}
	return nil
}

// keepsAll judges the first checkpoint after a restore on another layout, since no rank can tell alone
// whether the run took all that was saved. It may leave out cells, which are land, but no array that it has not loaded.
func (at *Attempts) keepsAll(source, next *pb.Record, pieces []Piece, unloaded []string) *pb.Skip {
	if !slices.ContainsFunc(pieces, func(p Piece) bool { return p.Replaces < source.Id }) {
		return nil
	}
	var uncovered string
	// See client/c/outputs/finished.c.
	finishes := slices.ContainsFunc(next.Atlas.GetArrays(), func(a *pb.Array) bool { return a.Output && strings.HasPrefix(a.Name, ".kedge-finished.") })
	for _, saved := range source.Atlas.GetArrays() {
		if array := arrays.Find(next.Atlas, saved.Name); array == nil && saved.Output && (next.Size < source.Size || finishes) {
			continue // it may be finished, or that of a rank that has gone, and its file stays
		} else if array == nil && (saved.Output || slices.Contains(unloaded, saved.Name)) {
			return &pb.Skip{Cause: "unrestored", Detail: fmt.Sprintf("no rank has the array %q, which checkpoint %d holds; "+
				"restore and save it, or if you mean to drop it, launch with KEDGE_REPLACE=%d", saved.Name, source.Id, source.Id)}
		} else if array.GetUncovered() {
			uncovered = array.Name
		}
	}
	// Kedge cannot tell land from blocks that were left out by mistake.
	if uncovered != "" && (!at.cat.Pinned(source.Id) || at.cat.Releasable(source.Id)) {
		note := fmt.Sprintf("the layout that followed has no block for some cells of %q; unpin this if they are land", uncovered)
		next.Holds = append(next.Holds, &pb.Hold{Id: source.Id, By: at.cat.LastId + 1, Reason: note})
	}
	return nil
}
