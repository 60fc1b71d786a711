package history

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// story writes the history of a job of two ranks on nodes a and b. Node c is
// idle, and each node is a domain of its own.
type story struct {
	events []Event
	now    Time
	run    string
}

func newStory() *story {
	s := &story{now: 1e6}
	for _, node := range []string{"a", "b", "c"} {
		s.add(Event{Op: Node, Node: node, Domain: node})
	}
	return s
}

// add appends events that all run at once, for a millisecond.
func (s *story) add(events ...Event) *story {
	for _, e := range events {
		e.Call, e.Return = s.now, s.now+1000
		s.events = append(s.events, e)
	}
	s.now += 2000
	return s
}

func (s *story) both(e Event) *story {
	e.Run = s.run
	other := e
	other.Rank = 1
	return s.add(e, other)
}

// edit changes the last event.
func (s *story) edit(change func(*Event)) *story {
	change(&s.events[len(s.events)-1])
	return s
}

func (s *story) launch(run string) *story {
	s.run = run
	return s.add(Event{Op: Open, Run: run, Size: 2, Node: "a"}, Event{Op: Open, Run: run, Rank: 1, Size: 2, Node: "b"})
}

func (s *story) fresh(run string) *story { return s.launch(run).both(Event{Op: Probe, Code: None}) }

func digest(run string, step int64) string { return fmt.Sprint(run, step) }

func (s *story) call(step int64) *story {
	return s.both(Event{Op: Checkpoint, Step: step, Digest: digest(s.run, step)})
}

// save takes a checkpoint whose ID is its step.
func (s *story) save(step int64) *story {
	return s.call(step).saved(step)
}

func (s *story) drain(id int64) *story { return s.both(Event{Op: Durable, ID: id, Step: id}) }

func (s *story) resume(run, from string, id int64) *story {
	return s.launch(run).both(Event{Op: Probe, ID: id, Step: id}).both(Event{Op: Restore, ID: id, Step: id, Digest: digest(from, id)})
}

func (s *story) harm(harm Harm, nodes ...string) *story {
	for _, node := range nodes {
		s.add(Event{Op: Fault, Harm: harm, Node: node})
	}
	return s
}

func (s *story) lasting() *story { return s.edit(func(e *Event) { e.Return = 0 }) }

func (s *story) list(entries ...Entry) *story { return s.add(Event{Op: List, Entries: entries}) }

func (s *story) as(run string) *story {
	s.run = run
	return s
}

func (s *story) wait(d time.Duration) *story {
	s.now = s.now.Add(d)
	return s
}

func (s *story) samples(heapGrowth int64) *story {
	from := s.now
	for i := range int64(20) {
		s.add(Event{Op: Sample, Node: "a", Usage: &Usage{Heap: 10<<20 + i*heapGrowth}})
	}
	return s.add(Event{Op: Steady}).edit(func(e *Event) { e.Call = from })
}

func (s *story) broken(options Options) (promises []int) {
	slices.SortStableFunc(s.events, func(a, b Event) int { return cmp.Compare(a.Call, b.Call) })
	for _, v := range Check(s.events, options).Violations {
		promises = append(promises, v.Promise)
	}
	slices.Sort(promises)
	return slices.Compact(promises)
}

// three has saved 1, 2 and 3 in run r, of which 1 is durable.
func three() *story { return newStory().fresh("r").save(1).drain(1).save(2).save(3) }

// fellBack has passed over 3, restored 2 and called for step 4.
func fellBack() *story { return three().harm(Wipe, "a", "b").resume("s", "r", 2).call(4) }

func (s *story) saved(id int64) *story { return s.both(Event{Op: Saved, ID: id, Step: id}) }

func (s *story) inOneDomain() *story {
	for i := range 3 {
		s.events[i].Domain = "a"
	}
	return s
}

// pinned has pinned 2, and then saved and drained 4.
func pinned() *story { return three().add(Event{Op: Pin, ID: 2}).save(4).drain(4) }

func pin(state string) Entry { return Entry{ID: 2, Step: 2, State: state, Pinned: true} }

