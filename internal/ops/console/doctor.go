package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/ops/doctor"
)

// Doctor checks this node and the store, if o names one. It fails if any check does.
func Doctor(ctx context.Context, o Options, config doctor.Config) error {
	c := &Console{Options: o}
	ctx, cancel := c.limit(ctx)
	defer cancel()
	config.Store = o.Store
	findings, err := doctor.Examine(ctx, config)
	if errors.Is(ctx.Err(), context.Canceled) || err != nil {
		return cmp.Or(err, ctx.Err())
	}
	w, failed := &sheet{indent: 21}, 0
	for _, f := range findings {
		if f.Check == doctor.PlanCheck { // never wrapped
			fmt.Fprintf(w, "\nTo plan a run with these rates:\n%s\n", f.Detail)
			continue
		}
		w.section(fmt.Sprintf("%-6s%s", f.Result, f.Check)).add(4, "%s", f.Detail)
		if f.Fix != "" {
			w.add(3, "fix: %s", f.Fix)
		}
		if f.Result == doctor.Fail {
			failed++
		}
	}
	var verdict error
	if failed > 0 && ctx.Err() != nil {
		verdict = errcode.New(errcode.Timeout, "the time ran out, and %s failed; give a longer --timeout", health.Count(failed, "check"))
	} else if failed > 0 {
		verdict = errcode.New(errcode.Unsafe, "%s failed; each has its fix beside it", health.Count(failed, "check"))
	}
	return cmp.Or(c.print(findings, w.String()), verdict)
}
