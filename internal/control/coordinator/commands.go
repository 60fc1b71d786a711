package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// poll returns a command's answer, or nil while it is not finished.
type poll func() *pb.Answer

type request struct {
	id           uint64
	command      *pb.Command
	poll         poll
	version      uint64 // must be confirmed before the answer goes out
	asked        time.Time
	draining     uint64
	verification *verification
}

// Command starts an operator's request. Its answer comes in an Output.
func (c *Coordinator) Command(id uint64, command *pb.Command) {
	c.requests = append(c.requests, &request{id: id, command: command})
}

// Cancel forgets a request that nobody waits for. What it has changed stays changed.
func (c *Coordinator) Cancel(id uint64) {
	c.requests = slices.DeleteFunc(c.requests, func(r *request) bool { return r.id == id })
}

func (c *Coordinator) stepRequests() {
	var open []*request
	for _, r := range c.requests {
		answer := c.stepRequest(r)
		if answer == nil {
			open = append(open, r)
			continue
		}
		if c.out.Answers == nil {
			c.out.Answers = map[uint64]*pb.Answer{}
		}
		c.out.Answers[r.id] = answer
	}
	c.requests = open
}

func (c *Coordinator) stepRequest(r *request) *pb.Answer {
	r.asked = earliest(r.asked, c.now)
	switch verb := r.command.Verb; {
	case c.config.Heir && !c.gathered():
		return nil // a status would show them as down
	case verb == pb.Command_STATUS:
		if r.command.Supervising {
			c.supervised = c.now
		}
		return &pb.Answer{Status: c.status(r.command.Brief)}
	case verb == pb.Command_GIVE_UP:
		c.giveUpNodes(r.command)
		return &pb.Answer{}
	case verb == pb.Command_RECOVER && !c.cat.Recalled:
		c.recover, c.again = true, true
		return nil
	case !c.cat.Active && c.since(c.started) > c.restoreWait():
		return failure(errcode.New(errcode.Unreachable, "the cluster cannot serve yet: %s", c.blocker()))
	case !c.cat.Recalled, c.behind, !c.gathered() && verb != pb.Command_STAGE && verb != pb.Command_HALT:
		return nil
	case r.poll == nil && (c.awaitsJudgement(r.command.RunId) || verb == pb.Command_ROLLBACK && c.savingPin(r.asked)):
		return nil
	}
	if r.poll == nil {
		// The barrier proves that this is still the leader, and the confirmation that its epoch stands.
		c.log(&pb.Entry{Op: &pb.Entry_Barrier{Barrier: true}})
		var err error
		if r.poll, err = c.start(r); err != nil {
			r.poll = answer(failure(err))
		}
		c.needConfirmation()
		r.version, c.again = c.cat.Version, true
	}
	if r.version > c.confirmed {
		return nil
	}
	return r.poll()
}

func failure(err error) *pb.Answer {
	return &pb.Answer{Error: err.Error(), ErrorCode: int32(errcode.CodeOf(err))}
}

func answer(a *pb.Answer) poll { return func() *pb.Answer { return a } }

func (c *Coordinator) start(r *request) (poll, error) {
	command := r.command
	switch command.Verb {
	case pb.Command_LIST:
		return func() *pb.Answer { return &pb.Answer{Checkpoints: c.list()} }, nil
	case pb.Command_RECOVER:
		return c.listOnceLookedAt(), nil
	case pb.Command_PLAN_RESTORE:
		plan, err := c.planRestore(command.AssumeDead)
		return answer(&pb.Answer{Plan: plan}), err
	case pb.Command_PIN, pb.Command_UNPIN, pb.Command_ROLLBACK, pb.Command_RESET, pb.Command_KEEP:
		return c.change(command)
	case pb.Command_DRAIN:
		return c.drain(r), nil
	case pb.Command_CLEAN:
		return c.clean(r), nil
	case pb.Command_VERIFY:
		return c.verify(r)
	case pb.Command_HALT:
		return c.halt()
	case pb.Command_STAGE:
		return c.prefetch(command.Node, command.Ranks)
	}
	return nil, errcode.New(errcode.Invalid, "the leader does not know command %v; use the same release of kedge everywhere", command.Verb)
}

// onceStored answers, with checkpoint id if there is one, when the store log has everything so far.
func (c *Coordinator) onceStored(id uint64) poll {
	version := c.cat.Version
	return func() *pb.Answer {
		if !c.cat.Flushed(version) {
			return nil
		}
		return c.describeOne(id)
	}
}

func (c *Coordinator) describeOne(id uint64) *pb.Answer {
	if k := c.cat.Find(id); k != nil {
		return &pb.Answer{Checkpoints: []*pb.CheckpointInfo{c.info(k)}}
	}
	return &pb.Answer{}
}

func (c *Coordinator) reach() catalog.Reach {
	return catalog.Reach{Visible: c.visible, Whole: c.whole, Lost: c.lost, Asked: c.askedRule}
}

// change carries out a pin, an unpin, a rollback, a reset or a change of the rule.
func (c *Coordinator) change(command *pb.Command) (poll, error) {
	if command.RunId != "" && c.cat.Ended(command.RunId) && c.cat.RollbackOf(command) == 0 {
		return nil, c.refusal(command.RunId, "", 0)
	}
	if err := c.cat.Undecided(c.whole); err != nil && command.RunId != "" && command.Verb == pb.Command_ROLLBACK {
		return nil, err // a program cannot choose for the operator
	}
	change, err := c.cat.Decide(command, c.reach())
	if err != nil {
		return nil, err
	}
	if change.EndsRun {
		c.endCurrentRun()
	}
	c.apply(change)
	if command.Verb == pb.Command_ROLLBACK {
		return c.onceRolledBack(change.ID), nil
	}
	return c.onceStored(change.ID), nil
}

func (c *Coordinator) apply(change *catalog.Change) {
	for _, entry := range change.Entries {
		if event := entry.GetEvent(); event != nil {
			c.event(event)
		} else {
			c.log(entry)
		}
	}
}

// supervisedFor is how long after its last question a `kedge run` counts as there.
const supervisedFor = 10 * time.Second

func (c *Coordinator) halt() (poll, error) {
	switch {
	case c.cat.Running() != nil && c.connectedRanks() > 0:
		c.log(&pb.Entry{Op: &pb.Entry_Halt{Halt: true}})
	case c.since(c.supervised) < supervisedFor: // as between the runs of its script
		c.haltUnixMs = c.now.UnixMilli()
	default:
		return nil, errcode.New(errcode.Invalid, "no run is going on; `kedge drain --wait` makes the newest checkpoint durable")
	}
	c.event(&pb.Event{Kind: "halt"})
	return answer(&pb.Answer{}), nil
}

func (c *Coordinator) endCurrentRun() {
	if run := c.cat.Running(); run != nil {
		c.endRun(run.Id)
	}
}

// prefetch has a spare fetch the shards that it is about to be given.
func (c *Coordinator) prefetch(name string, spans []*pb.Span) (poll, error) {
	n := c.nodes[name]
	if n == nil || !n.live() {
		return nil, errcode.New(errcode.Invalid, "node %q is not up", name)
	}
	if k, _ := c.cat.Choose(c.whole); k != nil {
		owners, _ := ranks.Owners(k.Record.Bundles, k.Record.Size) // checked at the commit
		for _, position := range positionsOf(owners, spans) {
			c.startTask(&task{kind: pb.Task_STAGE, node: n, checkpoint: k, position: position, ranks: spans})
		}
	}
	return answer(&pb.Answer{}), nil
}
