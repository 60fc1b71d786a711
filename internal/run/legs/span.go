// Package legs lets a workflow tool run one job as a row of legs, each with a `kedge run` of its own.
//
// The store has a file for each leg that has finished, which names its last checkpoint. The leg counts for
// as long as the job descends from that checkpoint. So whatever takes the job back, such as a rollback, takes its legs back too.
// Another file says which leg was launched next, from where, and whether its model has come to its end.
// The legs form a chain: one counts only if the next that was launched starts at its end.
package legs

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

const separator = ".."

// Span is a leg of model time. Its ends are the user's words, which are only ever compared for equality.
type Span struct{ Start, End string }

// Request is what a `kedge run` is asked to do. Its zero value is a job with no legs.
type Request struct {
	Span
	First    string // the start of the leg that needs none before it
	LastStep int64  // the step at which it ends, or 0 if the user has not said
}

// IsSet reports whether the job has legs.
func (r Request) IsSet() bool { return r != Request{} }

// Parse reads a leg as START..END, or as a number N, which stands for N..N+1. first is a leg too, or only its start.
func Parse(leg, first string) (Request, error) {
	start, end, isSpan := strings.Cut(leg, separator)
	if n, err := strconv.ParseUint(leg, 10, 64); err == nil && n < math.MaxUint64 {
		end = strconv.FormatUint(n+1, 10)
	} else if !isSpan {
		return Request{}, errcode.New(errcode.Invalid, "--leg is %q; give a number, or a span such as 2030-01..2030-02", leg)
	}
	first, _, _ = strings.Cut(first, separator)
	r := Request{Span: Span{plain(start), plain(end)}, First: cmp.Or(plain(first), "1")}
	if lacksEnd := r.Start == "" || r.End == ""; lacksEnd || r.Start == r.End || strings.Contains(end, separator) || !utf8.ValidString(leg) {
		return Request{}, errcode.New(errcode.Invalid, "--leg is %q; a span needs a start and another end, as in 2030-01..2030-02", leg)
	}
	return r, nil
}

// plain drops the zeros with which some tools pad their counters.
func plain(word string) string {
	word = strings.TrimSpace(word)
	if n, err := strconv.ParseUint(word, 10, 64); err == nil {
		return strconv.FormatUint(n, 10)
	}
	return word
}

// String is the shortest way to give s as --leg.
func (s Span) String() string {
	if n, err := strconv.ParseUint(s.Start, 10, 64); err == nil && s.End == strconv.FormatUint(n+1, 10) {
		return s.Start
	}
	return s.Start + separator + s.End
}

func spanOf(leg *pb.Leg) Span { return Span{leg.GetStart(), leg.GetEnd()} }
