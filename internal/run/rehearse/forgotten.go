package rehearse

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/run/rehearse/audit"
)

const (
	// shownSuspects is how many are printed, unless more are needed.
	shownSuspects = 10
	// An audit may take auditSlack longer than twice the rehearsal before it.
	auditSlack = 10 * time.Minute
	// A trial hangs if it takes hangSlack longer than twice the audit's first run. Values that do not fit together can cause that.
	hangSlack = 3 * time.Minute
)

var (
	errOutOfTime = errors.New("it ran out of time; save what is needed, and rehearse again, if you can with checkpoints that are closer together")
	errHangs     = errors.New("the trial hangs")
)

// inquiry is the search for what a take's checkpoint lacked.
type inquiry struct {
	*rehearsal
	resumed  *take
	own      *take
	talk     audit.Dir
	venue    venue
	unseen   []string
	findings audit.Findings
	runs     int
}

// nameForgotten follows a bad restart. The verdict stands whatever becomes of it.
func (r *rehearsal) nameForgotten(ctx context.Context, resumed *take, spent time.Duration) {
	q := &inquiry{rehearsal: r, resumed: resumed, own: r.newTake("audit")}
	q.talk = audit.Dir(q.own.dir)
	r.Say("running parts of the job again, to name the state that was not saved; the log is " + q.own.log)
	ctx, cancel := context.WithTimeoutCause(ctx, auditSlack+2*spent, errOutOfTime)
	defer cancel()
	err := r.fresh(ctx)
	if err == nil {
		err = r.atVenue(ctx, "audit", func(v venue) error {
			q.venue = v
			q.venue.env = slices.Concat(v.env, q.talk.Env(r.kedge, resumed.from))
			return q.pursue(ctx)
		})
	}
	if err == nil {
		err = q.pursueToEnd(ctx)
	}
	if len(q.findings.Suspects) > 0 {
		err = errors.Join(err, q.report(q.findings))
	}
	if err = errors.Join(err, os.RemoveAll(q.own.dir)); err != nil {
		r.Say("the search did not finish: " + err.Error())
	}
	for _, why := range q.unseen {
		r.Say(why)
	}
	r.Say("the search cannot see the stack, the heap beyond Fortran's allocatable arrays, thread-local variables, files, or the state of system libraries, such as rand's")
}

func (q *inquiry) pursue(ctx context.Context) error {
	began := time.Now()
	first, err := q.run(ctx, nil)
	if err != nil {
		return err
	} else if !first.Arrived {
		return fmt.Errorf("not every rank answered at its checkpoint after step %d; they must checkpoint at fixed steps, and be able to run %s", q.resumed.from, q.kedge)
	}
	patience := hangSlack + 2*time.Since(began)
	trial := func(putBack []audit.Suspect) (audit.Outcome, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, patience, errHangs)
		defer cancel()
		return q.run(ctx, putBack)
	}
	if q.unseen = first.Unseen; len(first.Variables) == 0 {
		return nil
	}
	plain, err := trial(nil)
	switch {
	case err != nil:
		return err
	case !plain.Restored:
		return errors.New("the resumed job completed no restore")
	case len(plain.Suspects) == 0:
		q.Say("no static variable differs between the checkpoint and its restore")
		return nil
	}
	q.findings, err = audit.Search(first, plain, trial)
	return err
}

// pursueToEnd settles a long list, when the fault shows only after the next checkpoint. Its trials are dear, and a short list is cheap to save.
func (q *inquiry) pursueToEnd(ctx context.Context) error {
	suspects := q.findings.Suspects
	open := slices.DeleteFunc(slices.Clone(suspects), func(s audit.Suspect) bool { return s.Standing != audit.Open })
	if len(open) <= shownSuspects || suspects[0].Standing == audit.Needed || !q.findings.Arrives || len(q.findings.Wrong) > 0 || q.ResumeRanks != 0 {
		return nil
	}
	q.Say(fmt.Sprintf("the fault shows late, so trials of the whole job must tell %d variables apart", len(open)))
	whole := func(differences int) audit.Outcome {
		return audit.Outcome{Arrived: true, Suspects: open, Results: map[audit.Result]uint64{{Name: "its last results"}: uint64(differences)}}
	}
	findings, err := audit.Search(whole(0), whole(1), func(putBack []audit.Suspect) (audit.Outcome, error) {
		c, err := q.retake(ctx, putBack)
		if f := (*finding)(nil); errors.As(err, &f) {
			return audit.Outcome{}, nil
		}
		return whole(len(slices.DeleteFunc(c.differing(), func(what string) bool { return slices.Contains(q.noisy, what) }))), err
	})
	// The open ones came first. These trials look at no variable, so they clear none.
	for i, s := range findings.Suspects {
		s.Standing = min(s.Standing, audit.Open)
		suspects[i] = s
	}
	return err
}

