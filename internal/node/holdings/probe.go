package holdings

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/bundle"
)

// probePatience is how long a disk may give nothing, before its files no longer count as copies.
const probePatience = 3 * tick.Chores

var errSilentDisk = fmt.Errorf("on disk: a read has had no answer for %v", probePatience)

// probeFiles reports the files that cannot be read, because they were removed or their disk has died. Nothing else may
// read a copy for days, and the leader would count it all that time. It ends with the agent, or stays with a disk that hangs.
func (set *Set) probeFiles() {
	var failed []*Holding
	for {
		select {
		case <-tick.Chore(tick.Chores, tick.RareChores):
		case <-set.Life.Done():
			return
		}
		failed = set.probe(failed, probePatience)
	}
}

// probe tries every file once, and returns those that failed. An error that proves nothing about a file counts the second time.
func (set *Set) probe(before []*Holding, patience time.Duration) (failed []*Holding) {
	for _, h := range set.files() {
		reported := make(chan struct{})
		silence := time.AfterFunc(patience, func() {
			defer close(reported)
			set.silent.Store(true)
			for _, h := range set.files() {
				set.ReportDamage(h.Index.ID, set.Name, errSilentDisk)
			}
		})
		err := DiskError(h.File.Probe())
		if !silence.Stop() {
			<-reported
			set.silent.Store(false)
			set.Lock()
			set.Notify()
			set.Unlock()
		}
		if err == nil || set.Get(h.Index.ID) != h {
			continue
		}
		if failed = append(failed, h); errors.Is(err, bundle.ErrCorrupt) || slices.Contains(before, h) {
			set.ReportDamage(h.Index.ID, set.Name, err)
		}
	}
	return failed
}

// files returns the holdings that are on the disk.
func (set *Set) files() []*Holding {
	set.Lock()
	defer set.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(set.all)), func(h *Holding) bool { return h.File == nil })
}