func entry(id int64, state string) Entry { return Entry{ID: id, Step: id, State: state} }

var (
	one, two, last = entry(1, "durable"), entry(2, "saved"), entry(3, "saved")
	four           = entry(4, "durable")
	replacing      = Event{Op: Checkpoint, Step: 4, Replaces: true}
	repaired       = Event{Op: Repaired, Entries: []Entry{last}}
	rankLeft       = Event{Op: Restore, Code: Unreachable, Error: "a rank on a left before the restore was complete; launch the job again"}
	nothingLeft    = Event{Op: Probe, Code: Unreachable, Error: "job x has saved, but cannot be restored: all is lost"}
	probeAgain     = Event{Op: Probe, Code: Unreachable, Error: "the cluster restarted; probe again"}
)

func TestGoodHistoriesPass(t *testing.T) {
	for name, s := range map[string]*story{
		"a restart":                              three().list(one, two, last).resume("s", "r", 3).save(4),
		"a commit that nobody heard of":          three().call(4).resume("s", "r", 4),
		"a fallback after two lost domains":      three().harm(Wipe, "a", "b").resume("s", "r", 1).save(4).list(one, entry(4, "saved")),
		"a lost disk and a lost memory":          three().harm(Wipe, "a").harm(Kill, "b").resume("s", "r", 1),
		"two domains out of reach":               three().harm(Cut, "a").lasting().harm(Freeze, "c").lasting().resume("s", "r", 2),
		"bad copies that no verify found":        three().harm(Corrupt, "a").add(repaired).harm(Wipe, "b").resume("s", "r", 1),
		"a loss that is owned up to":             three().harm(Corrupt, "a", "b").launch("s").both(Event{Op: Restore, Code: Lost}).list(one, two, entry(3, "lost")),
		"a restore that the launcher ends":       three().launch("s").add(Event{Op: Stop, Note: "s"}).both(rankLeft),
		"a round that a new epoch voids":         three().harm(Cut, "c").launch("s").both(probeAgain),
		"a rank cut off from the copies":         three().harm(Cut, "a").lasting().launch("s").both(Event{Op: Probe, Code: Unreachable}),
		"a step lost with its manifest":          three().harm(Corrupt, "a", "b").list(one, two, Entry{ID: 3, State: "lost"}),
		"a gap that nothing left can know":       fellBack().harm(Kill, "").saved(4).harm(Wipe, "a", "b").resume("t", "r", 3),
		"working memory beside the buffers":      three().add(Event{Op: Sample, Node: "a", Usage: &Usage{Peak: 430 << 20, MemoryCap: 50 << 20}}),
		"a reset":                                three().add(Event{Op: Reset}).list().fresh("s"),
		"a rollback":                             three().add(Event{Op: Rollback, From: 1, ID: 9, Step: 1}).launch("s").both(Event{Op: Restore, ID: 9, Step: 1, Digest: digest("r", 1)}),
		"an unpin that may have worked":          three().add(Event{Op: Pin, ID: 2}).add(Event{Op: Unpin, ID: 2, Error: "timeout"}).list(one, two, last),
		"a stall, and a wait for a core":         three().call(4).edit(func(e *Event) { e.Return += 9e5; e.Starved = 400 * time.Millisecond }),
		"a killed rank that is slow to go":       three().call(4).lasting().both(Event{Op: Exit}).edit(func(e *Event) { e.Return += 9e6 }),
		"a killed rank that had no core":         three().call(4).lasting().edit(func(e *Event) { e.Lasted, e.Starved = 2*time.Second, 1600*time.Millisecond }).wait(3 * time.Second).both(Event{Op: Exit}),
		"a frozen rank's long pause":             three().harm(StopRank, "b").lasting().call(4).edit(func(e *Event) { e.Return += 9e6 }),
		"no saves during a fault":                three().harm(Cut, "a").lasting().wait(time.Hour).call(4),
		"one domain, and the store":              newStory().inOneDomain().fresh("r").save(1).drain(1).save(2).drain(2).harm(Wipe, "a", "b", "c").resume("s", "r", 2),
		"work that the user replaces":            three().launch("s").both(replacing).saved(4),
		"a first run with no restore":            newStory().launch("r").save(1),
		"a run that is rightly refused":          three().launch("s").call(1).both(Event{Op: Exit, Code: Unsafe}),
		"a pin that a drain stored":              pinned().add(Event{Op: Drain}).list(one, pin("durable"), last, four),
		"a drain that owns up to a pin":          pinned().harm(Wipe, "a", "b").add(Event{Op: Drain, Error: "stranded"}).list(one, pin("lost"), four),
		"a pin drained after it was passed over": fellBack().saved(4).add(Event{Op: Pin, ID: 3}).as("r").drain(3).harm(Wipe, "a", "b").resume("t", "r", 1),
		"a backup that was recovered":            three().drain(2).harm(Wipe, "a", "b", "").add(Event{Op: Recover}).resume("s", "r", 1),
		"flat usage":                             three().samples(0),
	} {
		require.Empty(t, s.broken(Defaults), name)
	}
}

