package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// clean makes the newest checkpoint and the pins durable, reads them back, and only
// then has the nodes drop their copies. It answers with the newest, once they have.
func (c *Coordinator) clean(r *request) poll {
	asked := c.now
	r.command.Wait = true
	drain := c.drain(r)
	var drained *pb.Answer
	var verified []*pb.Checkpoint
	released := false
	return func() *pb.Answer {
		if released {
			if c.cat.Running() == nil && slices.ContainsFunc(c.live, c.holdsUnneeded) {
				return nil
			}
			return drained
		}
		if c.connectedRanks() > 0 {
			if c.since(asked) < c.reconnectTime() {
				return nil // word of its end may be on its way
			}
			return failure(errcode.New(errcode.Invalid, "a run is going on, and restores from the nodes' copies; end it first, for example with `kedge halt`"))
		}
		// It is asked each time, since a whole run may come and go while the pins drain.
		if drained = drain(); drained == nil || drained.Error != "" {
			return drained
		}
		newest, passed := c.cat.Choose(c.whole)
		switch {
		case c.anyAbsent() && (len(passed) > 0 || c.recordsMayBeAway()):
			return failure(errcode.New(errcode.Unreachable, "nothing was deleted, since %s may hold part of a newer checkpoint; bring them back, or delete --dir on each node to give that up", names(c.absentNodes())))
		case c.recordsMayBeAway() && slices.ContainsFunc(c.live, c.holdsUnknown) && (!c.cat.Next.Rebuilt || !c.allAnnouncedCame()):
			return failure(errcode.New(errcode.Unreachable, "nothing was deleted, since the nodes have copies that may be of a newer checkpoint, of which only nodes of an earlier allocation know; "+
				"bring those back, or delete --dir on each node to give that up"))
		case !catalog.Secure(newest) || c.cat.NextDrain(c.whole) != nil || !c.cat.Flushed(c.cat.Version) || slices.ContainsFunc(c.cat.Checkpoints, c.regaining):
			return nil
		}
		// Until the release, damage in the store can be mended from the nodes, even from those that are away now.
		held := slices.DeleteFunc(slices.Clone(c.cat.Checkpoints), func(k *pb.Checkpoint) bool {
			return !k.Durable() || k.Lost() || !c.local[k.Record.Id] && !slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return len(c.holders(b)) > 0 })
		})
		if r.verification == nil || slices.ContainsFunc(held, func(k *pb.Checkpoint) bool { return !slices.Contains(verified, k) }) {
			r.verification, verified = c.newStoreVerification(held), held
		}
		if !c.stepVerification(r.verification) {
			return nil
		}
		for _, f := range r.verification.findings {
			if !f.Mended {
				return failure(errcode.New(errcode.Unsafe, "nothing was deleted, since the store's copy of checkpoint %d did not verify (%s); run `kedge verify`, and then try again", f.Id, f.Detail))
			}
		}
		if c.recordsMayBeAway() && slices.ContainsFunc(c.live, c.holdsUnknown) {
			if !catalog.PassedOverUnknown(c.cat.Next) { // those copies go once the store log says so
				c.log(c.cat.PassOverUnknown())
			}
			return nil
		}
		c.endCurrentRun()
		c.log(&pb.Entry{Op: &pb.Entry_Release{Release: newest.Record.Id}})
		released, c.again = true, true
		return nil
	}
}

func (c *Coordinator) holdsUnneeded(n *node) bool {
	return slices.ContainsFunc(n.up.Report.GetHoldings(), func(h *pb.Holding) bool { return !c.stays(h) && (!c.inDoubt || c.accountedFor(h)) })
}
