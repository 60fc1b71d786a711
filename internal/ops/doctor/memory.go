package doctor

import (
	"cmp"
	"fmt"

	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/tier"
)

const (
	memoryCheck = "memory"
	moreMemory  = "ask the scheduler for more memory, or spread the job over more nodes"
)

// model is all that the node's ranks take.
func (c Config) model() int64 { return cmp.Or(c.ModelMemory, c.State) }

// judgeMemory says whether the job and its agent fit under the node's tightest limit.
func (c Config) judgeMemory(m tier.Memory, staging string) Finding {
	has := fmt.Sprintf("%s allows %v, of which %v is free", m.Source, units.Size(m.Limit), units.Size(m.Free))
	if c.State == 0 {
		return ok(memoryCheck, "%s", has)
	} else if c.Diskless {
		f := c.judgeDiskless(m, medium.Check(nearest(staging)).InMemory())
		f.Detail = has + "; " + f.Detail
		return f
	}
	room := c.room()
	both := c.model() + room.Memory()
	switch {
	case both > m.Limit:
		return fail(memoryCheck, fmt.Sprintf("%s, but the model and its agent need %v", has, units.Size(both)), moreMemory)
	case c.Memory > 0 && c.Memory < room.Buffers:
		return fail(memoryCheck, fmt.Sprintf("%s, but --memory is %v and the agent needs %v", has, units.Size(c.Memory), units.Size(room.Memory())), "leave --memory out")
	case c.model()+c.Memory > m.Limit:
		return warn(memoryCheck, fmt.Sprintf("%s, so a --memory of %v leaves too little for the job", has, units.Size(c.Memory)), "leave --memory out")
	case both+c.State > m.Limit && medium.Check(nearest(staging)).InMemory():
		return warn(memoryCheck, fmt.Sprintf("%s, but a job that checkpoints files needs %v, as they pass through %s", has, units.Size(both+c.State), staging),
			"if this job does, set KEDGE_STAGING to a directory on the node's disk")
	}
	return ok(memoryCheck, "%s; the agent needs %v", has, units.Size(room.Memory()))
}

// left is the --memory that the model leaves a diskless agent. It goes by what is free, since such a node has its system's files in memory.
func (c Config) left(m tier.Memory) int64 {
	return max(0, m.Free-c.model()-sizing.Margin(m.Limit)-c.room().Beside)
}

// buffers is what a diskless agent would use of that.
func (c Config) buffers(m tier.Memory) int64 { return min(c.left(m), cmp.Or(c.Memory, c.left(m))) }

var modeText = map[sizing.Mode]string{
	sizing.EveryCall:     "every call is saved in two domains",
	sizing.BetweenDrains: "calls are saved in two domains, but skipped while a drain outlasts the interval",
	sizing.ThroughStore:  "the job saves through the store, so each save takes a whole drain",
	sizing.Never:         "no snapshot fits",
}

// judgeDiskless says which mode the node gets, and what would give it the best.
func (c Config) judgeDiskless(m tier.Memory, stagesInMemory bool) Finding {
	job, buffers := c.job(), c.buffers(m)
	mode := job.Mode(buffers)
	states := func(bytes int64) string {
		bytes += c.room().Beside
		return fmt.Sprintf("%v (%.2f states)", units.Size(bytes), float64(bytes)/float64(c.State))
	}
	f := ok(memoryCheck, "the agent can have %s, and with %s %s", states(buffers), flags(job), modeText[mode])
	if mode == sizing.EveryCall {
		f.Detail += ", which takes " + states(job.Least(mode))
		if files := job.Mode(min(buffers, c.left(m)-c.State)); stagesInMemory && files != mode {
			f.Detail += "; if the job checkpoints files, they take one state more, and then " + modeText[files]
		}
		return f
	}
	f.Result, f.Fix = Warn, moreMemory
	if mode == sizing.Never {
		f.Result = Fail
		f.Detail += "; saving through the store takes " + states(job.Least(sizing.ThroughStore))
	}
	f.Detail += "; saving every call in two domains takes " + states(job.Least(sizing.EveryCall))
	lean := job
	lean.Keep, lean.Copies = 1, 2
	if best := lean.Mode(c.left(m)); best < mode {
		f.Fix = fmt.Sprintf("give the agents %s and no --memory: then %s", flags(lean), modeText[best])
	} else if job.Ratio <= 1 && mode != sizing.Never {
		f.Fix = "if the state compresses, give doctor --compression; or else " + moreMemory
	}
	return f
}

func flags(j sizing.Job) string {
	text := fmt.Sprint("--diskless --keep ", j.Keep)
	if j.Copies != 2 {
		text += fmt.Sprint(" --copies ", j.Copies)
	}
	return "`" + text + "`"
}
