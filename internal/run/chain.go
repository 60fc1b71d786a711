package run

import (
	"context"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
)

// chain submits and cancels a Slurm job's successor, in order, and never holds up the job. A nil one does nothing.
type chain struct {
	*slurm.Chain
	runner *runner
	told   chan struct{} // closed once Slurm has been told all so far
}

// checkChange refuses ways to change allocation that do not go together.
func (c *Config) checkChange() error {
	switch {
	case c.Chain && !c.inSlurm():
		return errcode.New(errcode.Invalid, "--chain works only in a Slurm batch job; elsewhere, start the next allocation yourself, with --take-over")
	case c.ChainAhead < 0 || c.ChainAhead > 0 && !c.Chain:
		return errcode.New(errcode.Invalid, "--chain-ahead needs --chain, and cannot be negative")
	case c.Chain && c.SameNodes:
		return errcode.New(errcode.Invalid, "--chain moves the job to other nodes; with --same-nodes, use --requeue")
	case c.TakeOver && c.LocalDir != "":
		return errcode.New(errcode.Invalid, "--take-over starts agents of its own, so give --store and --hosts in place of a local cluster")
	case c.Ensemble.Place != "" && (c.Chain || c.TakeOver || c.SameNodes):
		return errcode.New(errcode.Invalid, "an ensemble's members change allocation through their stores; use --requeue in place of --chain, --take-over or --same-nodes")
	}
	return nil
}

// joinChain returns a result if this job is a successor that nobody waits for.
func (r *runner) joinChain(ctx context.Context) (*Result, error) {
	link, err := slurm.OpenChain(ctx, patience(&r.Config, r.emit), append([]string{r.Store}, r.Command...), func(location string) string {
		entry, _ := lastEntry(ctx, location) // with no answer, the job may still be with its predecessor
		return entry.GetAllocation()
	})
	if err != nil {
		return nil, err
	}
	r.chain, r.predecessor = &chain{Chain: link, runner: r}, link.Predecessor()
	if len(link.Undone) > 0 {
		r.chain.say("the script has added the same words to " + strings.Join(link.Undone, ", ") + " again, so the job gets the values that it had in the last allocation")
	}
	r.TakeOver = r.TakeOver || r.predecessor != ""
	var unwanted *Result
	if r.predecessor != "" && slurm.FateOf(ctx, r.predecessor) != supervisor.Alive {
		unwanted = &Result{Outcome: Stopped, Reason: r.predecessor + " ended before this job began, and its chain does not go on here"}
	}
	return unwanted, nil
}

// follows reports whether the job before this one in the chain waits for it.
func (c *chain) follows() bool { return c != nil && c.Predecessor() != "" }

// heed carries out the chain's part of a decision.
func (c *chain) heed(ctx context.Context, d supervisor.Decision) {
	if c == nil || !d.Summon && !d.Dismiss {
		return
	}
	ctx = context.WithoutCancel(ctx) // an sbatch that was cut short might leave a job of which nobody knows
	earlier, done := c.told, make(chan struct{})
	c.told = done
	go func() {
		defer close(done)
		if earlier != nil {
			<-earlier
		}
		if d.Dismiss {
			c.cancel(ctx)
		} else if id, err := c.Submit(ctx); err != nil {
			c.say("no successor could be submitted, so this job will drain and be requeued: " + err.Error())
		} else {
			c.say("submitted Slurm job " + id + " to take over")
		}
	}()
}

// end cancels the successor, unless that is the heir which has the job.
func (c *chain) end(ctx context.Context, heir string) {
	if c == nil {
		return
	}
	c.wait()
	c.heed(ctx, supervisor.Decision{Dismiss: !c.Leads(heir)})
}

// wait returns once Slurm has been told all.
func (c *chain) wait() {
	if c != nil && c.told != nil {
		<-c.told
	}
}

func (c *chain) cancel(ctx context.Context) {
	if id, err := c.Cancel(ctx, c.runner.NodeWait); err != nil {
		c.say("Slurm job " + id + " could not be cancelled, and will exit as it starts: " + err.Error())
	} else if id != "" {
		c.say("cancelled Slurm job " + id + ", which was to take over")
	}
}

func (c *chain) say(text string) { c.runner.emit(Event{Kind: "hand-over", Text: text}) }
