package campaign

import (
	"fmt"
	"strings"
	"time"
)

// planCommand describes a Kedge's trial to `kedge plan`, in this machine's time. It gives the site's rates, the rate of
// failures, and the mean of each delay that the plan takes as an input. The plan must work out all else, such as the
// number of allocations, the work that is redone, and how a read overlaps a launch.
func (r *Result) planCommand() string {
	site := r.Site.scaled(r.Scale)
	each := func(count int, some ...Cause) time.Duration {
		return times(max(0, r.sum(some...).Seconds)/float64(max(1, count)), time.Second).Round(time.Microsecond)
	}
	failures, packing := len(r.Recoveries), max(1, r.Packing)
	changing := r.sum(Stopping, Starting, FirstLaunch, FirstSetUp, FirstRestore).Seconds
	// The schedule aims faults at saves, and the plan draws them at random. With this time, as many of its own hit one.
	saveTime := times(min(0.9, float64(r.SavesLost)/float64(max(1, failures))), r.interval()).Round(time.Millisecond)
	change, waiting := "drain", times(1/packing, site.Store)
	if r.Causes[SmallJobs].NodeHours > 0 { // the large job waits only for two copies of its two checkpoints to cross the keepers' links
		change, waiting = "keeper-job", times(4*float64(r.Nodes)/float64(r.Keepers), site.Link)
	} else if r.Keepers > 0 {
		change = "shrink"
	}
	beyondDrain := max(0, each(r.Allocations, Stopping)-saveTime-waiting)
	restoreRate := int64(float64(r.Bytes) / max(time.Millisecond, each(failures, Restoring)).Seconds())
	words := []any{
		"kedge plan --nodes", r.Nodes, "--rack-size", r.rackSize(), "--spares", r.Spares, "--agent-core free --cores", nodeCores,
		"--state", fmt.Sprint(r.Bytes, "B"), "--compression", fmt.Sprintf("%.2f", packing),
		"--network-rate", fmt.Sprint(r.linkRate(), "B/s"), "--store-rate", fmt.Sprint(r.storeRate(), "B/s"),
		"--work", 100 * site.Allocation, "--interval", r.interval(), "--allocation-time", site.Allocation, "--queue", site.Queue,
		"--pause", each(r.Checkpoints, Pauses), "--slowdown", each(r.Checkpoints, Slowdown),
		"--save-time", saveTime, "--memory-rate", fmt.Sprint(restoreRate, "B/s"),
		"--notice", each(failures, Noticing), "--relaunch", each(failures+r.Allocations, Relaunching, FirstLaunch),
		"--set-up", site.SetUp, "--allocation-overhead", (each(r.Allocations, Starting) + beyondDrain).Round(time.Millisecond),
		"--node-failure", times((r.HeldSeconds-changing)/float64(max(1, failures)), time.Second).Round(time.Millisecond),
		"--change", change, "--keepers", r.Keepers, "--keeper-ahead", site.Interval, "--remembered", max(0, site.SetUp-each(failures, SettingUp)),
		"--rack-failure 0 --outage 0 --machine-outage 0 --repair 0",
	}
	if Schedules[r.Schedule].Diskless {
		words = append(words, "--diskless")
	}
	return strings.TrimSpace(fmt.Sprintln(words...))
}
