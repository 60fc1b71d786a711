package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

// grey is a job under kedge run, with a rank on each node but the last rack's, and a rack that falls sick for good.
type grey struct {
	ails   ailment
	racks  []int   // the one that it strikes, and any other that could as well be blamed; none if all are struck alike
	layout []int   // by default, three racks of two and two spares
	phase  string  // by default the seed picks one
	lead   bool    // the leader is in the rack
	dire   bool    // the job has to stay on nodes that may save nothing
	heavy  bool    // each link has a limit, and a save takes a fifth of it
	shares []int64 // each rank's state, in fifths of the usual; by default all have five
	adjust func(*scenario)
}

const (
	midSave    = "save"
	midDrain   = "drain"
	midRestore = "restore"
)

func greyScenarios() (all []scenario) {
	one, spares, few := []int{1}, []int{3}, []int{2, 2, 2, 1}
	uneven, diskless := []int64{10, 1, 3, 8, 1, 5}, func(s *scenario) { s.diskless, s.memory = true, 256<<20 }
	for _, s := range []struct {
		name string
		grey
	}{
		{"loss-5", grey{ails: loses(5), racks: one}},
		{"loss-5-large-rack", grey{ails: loses(5), racks: one, layout: []int{4, 4, 4, 4}}},
		{"loss-50", grey{ails: loses(50), racks: one}},
		{"loss-in-save", grey{ails: loses(33), racks: one, phase: midSave, layout: []int{4, 4, 4, 4}}},
		{"loss-in-drain", grey{ails: loses(33), racks: one, phase: midDrain}},
		{"loss-in-restore", grey{ails: loses(33), racks: one, phase: midRestore}},
		{"loss-few-spares", grey{ails: loses(10), racks: one, layout: few}},
		{"loss-50-few-spares", grey{ails: loses(50), racks: one, layout: []int{3, 3, 3, 1}, dire: true}},
		{"lossy-leader", grey{ails: loses(33), racks: spares, lead: true}},
		{"lossy-leader-5", grey{ails: loses(5), racks: spares, lead: true}},
		{"lossy-voters", grey{ails: loses(33), racks: []int{2}, layout: []int{1, 1, 3}, lead: true}},
		{"thin", grey{ails: thins, racks: one, heavy: true}},
		{"flapping", grey{ails: flaps, racks: one}},
		{"flapping-few-spares", grey{ails: flaps, racks: one, layout: []int{3, 3, 3, 1}}},
		{"flapping-leader", grey{ails: flaps, racks: spares, lead: true}},
		{"deaf", grey{ails: deaf, racks: one}},
		{"mute", grey{ails: mute, racks: one}},
		{"parted", grey{ails: partedFrom(2), racks: []int{1, 2}}},
		{"parted-from-leader", grey{ails: partedFrom(1), racks: []int{3, 1}, layout: few, lead: true}},
		{"all-lossy", grey{ails: allLose(5)}},
		{"all-thin", grey{ails: allThin, heavy: true}},
		{"all-thin-uneven", grey{ails: allThin, heavy: true, shares: uneven}},
		{"all-thin-large-rack", grey{ails: allThin, heavy: true, shares: []int64{1, 1, 5, 5, 1, 1}}},
		{"all-thin-small-rack", grey{ails: allThin, heavy: true, shares: []int64{5, 5, 1, 1, 5, 5}}},
		{"all-thin-diskless", grey{ails: allThin, heavy: true, shares: uneven, adjust: diskless}},
		{"all-slow-disks", grey{ails: allSlowDisks, shares: uneven, adjust: func(s *scenario) { s.root = true }}},
		{"no-datagrams", grey{ails: noDatagrams}},
		{"thin-uneven", grey{ails: thins, racks: one, heavy: true, layout: []int{4, 4, 4, 4}, shares: []int64{10, 1, 3, 5, 1, 8, 1, 10, 1, 5, 8, 3}}},
		{"thin-diskless", grey{ails: thins, racks: one, heavy: true, adjust: diskless}},
		{"two-racks", grey{ails: with(2, loses(33)), racks: []int{1, 2}, layout: []int{2, 2, 2, 2, 4}}},
	} {
		next := scenario{name: "grey-" + s.name, script: s.play, layout: s.layout, bytes: 256 << 10, pace: time.Second}
		if next.layout == nil {
			next.layout = []int{2, 2, 2, 2}
		}
		if s.heavy {
			next.bytes, next.linkRate, next.plainStore = 4<<20, fmt.Sprint(greyMbits, "mbit"), true
		}
		if s.adjust != nil {
			s.adjust(&next)
		}
		all = append(all, next)
	}
	return all
}

