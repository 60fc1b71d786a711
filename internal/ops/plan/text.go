package plan

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/units"
)

// seconds rounds to three digits, or to a second.
func seconds(s float64) time.Duration {
	return time.Duration(s * float64(time.Second)).Round(time.Duration(min(1e9, math.Pow(10, math.Floor(math.Log10(s*1e9+1e3))-2))))
}

// WriteText prints the report for people.
func (r *Report) WriteText(w io.Writer) error {
	var text strings.Builder
	r.writeLosses(&text)
	say := func(name, format string, args ...any) {
		fmt.Fprintf(&text, "%-16s%s\n", name, fmt.Sprintf(format, args...))
	}
	if !r.Finishes.IsZero() {
		say("Finishes", "%s, if it is submitted now: after %.1f days and %.0f node-hours", r.Finishes.Format("2006-01-02 15:04"), r.WallS/86400, r.NodeHours)
	}
	say("Best interval", "%v", seconds(r.BestIntervalS))
	say("Spares", "take %d; with %d, they run out in %.1f of the %.0f allocations", r.BestSpares, r.Spares, r.Starved, r.Allocations)
	if len(r.Ways) > 1 {
		say("With --change", "%s", describeWays(r.Ways))
	}
	k := r.Cost
	slower := fmt.Sprintf("%v compressing, %v copying, %v for the disk, %v for the drain, %v for idle agents",
		seconds(k.Pack), seconds(k.Copy), seconds(k.Disk), seconds(k.Drain), seconds(k.Idle))
	if r.Prices == nil {
		slower = fmt.Sprint(seconds(k.Given), " of slowdown")
	} else {
		say("Agents", "%s", map[AgentCore]string{
			NoCore: "on the ranks' cores", FreeCore: "on a core that the job leaves free", SpareCore: "on a spare core",
		}[r.AgentCore])
		say("To compare", "%v", r.Prices)
		if k.Copy == 0 {
			slower = fmt.Sprint(seconds(k.Pack), " compressing")
		}
	}
	if r.OverlapNodeHours > 0 {
		say("Overlap", "%.0f node-hours in two allocations at once", r.OverlapNodeHours)
	}
	say("One checkpoint", "%v of pause, %s", seconds(k.Pause), slower)
	say("Checkpoints", "%.0f saved, %.0f skipped, %.0f durable; each saved in %v and drained in %v",
		r.Saved, r.Skipped, r.Durable, seconds(r.TimeToSavedS), seconds(r.DrainS))
	say("Failures", "%.0f, of which %.1f take many racks or all, and %.1f also cost the newest saved checkpoint", r.Failures, r.Outages, r.Fallbacks)
	say("Copies", "%s", describeSpreadings(r.Spreadings))
	say("Each launch", "%v to start the ranks, and %v of the model's set-up", seconds(r.RelaunchS), seconds(r.SetUpS))
	if r.DrainPeriodS > r.DrainS {
		say("The drain rests", "it starts every %v, and sooner after a launch or a failure; see --durable-within", seconds(r.DrainPeriodS))
	}
	say("Durable lag", "%v on average, %v at most", seconds(r.DurableLagMeanS), seconds(r.DurableLagMaxS))
	say("Each node", "%v of agent memory, %v of disk, %v written a day", units.Size(r.MemoryBytes), units.Size(r.DiskBytes), units.Size(r.DiskBytesPerDay))
	say("With files", "%v more memory, in /dev/shm, unless KEDGE_STAGING is on a disk", units.Size(r.StagingBytes))
	say("The store", "%v", units.Size(r.StoreBytes))
	_, err := io.WriteString(w, text.String())
	return err
}

func (r *Report) writeLosses(text *strings.Builder) {
	row := func(name string, given, best float64) {
		fmt.Fprintf(text, "%-22s %7.2f%% %9.2f%%\n", name, given, best)
	}
	a, b := r.Lost, r.BestLost
	fmt.Fprintf(text, "%-22s %8s %10s\n", "", "as given", "best")
	row("Runtime lost", a.Total, b.Total)
	row("  spares", a.Spares, b.Spares)
	row("  the free core", a.Core, b.Core)
	row("  pauses", a.Pauses, b.Pauses)
	row("  slowdown", a.Slowdown, b.Slowdown)
	row("  work redone", a.Redone, b.Redone)
	row("  resuming", a.Resuming, b.Resuming)
	row("  changing allocation", a.Allocations, b.Allocations)
	if r.OverlapNodeHours > 0 {
		row("  overlap", a.Overlap, b.Overlap)
	}
	if r.KeeperNodeHours > 0 {
		row("  keepers", a.Keepers, b.Keepers)
	}
	row("Wall time lost", a.Wall, b.Wall)
	text.WriteString("\n")
}
