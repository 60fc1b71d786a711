package slurm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/supervisor"
)

// linkMark starts the last line of a successor's script. A variable would also reach the jobs that the script submits.
const linkMark = "\n# kedge run --chain: "

// link is what one job of a chain tells the next.
type link struct {
	Follows string   // the allocation
	Words   []string // its store and command
	Request request
	InTurn  bool // the store says whose turn it is; a job of release 0.6.0 just waits for the one that it has submitted
}

// Chain is this batch job's part in a chain, of which each job submits the next.
type Chain struct {
	Undone         []string // the variables that the script has extended a second time, and that have their predecessor's values again
	own, inherited link
	script         string
	self           *Self
}

// OpenChain learns how this job was submitted. The words are those that its successor must have too.
// holder returns the allocation that last had a store.
func OpenChain(ctx context.Context, self *Self, p Patience, words []string, holder func(store string) string) (*Chain, error) {
	if envInt("SLURM_HET_SIZE") > 1 {
		return nil, errcode.New(errcode.Invalid, "--chain cannot submit a heterogeneous job; use --requeue, or submit the next job yourself, with --take-over")
	}
	var err error
	script, found := spooledScript(siteSettings())
	if !found {
		script, err = p.output(ctx, "scontrol", "write", "batch_script", os.Getenv("SLURM_JOB_ID"), "-")
	}
	if !strings.HasPrefix(script, "#!") {
		return nil, errors.Join(errcode.New(errcode.Invalid, "--chain works only in a Slurm batch job, and Slurm gives no script for this one"), err)
	}
	c := &Chain{own: link{Follows: allocationName(), Words: words, InTurn: true}, script: script, self: self}
	if at := strings.LastIndex(script, linkMark); at < 0 {
		c.own.Request = requestOfArgs(self.first.command)
	} else {
		err = json.Unmarshal([]byte(script[at+len(linkMark):]), &c.inherited)
		c.script, c.own.Request = script[:at], c.inherited.Request
		c.Undone = undoRepeats()
	}
	if len(c.inherited.Words) > 0 && holder(c.inherited.Words[0]) == c.own.Follows { // an earlier `kedge run` of this script has taken over
		c.inherited = link{}
	}
	given := " " + strings.Join(c.own.Request.Args, " ") + " "
	uses := slices.Clone(words)
	for _, v := range os.Environ() {
		_, value, _ := strings.Cut(v, "=")
		uses = append(uses, value)
	}
	if i := slices.IndexFunc(uses, func(w string) bool { return strings.Contains(w, " ") && strings.Contains(given, " "+w+" ") }); err == nil && i >= 0 && !c.own.Request.Exact {
		err = errcode.New(errcode.Invalid, "--chain cannot pass on the script's argument %q, since Slurm shows it as several; put it in the script or the environment, or leave out the exec before kedge run", uses[i])
	} else if err == nil && c.inherited.Follows != "" && envInt("SLURM_RESTART_COUNT") == 0 && !sameWords(c.inherited, c.own) {
		err = errcode.New(errcode.Invalid, "this job was to go on with %q, and has %q instead. Slurm does not pass on all arguments of a script, "+
			"so put them in the script or the environment", c.inherited.Words, words)
	}
	return c, err
}

// sameWords allows for words that have the job's ID in them.
func sameWords(before, now link) bool {
	was, _ := splitName(before.Follows)
	is, _ := splitName(now.Follows)
	plain := strings.NewReplacer(is, was) // the later ID is no shorter
	return slices.EqualFunc(before.Words, now.Words, func(a, b string) bool { return plain.Replace(a) == plain.Replace(b) })
}

// isFirst reports whether the user has submitted this job, and it runs for the first time.
func (c *Chain) isFirst() bool {
	return c.inherited.Follows == "" && envInt("SLURM_RESTART_COUNT") == 0
}

// Predecessor returns the allocation that has submitted this one, and whether that calls for an heir without telling the store.
func (c *Chain) Predecessor() (allocation string, calls bool) {
	return c.inherited.Follows, c.inherited.Follows != "" && !c.inherited.InTurn && envInt("SLURM_RESTART_COUNT") == 0
}

