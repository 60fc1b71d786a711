// Package retention reads and writes the rule that says which durable checkpoints are kept.
package retention

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
)

// Usage is the help of a flag that takes a Rule.
const Usage = "durable checkpoints to keep: the last N, and N at each spacing, as in 2,6h:4,1d:7,1000steps:5"

// Every entry of the store log lists every durable checkpoint, which these bound.
const (
	maxCount = 1000
	maxTerms = 8
)

// Rule keeps the Last checkpoints, and those that any of its Terms keeps.
type Rule struct {
	Last  int
	Terms []Term // by rising spacing, times before steps
}

// Term cuts the job into periods, and keeps the first checkpoint in each of the
// last Count periods that have one. So an outage or a jump of the clock uses up one period at most.
type Term struct {
	Every time.Duration // or else
	Steps int64
	Count int
}

// Period numbers the period of a checkpoint with this job clock and step.
func (t Term) Period(clockMs, step int64) int64 {
	if t.Steps == 0 {
		return clockMs / t.Every.Milliseconds()
	} else if step < 0 {
		return (step+1)/t.Steps - 1
	}
	return step / t.Steps
}

func (t Term) String() string {
	if t.Steps != 0 {
		return fmt.Sprintf("%dsteps:%d", t.Steps, t.Count)
	}
	return fmt.Sprintf("%s:%d", units.FormatDuration(t.Every), t.Count)
}

func bySpacing(a, b Term) int {
	return cmp.Or(cmp.Compare(a.Steps, b.Steps), cmp.Compare(a.Every, b.Every))
}

// String returns the one spelling of the rule, which Stored reads.
func (r Rule) String() string {
	parts := []string{strconv.Itoa(r.Last)}
	for _, t := range r.Terms {
		parts = append(parts, t.String())
	}
	return strings.Join(parts, ",")
}

// Union returns the shortest rule that keeps all that r or other does.
func (r Rule) Union(other Rule) Rule {
	terms := slices.Concat(r.Terms, other.Terms)
	slices.SortFunc(terms, func(a, b Term) int { return cmp.Or(bySpacing(a, b), cmp.Compare(b.Count, a.Count)) })
	return Rule{max(r.Last, other.Last), slices.CompactFunc(terms, func(a, b Term) bool { return bySpacing(a, b) == 0 })}
}

// Covers reports whether r keeps all that other does.
func (r Rule) Covers(other Rule) bool {
	both := r.Union(other)
	return both.Last == r.Last && slices.Equal(both.Terms, r.Terms)
}

// Parse reads a rule as a user gives it. With no plain number, it keeps the last 2.
func Parse(text string) (Rule, error) {
	parts := strings.Split(text, ",")
	if len(parts) > maxTerms+1 {
		return Rule{}, errcode.New(errcode.Invalid, "a rule has %d spacings at most; leave some out", maxTerms)
	}
	var rule Rule
	for _, part := range parts {
		one, err := parsePart(part)
		if err != nil {
			return Rule{}, errcode.New(errcode.Invalid, "%q %v; a rule looks like 2,6h:4,1d:7,1000steps:5", part, err)
		}
		rule = rule.Union(one)
	}
	rule.Last = cmp.Or(rule.Last, 2)
	return rule, nil
}

// Stored reads what String wrote. The empty text is the rule that keeps nothing.
func Stored(text string) (rule Rule) {
	if last, err := strconv.Atoi(text); err == nil {
		return Rule{Last: last} // a leader reads it at every step
	}
	for part := range strings.SplitSeq(text, ",") {
		one, _ := parsePart(part) // it was checked before it was written
		rule = rule.Union(one)
	}
	return rule
}

func parsePart(part string) (Rule, error) {
	spacing, number, spaced := strings.Cut(part, ":")
	if !spaced {
		number = part
	}
	count, err := strconv.Atoi(strings.TrimSpace(number))
	if err != nil || count < 1 || count > maxCount {
		return Rule{}, fmt.Errorf("needs a count from 1 to %d", maxCount)
	} else if !spaced {
		return Rule{Last: count}, nil
	}
	term := Term{Count: count}
	if steps := stepsText.FindStringSubmatch(spacing); steps != nil {
		term.Steps, _ = strconv.ParseInt(steps[1], 10, 64)
	} else if term.Every, err = units.ParseDuration(spacing); err != nil {
		return Rule{}, fmt.Errorf("has no clear spacing: %w", err)
	}
	if term.Every = term.Every.Round(time.Millisecond); term.Every == 0 && term.Steps == 0 {
		return Rule{}, errors.New("needs a spacing of 1ms or more, or of 1 step or more")
	}
	return Rule{Terms: []Term{term}}, nil
}

var stepsText = regexp.MustCompile(`(?i)^\s*(\d+)\s*steps?\s*$`)

// Set implements pflag.Value.
func (r *Rule) Set(text string) error {
	rule, err := Parse(text)
	if err == nil {
		*r = rule
	}
	return err
}

// Type implements pflag.Value.
func (*Rule) Type() string { return "rule" }

// Within shortens a time between two durable checkpoints, so that each period of the rule's spacings in time gets one.
func (r Rule) Within(gap time.Duration) time.Duration {
	for _, t := range r.Terms {
		if t.Steps == 0 {
			gap = min(gap, t.Every/2)
		}
	}
	return gap
}