// retake is the rehearsal's killed run once more, with some suspects put back after its restore.
func (q *inquiry) retake(ctx context.Context, putBack []audit.Suspect) (c comparison, err error) {
	quiet, rest := *q.rehearsal, q.rest
	quiet.Say, rest.env = func(string) {}, q.talk.Env(q.kedge, math.MaxInt64)
	q.runs++
	if err := errors.Join(q.talk.Plan(q.runs-1, putBack), os.RemoveAll(q.work)); err != nil {
		return c, err
	}
	defer os.RemoveAll(q.newTake("trial").dir)
	t, err := quiet.take(ctx, "trial", leg{kept: q.resumed.kept, held: true}, rest)
	if err != nil {
		return c, err
	}
	return q.compare(q.unbroken, t)
}

func entry(i int, s audit.Suspect) string {
	line := fmt.Sprintf("%3d. %-11s %s (%s)", i+1, s.Standing, s.Name, units.Size(s.Bytes))
	if s.Resized {
		line += ", which is not allocated alike after the restore"
	}
	return line
}

// run takes the job to the checkpoint after the audited one, which it does not save. So every run but the first resumes at the same place.
func (q *inquiry) run(ctx context.Context, putBack []audit.Suspect) (o audit.Outcome, err error) {
	run := q.runs
	q.runs++
	if err := q.talk.Plan(run, putBack); err != nil {
		return o, err
	}
	// Only a rank that could not be audited gets as far as the cue.
	cue := filepath.Join(q.own.dir, fmt.Sprint("cue-", run))
	cmd := q.command(q.venue, leg{kept: q.resumed.kept, held: true}, cue)
	if _, err := q.launch(ctx, cmd, q.own.log, func() bool { return q.talk.Arrived(run) || exists(cue) }, nil); err != nil && !errors.Is(err, errHangs) {
		return o, err
	}
	if o, err = q.talk.Outcome(run); err != nil {
		return o, err
	}
	maps.DeleteFunc(o.Results, func(r audit.Result, _ uint64) bool {
		region := r.Name
		return matches(q.Ignore, region) || slices.Contains(records, region) || velocToken.MatchString(region) || slices.Contains(q.resumed.protected, q.outputPath(region))
	})
	written, err := q.written(q.work)
	for path := range written {
		if err == nil && !q.leftOut(path, q.unbroken) && !slices.Contains(q.noisy, output(path)) {
			o.Results[audit.Result{Name: path, File: true}], err = sumFile(filepath.Join(q.work, path))
		}
	}
	return o, err
}

func sumFile(path string) (uint64, error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	sum := xxh3.New()
	_, err = io.Copy(sum, f)
	return sum.Sum64(), err
}

func (q *inquiry) report(f audit.Findings) error {
	suspects := f.Suspects
	q.Say(fmt.Sprintf("the restore of step %d did not bring back %s. After %s, the likeliest come first:",
		q.resumed.from, health.Count(len(suspects), "variable"), health.Count(q.runs-1, "trial")))
	var all strings.Builder
	shown, list := 0, filepath.Join(q.dir, "unsaved.txt")
	for i, s := range suspects {
		line := entry(i, s)
		if fmt.Fprintln(&all, line); i < shownSuspects || s.Standing == audit.Needed {
			q.Say(line)
			shown++
		}
	}
	if shown < len(suspects) {
		q.Say("the whole list is in " + list)
	}
	q.Say(conclusion(f))
	return os.WriteFile(list, []byte(all.String()), 0o600)
}

func conclusion(f audit.Findings) string {
	var wrong []string
	for _, r := range f.Wrong {
		wrong = append(wrong, r.Name)
	}
	slices.Sort(wrong)
	state := "is exact at its next checkpoint"
	if !f.Arrives {
		state = "still fails"
	} else if len(wrong) > 0 {
		state = "still differs in " + some(wrong)
	}
	switch {
	case f.Suspects[0].Standing == audit.Needed:
		return "with the needed ones put back, the job " + state + ". Save them, and rehearse again"
	case f.Arrives && len(wrong) == 0:
		return "the fault does not show by the next checkpoint, so none could be proven needed"
	}
	return "no trial helped, so the cause may be something else: the job " + state
}
