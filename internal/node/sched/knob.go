package sched

import (
	"os"
	"strconv"
	"time"
)

func Knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("BEAT_" + name)); err == nil {
		return n
	}
	return usual
}

var open = time.Duration(Knob("OPEN", 16)) * time.Millisecond
var noCredit = Knob("CREDIT", 1) == 0
