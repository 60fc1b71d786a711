// Package patrol plans the leader's slow, endless look for every file that the store should have.
//
// A lap takes the manifest of every checkpoint, then the first bundle of every checkpoint, and so on. A purge takes whole
// checkpoints, so it shows early in any stretch of a lap. The patrol's place is in the catalog and goes into each entry of
// the store log, so the next leader or allocation goes on from there.
package patrol

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// These bound the load on the store, whatever the number of nodes or checkpoints: 16 looks a second, one at a time.
const (
	filesPerJob = 32
	rest        = 2 * time.Second
	// leastLap spares the store of a small job.
	leastLap = 30 * time.Second
)

// Patrol is one leader's pace. Its zero value is ready.
type Patrol struct {
	busy  bool
	since time.Time // when busy was last set

	hung      storejob.Hung
	hungSince time.Time // when the job began that left the first of those behind
}

// Next returns the job that is due, if any. None follows it until Done.
func (p *Patrol) Next(now time.Time, cat catalog.Catalog) *storejob.Patrol {
	if p.busy || now.Sub(p.since) < rest {
		return nil
	}
	p.since = now
	kept := slices.DeleteFunc(slices.Clone(cat.Checkpoints), func(k *pb.Checkpoint) bool { return !k.Durable() || k.Lost() })
	if len(kept) == 0 {
		return nil
	}
	from := cat.Next.Patrol
	if from == nil {
		from = &pb.Patrol{LapUnixMs: kept[0].Record.TakenUnixMs}
	}
	if from.Id == 0 {
		// The time may be from another node's clock, which may be ahead.
		if now.Sub(time.UnixMilli(from.LapUnixMs)).Abs() < leastLap {
			return nil
		}
		from = &pb.Patrol{LapUnixMs: now.UnixMilli()}
	}
	p.busy = true
	files, reached := after(from, kept)
	return &storejob.Patrol{Stored: cat.Stored, Files: files, Reached: reached, Hung: &p.hung}
}

// Done says that the last job has ended, well or not.
func (p *Patrol) Done(now time.Time) {
	if p.hung.Count() == 0 {
		p.hungSince = time.Time{}
	} else if p.hungSince.IsZero() {
		p.hungSince = p.since
	}
	p.busy, p.since = false, now
}

// Waited returns how long looks have hung, or else how long the job in hand has taken so far, or 0.
func (p *Patrol) Waited(now time.Time) time.Duration {
	if !p.hungSince.IsZero() && p.hung.Count() > 0 {
		return now.Sub(p.hungSince)
	}
	if !p.busy {
		return 0
	}
	return now.Sub(p.since)
}

// after returns the next files of a lap, and the place that they lead to.
func after(from *pb.Patrol, kept []*pb.Checkpoint) (files []storejob.KeptFile, reached *pb.Patrol) {
	for round, more := from.Round, true; more; round++ {
		more = false
		for _, k := range kept {
			position := int(round) + storejob.ManifestPosition
			if position >= k.Record.BundleCount() {
				continue
			}
			more = true
			if round == from.Round && k.Record.Id <= from.Id {
				continue
			}
			turn := turnOf(k, position)
			if len(files)+len(turn) > filesPerJob {
				return files, reached
			}
			files, reached = append(files, turn...), &pb.Patrol{Round: round, Id: k.Record.Id, LapUnixMs: from.LapUnixMs}
			if len(files) == filesPerJob {
				return files, reached
			}
		}
	}
	return files, &pb.Patrol{LapUnixMs: from.LapUnixMs}
}

// turnOf returns the files that a round takes of k. Only its manifest names a summary's bundles, so those are taken a job's worth at a time.
func turnOf(k *pb.Checkpoint, position int) (files []storejob.KeptFile) {
	end := position + 1
	if k.Summarized() && position != storejob.ManifestPosition {
		if position%filesPerJob != 0 {
			return nil
		}
		end = min(position+filesPerJob, k.Record.BundleCount())
	}
	for ; position < end; position++ {
		files = append(files, storejob.KeptFile{Dir: k.Dir, Record: k.Record, Position: position})
	}
	return files
}
