package history

import "fmt"

// Spans spells a list of rows as a Rows event has it: "1-3 3-5" for 1, 2, 3, 3, 4 and 5.
func Spans(rows []int64) (text string) {
	for first := 0; first < len(rows); {
		last := first
		for last+1 < len(rows) && rows[last+1] == rows[last]+1 {
			last++
		}
		if first > 0 {
			text += " "
		}
		text += fmt.Sprint(rows[first], "-", rows[last])
		first = last + 1
	}
	return text
}

// checkOutputs is for ranks that append each step's number, from 1 on.
func (c *checker) checkOutputs() {
	for _, e := range c.events[Rows] {
		if e.Error != "" || e.Note != fmt.Sprint("1-", e.Step) {
			c.fail(15, e.Call, "the output of rank %d has the rows %q at step %d %s", e.Rank, e.Note, e.Step, e.Error)
		}
	}
}
