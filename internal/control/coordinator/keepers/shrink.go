package keepers

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Farewell is the last message for a leaver's session.
type Farewell struct {
	Session uint64
	Message *pb.Down
}

// Shrink starts a SHRINK, and returns the function that moves it on. It may be repeated, as to a new leader.
// Until the one entry that drops the leavers from the roster, nothing is given up, and any doubt calls it off.
func (ke *Keepers) Shrink(wish *pb.Shrink) func() (done bool, err error) {
	begun := false
	var c *choice
	return func() (bool, error) {
		switch {
		case ke.cat.HasKeepers():
			begun = true
			return ke.shrunk() && ke.fleet.Keepers.Follow(ke.cat.Keepers), nil
		case begun && ke.cat.Keepers == nil:
			return true, keepsItsNodes("a run has begun")
		case begun:
			return true, keepsItsNodes(ke.cat.Keepers.CalledOff)
		case !ke.mayJudge():
			c = nil
			return false, nil
		}
		if why := ke.obstacle(); why != "" {
			return true, keepsItsNodes(why)
		}
		if c = ke.choose(c, wish, ke.zones); c.Why != "" {
			return true, keepsItsNodes(c.Why)
		} else if begun = c.Keepers != nil; begun {
			ke.log(c.Keepers, fmt.Sprintf("%d keepers gather what the store lacks", len(c.Keepers.Names)))
		}
		return false, nil
	}
}

// mayJudge reports whether it is known what the store is to get, and every node has its usual role.
func (ke *Keepers) mayJudge() bool {
	return ke.fleet.Keepers.Follow(nil) && ke.fleet.Gathered() && ke.copies.Retaining() && !ke.attempts.Finishing(ke.term.Now())
}

func keepsItsNodes(why string) error {
	return errcode.New(errcode.Unreachable, "the allocation keeps all of its nodes, since %s", why)
}

func (ke *Keepers) log(keepers *pb.Keepers, detail string) {
	ke.term.Log(&pb.Entry{Op: &pb.Entry_Keepers{Keepers: keepers}})
	ke.term.Event(&pb.Event{Kind: "shrink", Detail: detail})
	ke.term.StepAgain()
}

// obstacle says why no node may go, whatever keepers have, or is empty.
func (ke *Keepers) obstacle() string {
	hasRanks := func(n *fleet.Node) bool {
		return slices.ContainsFunc(n.Up().GetReport().GetRuns(), func(r *pb.RunReport) bool { return r.Connected > 0 })
	}
	outOfReach := func(k *pb.Checkpoint) bool {
		return ke.boundForStore(k) && (!ke.copies.Whole(k) || !ke.cat.History().Usable(k))
	}
	switch {
	case ke.cat.HasDonors() || ke.cat.Cession != nil:
		return "a hand-over is under way"
	case slices.ContainsFunc(ke.fleet.Heard(), hasRanks):
		return "ranks are running"
	case ke.cat.RollingBack() || ke.fleet.Behind() || ke.cat.Stored.ResetAt != ke.cat.Next.ResetAt:
		return "the job's history is being changed"
	case slices.ContainsFunc(ke.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() }):
		return "a checkpoint is not saved in two domains"
	case ke.fleet.RecordsMayBeAway() || len(ke.cat.MissingPins()) > 0 || slices.ContainsFunc(ke.cat.Checkpoints, outOfReach):
		return "nodes that are away may have a part of what the store lacks"
	case !slices.ContainsFunc(ke.cat.Checkpoints, ke.boundForStore):
		return "the store lacks nothing"
	}
	return ""
}

// stepShrinking replaces keepers that are lost, and releases the leavers once nothing depends on them.
func (ke *Keepers) stepShrinking() {
	if !ke.cat.Shrinks() || !ke.fleet.Keepers.Follow(ke.cat.Keepers) || !ke.fleet.Gathered() || !ke.copies.Retaining() {
		ke.rechoice = nil
		ke.judge.Reset()
		return
	}
	chosen, why := ke.cat.Keepers, ke.obstacle()
	named := func(n *fleet.Node, name string) bool { return n.Name() == name }
	wish := &pb.Shrink{Stay: chosen.Names, Wanted: ke.wantedNow(chosen), Most: chosen.Most, Grows: chosen.Grows}
	outdated := wish.Wanted > chosen.Wanted || ke.plan.noRoom || !slices.EqualFunc(ke.fleet.Live(), chosen.Names, named)
	if why == "" && (outdated || ke.rechoice != nil) {
		c := ke.choose(ke.rechoice, wish, chosen.GetZones)
		if chosen, why, ke.rechoice = c.Keepers, c.Why, nil; chosen == nil && why == "" {
			ke.rechoice = c
			return
		}
	}
	switch {
	case why != "":
		ke.log(&pb.Keepers{CalledOff: why}, "all nodes stay, since "+why)
	case !slices.Equal(chosen.Names, ke.cat.Keepers.Names):
		ke.log(chosen, fmt.Sprintf("the keepers have changed, and are now %d", len(chosen.Names)))
	case ke.judge.MayGo(ke.hindrance(), ke.collector.ReadsBack):
		ke.release()
	}
}

// hindrance says why the leavers must stay for the votes or the roster, or is empty.
func (ke *Keepers) hindrance() string {
	elsewhere := func(v *pb.Voter) bool { return !ke.roles.Seated(v) || !ke.fleet.Named(v.Name).Keeper() }
	switch {
	case slices.ContainsFunc(ke.roles.Voters(), elsewhere):
		return "the votes are being moved"
	case ke.term.StoreError() != "" || !ke.cat.Flushed(ke.cat.Version):
		return "the store log cannot take the smaller roster yet"
	}
	return ""
}

func (ke *Keepers) release() {
	leavers := ke.fleet.Keepers.Leavers()
	ke.judge.Release(leavers, ke.dismiss)
	ke.fleet.Keepers.DismissLeavers()
	released := proto.CloneOf(ke.cat.Keepers)
	released.Released = ke.cat.Version
	ke.log(released, fmt.Sprintf("the job no longer needs %d of its nodes, and drains from %d", len(leavers), len(released.Names)))
}

func (ke *Keepers) dismiss(session uint64) *pb.Down {
	down := &pb.Down{Term: ke.term.Config().Term, Released: true}
	ke.dismissed = append(ke.dismissed, Farewell{session, down})
	return down
}

// shrunk reports whether the store log lists only the keepers. Until then, a later epoch would wait for half of all the nodes.
func (ke *Keepers) shrunk() bool {
	return ke.cat.HasKeepers() && !ke.cat.Shrinks() && ke.cat.Flushed(ke.cat.Keepers.Released)
}

// TurnsAway reports whether a new session is that of a leaver which has been released, and so is no member's.
func (ke *Keepers) TurnsAway(session uint64, hello *pb.Hello) bool {
	_, keeps := slices.BinarySearch(ke.cat.Keepers.GetNames(), hello.Name)
	if !ke.cat.HasKeepers() || ke.cat.Shrinks() || keeps || hello.Allocation != ke.cat.Stored.Allocation {
		return false
	}
	ke.dismiss(session)
	return true
}

// Released returns the farewells that may go out.
func (ke *Keepers) Released() (farewells []Farewell) {
	if ke.shrunk() || !ke.cat.HasKeepers() && ke.cat.Flushed(ke.cat.Version) {
		farewells, ke.dismissed = ke.dismissed, nil
	}
	return farewells
}
