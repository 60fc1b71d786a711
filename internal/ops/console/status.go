package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/ops/plainjson"
)

const clearScreen = "\x1b[H\x1b[2J"

// Status prints the state of the job on one screen, or with nodes a line for each node.
// With no leader it fails, but first prints what the store knows of the job.
func (c *Console) Status(ctx context.Context, nodes bool) error {
	s, err := c.lookAtJob(ctx)
	if err == nil {
		return c.printStatus(s, nodes, "")
	}
	silence, known := errors.AsType[*health.Silence](err)
	if !known {
		return err
	}
	if errors.Is(silence.Unlisted, errStillListing) {
		ctx, cancel := c.limit(ctx)
		defer cancel()
		c.addKept(ctx, silence)
	}
	o, w := health.OutageOf(err), &sheet{indent: labelWidth}
	addRuntime(w, o.Runtime, true)
	return errors.Join(err, c.print(outageObject(o), w.String()))
}

// Watch repeats Status until ctx ends, and outlasts any outage. An interval of 0
// is chosen to suit a terminal or a log.
func (c *Console) Watch(ctx context.Context, nodes bool, every time.Duration) error {
	if every < 0 {
		return errcode.New(errcode.Invalid, "--every %v is negative: give a time such as 5s", every)
	}
	before, usual := "\n", watchLogEvery
	if isTerminal(c.Out) {
		before, usual = clearScreen, watchEvery
	}
	if every == 0 {
		every = usual
	}
	for {
		s, err := c.lookAtJob(ctx)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // an interrupt is how a watch ends
		case err != nil:
			err = c.printOutage(health.OutageOf(err), before)
		default:
			err = c.printStatus(s, nodes, before)
		}
		if err != nil || !rpc.Sleep(ctx, every) {
			return err
		}
	}
}

func (c *Console) printOutage(o health.Outage, before string) error {
	now, w := time.Now(), &sheet{indent: labelWidth}
	word := o.Level
	if word == health.Unknown {
		word = cmp.Or(o.State, word)
	}
	w.section(strings.ToUpper(word)).add(1, "%s", now.Format(time.TimeOnly))
	for _, problem := range o.Problems {
		w.add(3, "%s", problem)
	}
	addRuntime(w, o.Runtime, true)
	return c.print(outageObject(o), before+w.String())
}

func outageObject(o health.Outage) map[string]any {
	return map[string]any{"now_unix_ms": time.Now().UnixMilli(), "error": strings.Join(o.Problems, "; "),
		"level": o.Level, "state": o.State, "runtime": o.Runtime, "lost_checkpoints": o.Lost, "checkpoints": plainjson.Array(o.Kept), "unlisted": o.Unlisted}
}

func (c *Console) printStatus(s *pb.Status, nodes bool, before string) error {
	summary := health.Summarize(s)
	if c.JSON {
		object := plainjson.Object(s)
		delete(object, "events")
		delete(object, "timesheet")
		object["summary"], object["runtime"] = summary, summary.Runtime
		return c.print(object, "")
	}
	if nodes {
		return c.print(nil, before+nodeTable(s, summary))
	}
	return c.print(nil, before+screen(s, summary))
}

func nodeTable(s *pb.Status, summary *health.Summary) string {
	blame := map[string]string{}
	for _, suspect := range summary.Suspects {
		blame[suspect.Name] = suspect.Why
	}
	rows := [][]string{{"NODE", "DOMAIN", "STATE", "RANKS", "PARTNERS", "MEMORY", "DISK", "WORKS ON", "BLAME", "MODES"}}
	for _, nodes := range health.ByDomain(s.Nodes) {
		for _, n := range nodes {
			state, memory, disk := "up", usedOf(n.Usage.GetMemoryUsed(), n.Usage.GetMemoryCap()), usedOf(n.Usage.GetDiskUsed(), n.Usage.GetDiskCap())
			switch {
			case !n.Up:
				state, memory, disk = "down "+health.Span(n.DownForMs), "-", "-"
			case n.Hello.GetName() == s.Leader:
				state = "leader"
			case n.Voter:
				state = "voter"
			}
			var modes []string
			for _, m := range n.Modes {
				modes = append(modes, describeMode(health.Mode{Mode: m.Mode, Reason: m.Reason, Ranks: m.Ranks}))
			}
			rows = append(rows, []string{
				n.Hello.GetName(), n.Hello.GetDomain(), state, ranks.String(n.Ranks), strings.Join(n.Partners, ","),
				memory, disk, worksOn(n), blame[n.Hello.GetName()], strings.Join(modes, "; "),
			})
		}
	}
	return table(rows)
}

func usedOf(used, limit int64) string {
	return fmt.Sprintf("%v of %v", units.Size(used), units.Size(limit))
}

func worksOn(n *pb.NodeStatus) string {
	if place := n.Usage.GetWorkplace(); n.Up && place.GetSeating() != pb.Seating_NO_RANKS {
		return health.Seatings[place.Seating] + ": " + place.Cores
	}
	return "-"
}