// Submit puts a successor in the queue, and returns its ID. A try that seems to fail may have worked, but one successor more does no harm.
func (c *Chain) Submit(ctx context.Context, p Patience) (id string, err error) {
	if c.own.Request.Options == nil {
		if err := c.own.Request.askOptions(ctx, p, c.script, c.self.first.exclusive); err != nil {
			return "", err
		}
	}
	const mostTries = 5
	tries := 0
	p.Limit = 0 // a refusal, as for a limit on queued jobs, stands
	err = p.insist(ctx, func(ctx context.Context) (err error) {
		ctx = context.WithoutCancel(ctx) // an sbatch that was cut short might leave a job of which nobody knows
		if id, err = c.submit(ctx, os.Getenv("SLURM_JOB_NODELIST")); err != nil && tooFewNodes.MatchString(err.Error()) {
			id, err = c.submit(ctx, "") // it can still follow this job on the same nodes
		}
		if err != nil && !unreached.MatchString(err.Error()) {
			if tries++; tries == mostTries {
				return final{err}
			}
		}
		return err
	})
	return id, err
}

var (
	unreached   = regexp.MustCompile(`(?i)connect failure`) // which cannot have left a job
	tooFewNodes = regexp.MustCompile(`(?i)node configuration is not available|node count`)
)

func (c *Chain) submit(ctx context.Context, avoided string) (string, error) {
	script, err := os.CreateTemp("", "kedge-chain-")
	if err != nil {
		return "", err
	}
	defer os.Remove(script.Name())
	defer script.Close()
	if _, err := script.WriteString(c.script + linkMark); err != nil {
		return "", err
	} else if err := json.NewEncoder(script).Encode(c.own); err != nil {
		return "", err
	}
	_, earliest := eldest()
	env := append(successorEnv(earliest), describeValues(os.Environ()))
	out, err := commandIn(ctx, submitDir(), env, "sbatch", c.own.Request.sbatch(jobID(), avoided, script.Name())...)
	if err != nil {
		return "", err
	}
	id, _, _ := strings.Cut(strings.TrimSpace(out), ";") // a cluster's name may follow
	return id, nil
}

func allocationName() string {
	return fmt.Sprintf("slurm-%s.%d", os.Getenv("SLURM_JOB_ID"), envInt("SLURM_RESTART_COUNT"))
}

// splitName undoes allocationName. The ID is empty for an allocation that is not Slurm's.
func splitName(allocation string) (id string, restarts int) {
	var number uint64
	if _, err := fmt.Sscanf(allocation, "slurm-%d.%d", &number, &restarts); err != nil {
		return "", 0
	}
	return strconv.FormatUint(number, 10), restarts
}

// IsRequeueOf reports whether this allocation is a later one of the same Slurm job.
func IsRequeueOf(allocation string) bool {
	id, restarts := splitName(allocation)
	return id != "" && id == os.Getenv("SLURM_JOB_ID") && restarts < envInt("SLURM_RESTART_COUNT")
}

// FateOf asks what has become of another allocation. With no answer, it is taken to be alive.
func FateOf(ctx context.Context, allocation string) supervisor.Fate {
	id, restarts := splitName(allocation)
	if id == "" {
		return supervisor.Unscheduled
	}
	// squeue fails if it has forgotten the only job that it is asked for.
	out, err := command(ctx, "squeue", "--local", "--noheader", "--states=all", "--Format=JobID: ,RestartCnt: ,State:", "--jobs="+id+","+os.Getenv("SLURM_JOB_ID"))
	if err != nil {
		return supervisor.Alive
	}
	return fateIn(out, id, restarts)
}

func fateIn(listing, id string, restarts int) supervisor.Fate {
	for line := range strings.Lines(listing) {
		switch job := strings.Fields(line); {
		case len(job) != 3 || job[0] != id:
		case job[2] == "COMPLETING":
			return supervisor.Alive
		case job[1] != strconv.Itoa(restarts) || job[2] == "COMPLETED" || job[2] == "CANCELLED":
			return supervisor.Retired
		case slices.Contains([]string{"FAILED", "NODE_FAIL", "TIMEOUT", "OUT_OF_MEMORY", "PREEMPTED"}, job[2]):
			return supervisor.Died
		default:
			return supervisor.Alive
		}
	}
	return supervisor.Retired
}
