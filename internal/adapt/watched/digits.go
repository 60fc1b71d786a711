package watched

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// A label with too few digits can put a record on the wrong side of a cut. The records beside the cut show whether that may be so.

// beside has the labels of the records around a cut, as they are printed. Any may be empty.
type beside struct {
	Earlier, Last, Next string
	Repeated            bool // several records have the label Last
}

// pass takes a record before the cut.
func (b *beside) pass(printed string, repeated bool) {
	if b.Repeated = repeated; !repeated {
		b.Earlier, b.Last = b.Last, printed
	}
}

// blur says why the records cannot be parted at a set's label.
func (b beside) blur(by naming, label string) string {
	const moreDigits = "; print it with more digits"
	repeats := fmt.Sprintf("several records of %s, so some may be later than the set"+moreDigits+", or have the mark match only the first row of each", b.Last)
	at, unit, isNumber := measure(label)
	if !isNumber {
		if b.Repeated && by.key(b.Last) == by.key(label) {
			return repeats
		}
		return ""
	}
	// A format may drop zeros at the end, so the finest label speaks for its neighbors.
	finest := math.Inf(1)
	for _, text := range []string{b.Earlier, b.Last, b.Next} {
		if _, own, ok := measure(text); ok {
			finest = min(finest, own)
		}
	}
	const slack = 1e-6 // for decimal fractions in binary
	last, lastUnit, hasLast := measure(b.Last)
	next, _, hasNext := measure(b.Next)
	coarse := func(text string) string {
		return fmt.Sprintf("a record of %s, which has fewer digits than the set's label, and so may be earlier or later"+moreDigits, text)
	}
	switch {
	case hasLast && b.Repeated && at-last < finest*(1-slack) && (by == byTime || lastUnit > 1):
		return repeats
	case hasLast && finest > unit && at-last < finest*(1-slack):
		return coarse(b.Last)
	case hasNext && finest > unit && next-at < finest*(0.5+slack):
		return coarse(b.Next)
	case by == byTime && (!hasLast || last != at) && roundsTo(b.Next, label):
		return fmt.Sprintf("a record of %s, which rounds to that label and so may belong to it; print the time with the same digits in both, or write a record at each set", b.Next)
	}
	return ""
}

// measure returns a number's value, and what one in its last digit is worth.
func measure(text string) (value, unit float64, isNumber bool) {
	value, err := strconv.ParseFloat(text, 64)
	mantissa, power, _ := strings.Cut(strings.ToLower(text), "e")
	_, decimals, _ := strings.Cut(mantissa, ".")
	exponent, _ := strconv.Atoi(power) // 0 for none
	return value, math.Pow10(exponent - len(decimals)), err == nil && !strings.Contains(text, "_")
}

// roundsTo reports whether a number would read as label, if it were printed with as many digits.
func roundsTo(number, label string) bool {
	value, notNumber := strconv.ParseFloat(number, 64)
	wanted, notLabel := strconv.ParseFloat(label, 64)
	mantissa, _, hasExponent := strings.Cut(label, "e")
	_, decimals, _ := strings.Cut(mantissa, ".")
	notation := byte('f')
	if hasExponent {
		notation = 'e'
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, notation, len(decimals), 64), 64)
	return notNumber == nil && notLabel == nil && rounded == wanted
}
