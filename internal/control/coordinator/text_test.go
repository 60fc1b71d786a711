package coordinator

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// A file in testdata is a story. Each line is a comment (#), a command, or what the command before must print (>).
//
//	rule RULE                  the --keep-durable of agents that start later
//	agents ALLOCATION NODE...  ends all agents, and starts these
//	tasks DURATION             how long a node takes to drain, fetch or check a bundle
//	new-leader                 changes the leader
//	launch                     starts a run of one rank on the first node, and prints what it restores
//	save STEP [pin] [durable]  copies a checkpoint to the first two nodes, and waits until it is saved, or durable
//	kedge VERB [STEP]          gives a command, waits for it, and prints its error, if any
//	start-kedge VERB [STEP]    does not wait
//	rot STEP                   damages a checkpoint's file in the store
//	cache STEP NODE [rotten]   has a node report that it caches a checkpoint
//	pass DURATION              lets time go by
//	await KIND                 lets time go by until there is such an event
//	for FIRST LAST A; B...     repeats commands, with a count in place of $
//	list                       prints the checkpoints
//	choices                    prints the step that the status, the plan and the launcher each say a restore would take
//	events KIND                prints the steps of such events
//	holders STEP               prints the nodes that have a checkpoint
func TestStories(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.story")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".story"), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			r, lines := &teller{cast: newCast(t), saved: map[int64]*pb.Record{}}, strings.Split(string(text), "\n")
			for i := 0; i < len(lines); i++ {
				if lines[i] == "" || lines[i][0] == '#' {
					continue
				}
				r.where = fmt.Sprintf("%s:%d: %s", path, i+1, lines[i])
				printed := r.do(strings.Fields(lines[i]))
				var wanted []string
				for ; i+1 < len(lines) && strings.HasPrefix(lines[i+1], "> "); i++ {
					wanted = append(wanted, lines[i+1][2:])
				}
				require.Equal(t, wanted, printed, r.where)
			}
		})
	}
}

// teller carries out a story's commands.
type teller struct {
	*cast
	where, rule string
	run         *pb.RunReport
	seq, serial uint64
	saved       map[int64]*pb.Record // by step
}

func (r *teller) do(words []string) (printed []string) {
	s, args := r.s, words[1:]
	switch words[0] {
	case "rule":
		r.rule = args[0]
	case "agents":
		r.start(args[0], r.rule, args[1:])
	case "tasks":
		r.taskTime = r.duration(args[0])
	case "new-leader":
		r.elect()
	case "launch":
		return r.launch()
	case "save":
		r.save(r.number(args[0]), args[1:])
	case "kedge":
		id := r.command(args[0], args[1:])
		if r.until(func() bool { return s.answers[id] != nil }); s.answers[id].Error != "" {
			return []string{s.answers[id].Error}
		}
	case "start-kedge":
		r.command(args[0], args[1:])
	case "rot":
		r.rotten[r.record(args[0]).Bundles[0].Id] = true
	case "cache":
		bundle := r.record(args[0]).Bundles[0].Id
		r.disks[args[1]].Report.Cached, r.cached[bundle] = []uint64{bundle}, len(args) == 2
	case "pass":
		s.pass(r.duration(args[0]))
	case "await":
		r.until(func() bool { return len(s.events(args[0])) > 0 })
	case "for":
		for count := r.number(args[0]); count <= r.number(args[1]); count++ {
			for command := range strings.SplitSeq(strings.ReplaceAll(strings.Join(args[2:], " "), "$", fmt.Sprint(count)), ";") {
				printed = append(printed, r.do(strings.Fields(command))...)
			}
		}
	case "list":
		for _, k := range s.c.reporter.List() {
			printed = append(printed, fmt.Sprint(k.Step, " ", k.State, map[bool]string{true: " pinned"}[k.Pinned]))
		}
	case "choices":
		status := s.c.reporter.Status(true)
		plan, err := s.c.restores.Plan(nil)
		require.NoError(s, err, r.where)
		shown := cmp.Or(health.Summarize(status).Saved, &health.Point{})
		return []string{fmt.Sprintf("status %d, plan %d, launcher %d of %d", shown.Step, plan.Step, facts.Choice(status).GetStep(), facts.Newest(status).GetStep())}
	case "events":
		var steps []string
		for _, e := range s.events(args[0]) {
			steps = append(steps, fmt.Sprint(e.Step))
		}
		return inOneLine(steps)
	case "holders":
		names, _ := r.holders(r.record(args[0]).Bundles[0].Id)
		return inOneLine(names)
	default:
		require.FailNow(s, "no such command", r.where)
	}
	return printed
}

