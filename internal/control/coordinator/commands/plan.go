package commands

import "halyard.example/kedge/internal/format/pb"

// plan says what a restore would take. Like a restore, it first searches for what was lost, and it looks for the files that a restore would read.
func (d *Desk) plan(assumeDead []string) poll {
	asked := d.term.Now()
	return func() *pb.Answer {
		searching := d.inspector.Reconsidering(asked)
		plan, err := d.restores.Plan(assumeDead)
		switch k := d.cat.Find(plan.GetId()); {
		case err != nil:
			return failure(err)
		case searching:
			return nil
		case plan.Tiers.GetStore() == 0 || !k.InStore() || d.work.LookedAt(k, asked):
		case d.term.StoreError() == "":
			return nil
		default:
			plan.Reason += ", but a restore would wait for the store, which fails: " + d.term.StoreError()
		}
		return &pb.Answer{Plan: plan}
	}
}
