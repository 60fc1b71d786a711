package rehearse

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"halyard.example/kedge/internal/run"
)

// A remembered set-up serves only within one `kedge run`, so the takes with two legs never recall one.

// setUpsFile is where each of a take's ranks says how each of its set-ups has gone.
func (t *take) setUpsFile() string { return t.dir + ".set-ups" }

// setUps is what the ranks of a take's relaunches have said there.
type setUps struct {
	any, recalled, computed bool // the first counts the first launch too
	again                   bool // there was more than one relaunch
	why, barred             string
}

func (t *take) readSetUps() (s setUps) {
	for _, line := range lines(t.setUpsFile()) {
		launch, rest, _ := strings.Cut(line, " ")
		way, note, _ := strings.Cut(rest, " ")
		if way == "" { // there is no file, or several nodes' appends have met
			continue
		}
		if way == "barred" { // it is never recalled
			s.barred = note
			continue
		}
		s.any, s.again = true, s.again || launch != "1" && launch != "2"
		s.recalled, s.computed = s.recalled || way == "recalled", s.computed || way == "computed" && launch != "1"
		if s.why == "" || strings.Contains(s.why, "another rank") {
			s.why = cmp.Or(strings.TrimSpace(note), s.why)
		}
	}
	return s
}

// crashAtCue lets the ranks of a leg's first launch crash, once they wait for that and the place of the resume is known.
func (r *rehearsal) crashAtCue(ctx context.Context, v venue, t *take, l leg, cue string) error {
	if _, err := os.Stat(cue); t.resumed || err != nil {
		return nil //nolint:nilerr // they do not wait yet
	}
	if err := r.noteResume(ctx, v.store, t, l.crashAfter, "crashed the ranks"); err != nil {
		return err
	}
	return os.WriteFile(cue+".go", nil, 0o600)
}

// tryRecall crashes a job that has a set-up, and returns no error if its relaunch recalls that and agrees with the unbroken run.
func (r *rehearsal) tryRecall(ctx context.Context, whole, killed leg) error {
	if why := r.unbroken.setUps.barred; why != "" {
		r.Say(why)
	}
	if !r.unbroken.setUps.any {
		return nil
	}
	t, err := r.take(ctx, "recalled", leg{kept: whole.kept - killed.kept, held: whole.held, end: whole.end, crashAfter: killed.kept})
	r.killed = nil // the search for forgotten state would not recall the set-up
	if err != nil {
		return err
	}
	c, err := r.compare(r.unbroken, t)
	switch {
	case err != nil:
		return err
	case len(c.differences) > 0 && t.setUps.recalled:
		return found(BadRestart, "after a relaunch from step %d that recalled its set-up, %s. %s", t.from, c, setUpAdvice)
	case len(c.differences) > 0:
		return found(BadRestart, "after a relaunch from step %d, %s. It agreed when a new `kedge run` resumed it", t.from, c)
	case t.setUps.again:
		return found(BadRestart, "the job failed again after a relaunch from step %d that recalled its set-up. %s", t.from, setUpAdvice)
	case t.setUps.computed || !t.setUps.recalled:
		return found(Unproven, "the relaunch computed a set-up anew, though another might recall it (%s). "+
			"Have it come before the restore, or give it a key and KEDGE_ANY_STEP", cmp.Or(t.setUps.why, "no rank says why"))
	case len(c.checkpoints) == 0 && len(c.outputs) == 0:
		return found(Unproven, "the relaunch that recalled its set-up has nothing to compare. Name the results with --compare")
	}
	r.Say(fmt.Sprintf("a relaunch from step %d that recalls its set-up agrees too", t.from))
	return nil
}

const setUpAdvice = "It agrees when it computes its set-up, so that leaves something behind that it does not name, or depends on something that its key lacks"

// judgeCrash returns why a leg with a crash in it has failed, if that has to do with the crash.
func judgeCrash(t *take, status int) error {
	switch {
	case t.stopped || status != int(run.GaveUp) || !t.resumed:
		return nil
	case !t.setUps.recalled && !t.setUps.computed:
		return found(Unproven, "the job was not launched again after a crash, so no set-up was recalled. Have its script exit at a failure, as with set -e")
	}
	return found(BadRestart, "the job fails after a relaunch from step %d, in which it could recall its set-up. %s", t.from, setUpAdvice)
}