func inOneLine(words []string) []string { return []string{cmp.Or(strings.Join(words, " "), "none")} }

func (r *teller) launch() []string {
	r.serial, r.seq, r.s.ups[0].Report.Runs = r.serial+1, 0, nil
	r.run = r.s.launch(fmt.Sprint("run", r.serial))
	r.run.Rounds = []*pb.RoundReport{{Restored: 1}}
	var choice *pb.Choice
	r.until(func() bool {
		if choices := r.orders().GetChoices(); len(choices) > 0 {
			choice = choices[0]
		}
		return choice != nil && (choice.Id == 0 || choice.Restored || choice.Error != "")
	})
	r.run.Rounds, r.run.Number = nil, r.orders().Number
	if choice.Id == 0 && choice.Error == "" {
		return nil
	}
	return []string{cmp.Or(choice.Error, fmt.Sprint("restored ", choice.Step))}
}

func (r *teller) save(step int64, flags []string) {
	require.Subset(r.s, []string{"pin", "durable"}, flags, r.where)
	r.serial, r.seq = r.serial+1, r.seq+1
	attempt := &pb.AttemptReport{Seq: r.seq, Step: step, Bundle: &pb.Bundle{Id: r.serial, Ranks: r.run.Ranks}}
	for _, flag := range flags {
		if flag == "pin" {
			attempt.Pin = true
		} else {
			r.run.DurableSeq = r.seq
		}
	}
	r.run.Attempts = []*pb.AttemptReport{attempt}
	for _, up := range r.s.ups[:2] {
		up.Report.Holdings = append(up.Report.Holdings, &pb.Holding{Bundle: r.serial, Run: r.run.Id, Seq: r.seq, Synced: true})
	}
	r.until(func() bool {
		for _, o := range r.orders().GetOutcomes() {
			if o.Seq == r.seq {
				require.Nil(r.s, o.Skip, r.where)
				r.saved[step] = r.s.c.cat.Find(o.Id).Record
				return o.Durable || r.run.DurableSeq == 0
			}
		}
		return false
	})
	r.run.Attempts, r.run.DurableSeq = nil, 0
}

func (r *teller) command(verb string, steps []string) (id uint64) {
	r.serial++
	command := &pb.Command{Verb: pb.Command_Verb(pb.Command_Verb_value[strings.ToUpper(verb)]), Wait: true, Nonce: r.serial}
	if len(steps) > 0 {
		command.Id = r.record(steps[0]).Id
	}
	r.s.c.Command(r.serial, command)
	return r.serial
}

// orders returns the last that the run has had, or nil.
func (r *teller) orders() *pb.RunOrders {
	for _, o := range r.s.sent[r.s.ups[0].Hello.Name].GetOrders().GetRuns() {
		if o.Id == r.run.Id {
			return o
		}
	}
	return nil
}

func (r *teller) until(done func() bool) {
	for end := r.s.now.Add(time.Hour); !done(); r.s.pass(time.Second) {
		require.True(r.s, r.s.now.Before(end), "%s never ends", r.where)
	}
}

func (r *teller) record(step string) *pb.Record {
	record := r.saved[r.number(step)]
	require.NotNil(r.s, record, r.where)
	return record
}

func (r *teller) number(word string) int64 {
	number, err := strconv.ParseInt(word, 10, 64)
	require.NoError(r.s, err, r.where)
	return number
}

func (r *teller) duration(word string) time.Duration {
	duration, err := time.ParseDuration(word)
	require.NoError(r.s, err, r.where)
	return duration
}