func TestBadHistoriesBreakTheirPromise(t *testing.T) {
	for _, test := range []struct {
		name    string
		promise int
		s       *story
	}{
		{"saved with one domain", 1, three().inOneDomain()},
		{"listed as saved with one domain", 1, newStory().inOneDomain().fresh("r").save(1).drain(1).call(2).list(one, two)},
		{"saved without a rank", 1, three().add(Event{Op: Checkpoint, Run: "r", Step: 4}).both(Event{Op: Saved, ID: 4, Step: 4})},
		{"gone with one domain", 1, three().harm(Wipe, "a").resume("s", "r", 2)},
		{"gone with a power cut", 1, three().harm(Kill, "a", "b", "c").resume("s", "r", 2)},
		{"gone in spite of repair", 1, three().harm(Wipe, "a").add(repaired).harm(Wipe, "b").resume("s", "r", 2)},
		{"gone for faults before its time", 1, three().harm(Wipe, "a", "b").save(4).resume("s", "r", 3)},
		{"an error with no cause", 1, three().launch("s").both(Event{Op: Restore, Code: Lost})},
		{"listed as lost with no cause", 1, three().list(one, two, entry(3, "lost"))},
		{"durable but not in the store", 2, three().drain(3).harm(Wipe, "a", "b", "c").launch("s").both(Event{Op: Probe, Code: Unreachable})},
		{"lost, though its files are back", 2, three().drain(3).harm(Wipe, "a", "b").harm(Corrupt, "").add(Event{Op: Whole, ID: 3}).lasting().launch("s").both(nothingLeft)},
		{"given up on for one absent domain", 1, three().harm(Kill, "c").lasting().launch("s").both(Event{Op: Probe, Code: Unreachable})},
		{"a round voided long after a fault", 1, three().harm(Cut, "c").wait(6 * time.Second).launch("s").both(probeAgain)},
		{"a rank that left before its run was ended", 1, three().add(Event{Op: Stop, Note: "r"}).launch("s").both(rankLeft).add(Event{Op: Stop, Note: "s"})},
		{"another error in a run that is being ended", 1, three().launch("s").add(Event{Op: Stop, Note: "s"}).both(probeAgain)},
		{"given up on after a voided round", 1, three().harm(Cut, "c").launch("s").both(probeAgain).both(nothingLeft)},
		{"a round voided by a full disk", 1, three().harm(Full, "a").launch("s").both(probeAgain)},
		{"lost at step 0 with no cause", 1, three().list(one, two, Entry{ID: 3, State: "lost"})},
		{"a wrong byte", 3, three().resume("s", "r", 3).edit(func(e *Event) { e.Digest = "other" })},
		{"shards of two runs", 3, three().call(4).resume("s", "r", 3).save(4).resume("t", "s", 4).edit(func(e *Event) { e.Digest = digest("r", 4) })},
		{"ranks on two checkpoints", 3, three().harm(Wipe, "a", "b").resume("s", "r", 3).edit(func(e *Event) { e.ID, e.Step, e.Digest = 2, 2, digest("r", 2) })},
		{"success before all have begun", 3, three().resume("s", "r", 3).edit(func(e *Event) { e.Call += 5000; e.Return += 5000 })},
		{"a wrong final state", 3, three().add(Event{Op: Reference, Step: 3, Digest: "x"}, Event{Op: Final, Run: "r", Step: 3, Digest: "y"})},
		{"older than durable", 4, three().drain(2).harm(Wipe, "a", "b", "").resume("s", "r", 1)},
		{"older than durable, after a recover", 4, three().drain(2).harm(Wipe, "a", "b").harm(Corrupt, "").add(Event{Op: Recover}).resume("s", "r", 1)},
		{"older than a pin that was durable first", 4, three().add(Event{Op: Pin, ID: 3}).drain(3).harm(Wipe, "a", "b", "").resume("s", "r", 2).save(4)},
		{"none after a save", 4, three().harm(Wipe, "a", "b", "c").fresh("s")},
		{"not the newest whole one", 4, three().harm(Wipe, "a", "b").add(Event{Op: Whole, ID: 2}).lasting().resume("s", "r", 1)},
		{"passed over, as the store knows", 4, fellBack().saved(4).harm(Wipe, "a", "b").resume("t", "r", 3)},
		{"passed over, as most nodes know", 4, fellBack().harm(Kill, "").saved(4).harm(Kill, "a", "c").lasting().resume("t", "r", 3)},
		{"back after a reset", 4, three().add(Event{Op: Reset}).resume("s", "r", 3)},
		{"an ID for two steps", 5, three().call(4).both(Event{Op: Saved, ID: 3, Step: 4})},
		{"a kept ID at step 0", 5, three().list(one, two, Entry{ID: 3, State: "saved"})},
		{"a lost ID at another step", 5, three().harm(Corrupt, "a", "b").list(one, two, Entry{ID: 3, Step: 4, State: "lost"})},
		{"an ID for two runs", 5, three().harm(Wipe, "a", "b").resume("s", "r", 2).save(3)},
		{"a falling ID", 5, three().call(4).both(Event{Op: Saved, ID: 9, Step: 4}).add(Event{Op: Reset}).fresh("s").save(5)},
		{"an ID too large for JSON", 5, three().call(4).both(Event{Op: Saved, ID: 1 << 53, Step: 4})},
		{"a pause of two stalls", 6, three().call(4).edit(func(e *Event) { e.Return += 1e6; e.Starved = 100 * time.Millisecond })},
		{"a long pause", 6, three().call(4).edit(func(e *Event) { e.Return += 9e6 })},
		{"a call that hangs", 6, three().call(4).lasting().wait(time.Second * 9).both(Event{Op: Exit})},
		{"a call that sleeps until its rank is killed", 6, three().call(4).lasting().edit(func(e *Event) { e.Lasted = 700 * time.Millisecond }).wait(time.Second).both(Event{Op: Exit})},
		{"a skip with no reason", 7, three().call(4).edit(func(e *Event) { e.Code = Skipped })},
		{"skipped and saved", 7, three().both(Event{Op: Skip, Step: 3, Error: "no room"})},
		{"too much memory beside the buffers", 7, three().add(Event{Op: Sample, Node: "a", Usage: &Usage{Peak: 440 << 20, MemoryCap: 50 << 20}})},
		{"over a cap", 7, three().add(Event{Op: Sample, Node: "a", Usage: &Usage{Disk: 2, DiskCap: 1}})},
		{"a leak", 7, three().samples(1 << 20)},
		{"a recent one collected", 8, three().list(one, last)},
		{"a durable one collected", 8, three().list(two, last)},
		{"one that the rule names dropped before its drain", 8, newStory().add(Event{Op: Rule, Step: 1, Size: 50}).fresh("r").save(1).drain(1).save(2).save(3).save(4).list(one, last, entry(4, "saved"))},
		{"a pin that a list showed after its command timed out", 8, three().add(Event{Op: Pin, ID: 2, Error: "timeout"}).list(one, pin("saved"), last).save(4).list(one, last, entry(4, "saved"))},
		{"a pin collected", 8, three().add(Event{Op: Pin, ID: 2}).save(4).list(one, last, entry(4, "saved"))},
		{"a foreign file deleted", 8, three().add(Event{Op: Foreign, Error: "gone"})},
		{"a replaced run commits", 9, three().resume("s", "r", 3).as("r").save(4)},
		{"a commit in flight at the fence", 9, three().call(4).resume("s", "r", 3).as("r").both(Event{Op: Saved, ID: 4, Step: 4})},
		{"a stranger let in", 10, three().add(Event{Op: Intrusion, Error: "answered"})},
		{"an aborted rank", 10, three().add(Event{Op: Crash, Run: "r", Error: "SIGSEGV"})},
		{"a checkpoint's file deleted", 11, three().add(Event{Op: Spared, Error: "gone"})},
		{"a save with no restore", 12, three().launch("s").save(4)},
		{"a save after a probe alone", 12, three().launch("s").both(Event{Op: Probe, ID: 3, Step: 3}).save(4)},
		{"a save after one rank's failed restore", 12, three().resume("s", "r", 3).edit(func(e *Event) { e.Code = Failed }).save(4)},
		{"a step counted from 1 again", 12, three().resume("s", "r", 3).call(1).both(Event{Op: Saved, ID: 4, Step: 1})},
		{"one rank's word for all", 12, three().launch("s").both(replacing).edit(func(e *Event) { e.Replaces = false }).saved(4)},
		{"a good run refused", 12, three().resume("s", "r", 3).call(4).both(Event{Op: Exit, Code: Unsafe})},
		{"a pin left behind by a drain", 13, pinned().add(Event{Op: Drain}).list(one, pin("saved"), last, four)},
		{"a pin gone with the nodes after a drain", 13, pinned().add(Event{Op: Drain}).harm(Wipe, "a", "b").list(one, four)},
		{"no progress", Liveness, three().wait(time.Hour).call(4)},
		{"a crashed agent", Liveness, three().add(Event{Op: Crash, Node: "a", Error: "panic"})},
	} {
		require.Equal(t, []int{test.promise}, test.s.broken(Defaults), test.name)
	}
}

