package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/plainjson"
)

const mostPassed = 5

// PlanRestore prints what a restore would do now, if the nodes and domains in the
// host lists of without were dead. It fails if that restore would.
func (c *Console) PlanRestore(ctx context.Context, without []string) error {
	dead, err := c.resolve(ctx, without)
	if err != nil {
		return err
	}
	answer, err := c.do(ctx, &pb.Command{Verb: pb.Command_PLAN_RESTORE, AssumeDead: dead})
	if err != nil {
		return err
	}
	var verdict error
	if answer.Plan.Error {
		verdict = errcode.New(errcode.Unreachable, "a restore would fail; `kedge list` shows what is kept, and `kedge rollback` goes back to one")
	}
	return cmp.Or(c.print(plainjson.Object(answer.Plan), planText(answer.Plan)), verdict)
}

// resolve expands host lists. Agents fold a domain's name to lower case, so users need not.
func (c *Console) resolve(ctx context.Context, lists []string) ([]string, error) {
	if len(lists) == 0 {
		return nil, nil
	}
	names, err := topology.Expand(strings.Join(lists, ","))
	if err != nil || len(names) == 0 {
		return nil, errcode.New(errcode.Invalid, "--without %q: give nodes or racks, as in rack3,node[10-12]", strings.Join(lists, ","))
	}
	s, err := c.Look(ctx, false)
	for i, name := range names {
		named := func(n *pb.NodeStatus) bool { return n.Hello.GetName() == name }
		inDomain := func(n *pb.NodeStatus) bool {
			return n.Hello.GetDomain() == strings.ToLower(name) || slices.Contains(n.Hello.GetWithin(), strings.ToLower(name))
		}
		if !slices.ContainsFunc(s.GetNodes(), named) && slices.ContainsFunc(s.GetNodes(), inDomain) {
			names[i] = strings.ToLower(name)
		}
	}
	return names, err
}

func planText(plan *pb.RestorePlan) string {
	w := &sheet{indent: labelWidth}
	if plan.Id == 0 {
		w.section("Restores").add(6, "nothing: %s", plan.Reason)
		return w.String()
	}
	w.section("Restores").add(2, "checkpoint %d (step %d): %s", plan.Id, plan.Step, plan.Reason)
	w.section("Passes").addSome(len(plan.Passed), mostPassed, "kedge restore-plan --json", func(i int) { w.add(2, "%s", plan.Passed[i]) })
	w.section("Reads").add(2, "%s", describeTiers(plan.Tiers))
	w.add(1, "if every rank stays on its node, and dead nodes are replaced")
	return w.String()
}

func describeTiers(t *pb.TierBytes) string {
	return fmt.Sprintf("%v from own memory, %v from own disk, %v from other nodes, %v from the store",
		units.Size(t.GetMemory()), units.Size(t.GetDisk()), units.Size(t.GetPeer()), units.Size(t.GetStore()))
}