// play leaves it to the checker to count the relaunches. The time until the job has its pace again is only reported.
func (g grey) play(r *runner) {
	spares := len(r.racks[len(r.racks)-1])
	end := startGrey(r, spares, g.shares)
	awaitEvent(r, "a first durable checkpoint", history.Durable)
	var victims []int
	var domains []string
	for _, rack := range g.racks {
		victims, domains = r.racks[g.racks[0]], append(domains, fmt.Sprint("rack", rack))
	}
	if g.lead {
		r.awaitStatus("the lead to go to a spare", func(s *pb.Status) string {
			if slices.Contains(names(victims), s.Leader) && !s.Gathering {
				return ""
			}
			return s.Leader + " leads"
		})
	}
	if g.phase == "" {
		g.phase = pick(r, []string{midSave, midDrain})
	}
	if g.phase == midRestore {
		end()
		end = startGrey(r, spares, g.shares)
	}
	// A drain begins as a checkpoint is saved.
	awaitEvent(r, "a "+g.phase, map[string]history.Op{midSave: history.Checkpoint, midDrain: history.Saved, midRestore: history.Probe}[g.phase])
	fault := r.record.Begin(history.Event{Op: history.Grey, Note: strings.Join(domains, " "), Size: spares})
	g.ails(r, victims)
	r.sleep(r.longOutage)
	r.awaitStatus("the lead and the copies to leave the sick rack, and only that", func(s *pb.Status) string { return misplaced(s, domains) })
	if r.sleep(r.longOutage); !g.dire {
		for range 5 {
			awaitEvent(r, "a save while the fault lasts", history.Saved)
		}
		awaitEvent(r, "a drain while the fault lasts", history.Durable)
	}
	r.record.End(fault)
	end()
	events, err := history.Read(historyPath(r.Dir))
	r.must(err)
	if at := paceRegained(events, fault.Call, r.pace); at != 0 {
		r.record.Write(history.Event{Op: history.Await, Note: costPrefix + r.name + ", at its pace", Call: fault.Call, Return: at})
	}
}

// misplaced says what is wrong with the roles, unless one of the domains has none. No other domain may be called sick.
func misplaced(s *pb.Status, domains []string) string {
	homes, roles := map[string]string{}, map[string]string{}
	for _, n := range s.Nodes {
		if homes[n.Hello.Name] = n.Hello.Domain; n.Sick != "" && !slices.Contains(domains, n.Hello.Domain) {
			return "it says that " + n.Sick
		}
	}
	voters := map[string]int{}
	for _, n := range s.Nodes {
		if n.Voter {
			voters[n.Hello.Domain]++
		}
		if n.Up && len(n.Partners) > 0 {
			roles[homes[n.Partners[0]]] = n.Partners[0] + " gets copies"
		}
	}
	roles[homes[s.Leader]] = s.Leader + " leads"
	if len(domains) == 0 || slices.ContainsFunc(domains, func(d string) bool { return roles[d] == "" && (voters[d] == 0 || len(voters) <= 3) }) {
		return ""
	}
	return fmt.Sprintf("%s has %d voters; %s", domains[0], voters[domains[0]], roles[domains[0]])
}

// startGrey starts kedge run on a job that has no end, and returns what kills it.
func startGrey(r *runner, spares int, shares []int64) (end func()) {
	log, err := os.OpenFile(r.cluster.LogPath("run"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	r.must(err)
	defer log.Close()
	bytes := fmt.Sprint(r.bytes)
	for rank, fifths := range shares {
		bytes = fmt.Sprintf("KEDGE_RANK == %d ? %d : %s", rank, r.bytes*fifths/5, bytes)
	}
	rank := fmt.Sprintf(`exec "$0" chaos rank --history "$1" --run $KEDGE_RUN --rank $KEDGE_RANK --size $KEDGE_SIZE --node "${KEDGE_SOCKET##*/}" `+
		"--bytes $((%s)) --even --mode copy --pace %v --steps -1", bytes, r.pace)
	launcher := exec.CommandContext(r.watching, r.cluster.Binary(), "run", "--dir", r.Dir, "--spares", fmt.Sprint(spares), "--ranks", fmt.Sprint(len(r.nodes)-spares),
		"--", "sh", "-c", rank, r.cluster.Binary(), historyPath(r.Dir))
	launcher.Stdout, launcher.Stderr = log, log
	r.must(launcher.Start())
	return func() {
		r.note(history.StopRank, "with their launcher", r.nodes...)
		r.must(launcher.Process.Kill())
		_ = launcher.Wait() // its state tells
		r.expect(!launcher.ProcessState.Exited(), "kedge run to keep its job", r.cluster.LogTail("run", 3))
	}
}

// awaitEvent waits until a rank records another event of a kind.
func awaitEvent(r *runner, what string, op history.Op) {
	since := r.record.Now()
	r.owed(what, 0, func(ctx context.Context) error {
		for rpc.Sleep(ctx, 20*time.Millisecond) {
			events, err := history.Read(historyPath(r.Dir))
			if err != nil || slices.ContainsFunc(events, func(e history.Event) bool { return e.Op == op && e.Call >= since }) {
				return err
			}
		}
		return fmt.Errorf("kedge run last said: %s", r.cluster.LogTail("run", 3))
	})
}

// paceRegained returns when the last run made the first of five calls in a row that were each saved before the next, or 0.
func paceRegained(events []history.Event, since history.Time, pace time.Duration) (regained history.Time) {
	var call history.Event
	var first history.Time
	row, answered := 0, false
	for _, e := range events {
		switch {
		case e.Rank != 0 || e.Call < since:
		case e.Op == history.Open:
			row, regained = 0, 0
		case e.Op == history.Checkpoint:
			if !answered || row == 0 {
				row, first = 0, e.Call
			}
			call, answered = e, false
		case e.Op == history.Saved && e.Run == call.Run && e.Step == call.Step && e.Call.Sub(call.Call) <= pace:
			if row, answered = row+1, true; row == 5 && regained == 0 {
				regained = first
			}
		}
	}
	return regained
}
