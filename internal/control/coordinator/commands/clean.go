package commands

import (
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// clean makes the newest checkpoint and the pins durable, reads them back, and only
// then has the nodes drop their copies. It answers with the newest, once they have.
func (d *Desk) clean(r *request) poll {
	asked := d.term.Now()
	r.command.Wait = true
	drain := d.drain(r)
	var drained *pb.Answer
	var verified []*pb.Checkpoint
	released := false
	return func() *pb.Answer {
		if released {
			caching := d.copies.Caches.Any() && d.cat.Next.Floor <= d.cat.Released
			if dropping := caching || slices.ContainsFunc(d.fleet.Live(), d.collector.HoldsUnneeded); dropping && d.cat.Running() == nil {
				return nil
			}
			return drained
		}
		if d.runs.ConnectedRanks() > 0 {
			if d.term.Since(asked) < d.fleet.ReconnectTime() {
				return nil // word of its end may be on its way
			}
			return failure(errcode.New(errcode.Invalid, "a run is going on, and restores from the nodes' copies; end it first, for example with `kedge halt`"))
		}
		// It is asked each time, since a whole run may come and go while the pins drain.
		if drained = drain(); drained == nil || drained.Error != "" {
			return drained
		}
		newest, passed := d.cat.Choose(d.copies.Whole)
		switch {
		case d.fleet.AnyAbsent() && (len(passed) > 0 || d.fleet.RecordsMayBeAway()):
			return failure(errcode.New(errcode.Unreachable, "nothing was deleted, since %s may hold part of a newer checkpoint; bring them back, or delete --dir on each node to give that up", fleet.Names(d.fleet.Absent())))
		case d.fleet.RecordsMayBeAway() && slices.ContainsFunc(d.fleet.Live(), d.collector.HoldsUnknown) && (!d.cat.Next.Rebuilt || !d.fleet.AllAnnouncedCame()):
			return failure(errcode.New(errcode.Unreachable, "nothing was deleted, since the nodes have copies that may be of a newer checkpoint, of which only nodes of an earlier allocation know; "+
				"bring those back, or delete --dir on each node to give that up"))
		case !catalog.Secure(newest) || d.cat.Policy().NextDrain(d.copies.Whole) != nil || !d.cat.Flushed(d.cat.Version) || slices.ContainsFunc(d.cat.Checkpoints, d.work.Regaining):
			return nil
		}
		if slices.ContainsFunc(d.cat.Checkpoints, d.copies.Summaries.Awaited) {
			return nil
		}
		// Until the release, damage in the store can be mended from the nodes, even from those that are away now.
		held := slices.DeleteFunc(slices.Clone(d.cat.Checkpoints), func(k *pb.Checkpoint) bool {
			return !k.Durable() || k.Lost() || k.Summarized() || !d.copies.IsLocal(k.Record.Id) && !slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return len(d.copies.Holders(b)) > 0 })
		})
		if r.verification == nil || slices.ContainsFunc(held, func(k *pb.Checkpoint) bool { return !slices.Contains(verified, k) }) {
			d.inspector.Close(r.verification)
			r.verification, verified = d.inspector.NewStoreVerification(held), held
		}
		if !d.inspector.Step(r.verification) {
			return nil
		}
		for _, f := range r.verification.Findings() {
			if !f.Mended {
				return failure(errcode.New(errcode.Unsafe, "nothing was deleted, since the store's copy of checkpoint %d did not verify (%s); run `kedge verify`, and then try again", f.Id, f.Detail))
			}
		}
		if d.fleet.RecordsMayBeAway() && slices.ContainsFunc(d.fleet.Live(), d.collector.HoldsUnknown) {
			if !catalog.PassedOverUnknown(d.cat.Next) { // those copies go once the store log says so
				d.term.Log(d.cat.PassOverUnknown())
			}
			return nil
		}
		if d.cat.Drain.Id != 0 && !d.work.LeaveDrain() { // of an older checkpoint, for the donors' sake
			return nil
		}
		d.runs.EndCurrent()
		d.term.Log(&pb.Entry{Op: &pb.Entry_Release{Release: newest.Record.Id}})
		released = true
		d.term.StepAgain()
		return nil
	}
}
