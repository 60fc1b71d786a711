package campaign

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
)

// files are blocking restart files.
type files struct{ *trial }

func (f files) prepare(ctx context.Context) error {
	return errors.Join(os.Mkdir(f.store(), 0o700), f.buildModel(ctx, "files", "", ""))
}

func (f files) run(ctx context.Context, j *job) error {
	return f.relaunchLoop(ctx, j, launches{work: func(ctx context.Context, hosts []*node) error {
		return f.launch(ctx, j, "files", hosts, fmt.Sprint("save-cost=", f.site.Store.Seconds()))
	}})
}

// scr keeps its redundancy in another row of racks.
type scr struct {
	*trial
	prefix string
	scheme string
}

// onlyTheLast is more checkpoints than any job takes. With 0, SCR would not flush the last either.
const onlyTheLast = 1 << 30

func (s scr) prepare(ctx context.Context) error {
	return errors.Join(os.Mkdir(s.store(), 0o700), s.buildModel(ctx, "scr", s.prefix, "scr"))
}

// flushEvery is in checkpoints. A flush delays the last one of an allocation, so SCR is told the schedule, and
// makes none unless a fault will take its cache.
func (s scr) flushEvery() int {
	switch {
	case s.Flush > 0:
		return s.Flush
	case s.schedule.has(Launcher):
		return 8
	}
	return onlyTheLast
}

func (s scr) run(ctx context.Context, j *job) error {
	start := func(scheme string, setting string) func(context.Context, []*node) error {
		return func(ctx context.Context, hosts []*node) error {
			if err := os.WriteFile(s.path("scr.conf"), s.configure(scheme, hosts), 0o600); err != nil {
				return err
			}
			return s.launch(ctx, j, "scr", hosts, setting)
		}
	}
	return s.relaunchLoop(ctx, j, launches{
		work:  start(s.scheme, fmt.Sprint("save-cost=", 2*s.site.Link.Seconds())),
		flush: start("SINGLE", "flush-only=1"), // it stands for SCR's own scavenge, which needs a resource manager
	})
}

func (s scr) configure(scheme string, hosts []*node) []byte {
	cache, kept := s.path("local"), 2
	if s.schedule.Diskless {
		cache = s.path("memory")
	}
	if s.flushEvery() != onlyTheLast {
		kept++ // so that a flush holds up no checkpoint
	}
	conf := fmt.Appendf(nil, `SCR_JOB_ID=%d
SCR_USER_NAME=campaign
SCR_CNTL_BASE=%s
SCR_CACHE_BASE=%[2]s
SCR_CACHE_BYPASS=0
SCR_CACHE_SIZE=%d
SCR_COPY_TYPE=%s
SCR_GROUP=ROW
SCR_FLUSH=%d
SCR_FLUSH_ASYNC=1
SCR_FLUSH_TYPE=PTHREAD
`, s.allocations, cache, kept, scheme, s.flushEvery())
	// SCR aborts if one group is larger than all others, so a spare is counted to the row of the node that it replaces.
	for rank, n := range hosts {
		if slices.Index(hosts, n) == rank {
			conf = fmt.Appendf(conf, "GROUPS=%s ROW=%d\n", n.name, rank/s.rackSize()/racksInRow)
		}
	}
	return conf
}