func TestSkewExcusesOnlyWhatIsWithinIt(t *testing.T) {
	options := Defaults
	options.Skew = 100 * time.Millisecond
	early := func(by time.Duration) *story {
		return three().add(Event{Op: Checkpoint, Run: "r", Step: 4}).add(Event{Op: Saved, Run: "r", ID: 4, Step: 4}).
			wait(by).add(Event{Op: Checkpoint, Run: "r", Rank: 1, Step: 4})
	}
	require.Empty(t, early(50*time.Millisecond).broken(options))
	require.Equal(t, []int{1}, early(150*time.Millisecond).broken(options))
}

func TestFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	first, err := Append(path)
	require.NoError(t, err)
	second, err := Append(path)
	require.NoError(t, err)
	require.Equal(t, first.offset, second.offset, "a machine has one clock")
	probe := first.Begin(Event{Op: Probe, Run: "r"})
	second.Begin(Event{Op: Probe, Run: "r", Rank: 1})
	probe.Lasted = time.Second
	first.Write(probe)
	probe.ID, probe.Lasted = 7, 0
	_, err = first.file.WriteString(`{"op":"checkpoint","digest":"8c`)
	require.NoError(t, err)
	first.End(probe)
	_, err = first.file.WriteString("\r\n" + `{"op":"sav`)
	require.NoError(t, err)
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())

	events, err := Read(path)
	require.NoError(t, err, "a dying writer may leave half a line")
	require.Len(t, events, 3)
	require.EqualValues(t, 7, events[1].ID)
	require.Zero(t, events[2].Return)

	for line, want := range map[string]string{
		`{"op":"falt"}`: "unknown op", `{"op":"fault","harm":"fire"}`: "unknown harm", `{"op":"fault","nod":"a"}`: "unknown field",
		`{"op":"header","version":2}`: "version 2", `{"op":"sample"}`: "usage",
	} {
		require.NoError(t, os.WriteFile(path, []byte(line+"\n"), 0o600))
		_, err = Read(path)
		require.ErrorContains(t, err, want)
	}
}
