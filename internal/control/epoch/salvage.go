package epoch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/store"
)

// Salvage rebuilds, from the manifests, a store log that is missing, damaged, or
// older or newer than the data. It deletes nothing, and reports whether it had to write.
// If files with a tombstone are all that is amiss, it asks led, if set, whether a leader is there to be deleting them.
func Salvage(ctx context.Context, st store.Store, random *rand.Rand, now time.Time, led func() bool) (bool, error) {
	good, top, err := ledger.LastGood(ctx, st)
	if err != nil {
		return false, err
	}
	s := &salvage{st: st, entry: proto.CloneOf(good), damaged: good.Number != top, astray: top > good.Number+1, led: led}
	if s.marked, err = ledger.HasJobMark(ctx, st); err != nil {
		return false, err
	}
	if err := s.rebuild(ctx); err != nil || !s.damaged && !s.refused && proto.Equal(s.entry, good) {
		return false, err
	}
	claim, err := successor(ctx, st, s.entry, top+1, numbering{now: now, aboveID: s.lastID, rebuilt: true}, random)
	if err != nil {
		return false, err
	}
	if s.astray || s.damaged {
		pinAll(claim, true)
	}
	claim.LastDrain, claim.Handover = max(claim.LastDrain, s.lastDrain), nil
	// The roster went with the lost part of the log, and so may the word that the job has saved.
	if (s.astray || s.damaged) && (claim.Job != "" || s.marked) {
		claim.Unheard, claim.Rebuilt, claim.RosterDoubted = true, claim.Rebuilt || !claim.Unheard, claim.Epoch
	}
	if err = appendClaim(ctx, st, claim); errors.Is(err, ledger.ErrFenced) {
		again, err := Salvage(ctx, st, random, now, led) // another writer came next, and its entry will do if it is good
		return again || s.damaged, err
	}
	return true, err
}

// salvage turns the last good entry of a log into one that matches the store's data.
type salvage struct {
	st        store.Store
	entry     *pb.Ledger
	damaged   bool // later entries are unreadable
	astray    bool // entry is from another time than the data, so its tombstones prove nothing
	marked    bool // the store has the mark of a job that has saved
	refused   bool // agents would not start on entry
	lastDrain uint64
	lastID    uint64   // that has a manifest
	named     []string // the directories of entry, as it was read
	led       func() bool
}

func (s *salvage) rebuild(ctx context.Context) error {
	found, dirs, err := s.survey(ctx)
	if err != nil {
		return err
	}
	entry := s.entry
	missing := func(d *pb.DurableEntry) bool {
		return !slices.ContainsFunc(found, func(f *pb.DurableEntry) bool { return f.Id == d.Id && f.Dir == d.Dir })
	}
	floorMissing := slices.ContainsFunc(entry.Durable, func(d *pb.DurableEntry) bool { return d.Id == entry.Floor && missing(d) })
	if !s.damaged {
		err := ledger.Match(ctx, s.st, entry)
		if s.refused = errcode.CodeOf(err) == errcode.Unsafe; err != nil && !s.refused {
			return err
		}
	}
	s.astray, s.named = s.astray || s.refused || floorMissing || entry.Number == 0, ledger.Dirs(entry)
	if (s.astray || s.damaged) && len(found) > 0 {
		if err := s.takeArchiveNote(ctx); err != nil {
			return err
		}
	}
	tombstones := entry.Tombstones
	doomed := func(d *pb.DurableEntry) bool { return slices.Contains(tombstones, d.Dir) }
	if !s.astray && slices.ContainsFunc(found, doomed) && s.isLed() {
		spared := ledger.Spared(ctx, s.st, entry)
		found = slices.DeleteFunc(found, func(d *pb.DurableEntry) bool { return doomed(d) && !spared(d.Id) })
	}
	if s.astray {
		entry.Tombstones = nil
		for _, d := range entry.Durable {
			whole := !d.Lost
			if err := s.checkListed(ctx, d); err != nil {
				return err
			}
			floorMissing = floorMissing || d.Id == entry.Floor && whole && d.Lost
		}
	}
	for _, d := range entry.Durable {
		if d.Lost && !missing(d) && !s.isLed() && ledger.Usable(ctx, s.st, d) {
			d.Lost, d.LostBundle, d.Bad = false, 0, nil
		}
	}
	if len(found) > 0 && found[len(found)-1].Id <= entry.ResetAt && entry.Job == "" && !s.damaged {
		s.undoReset(found, doomed)
	}
	// A directory may be on its way back, and a search then finds it again, with any rollback that shares it.
	// Only a part of the log that is gone can have deleted it, in favour of a later one, and even then a pin stays.
	for _, d := range entry.Durable {
		replaced := (s.astray || s.damaged) && !slices.Contains(entry.Pins, d.Id) && len(found) > 0 && found[len(found)-1].Id > entry.Floor
		if !replaced && !slices.ContainsFunc(found, func(f *pb.DurableEntry) bool { return f.Id == d.Id }) {
			dirs[d.Dir] = true
		}
	}
	entry.Durable = slices.DeleteFunc(entry.Durable, func(d *pb.DurableEntry) bool {
		if d.Lost = d.Lost || missing(d); dirs[d.Dir] {
			return false
		}
		entry.Pins = slices.DeleteFunc(entry.Pins, func(id uint64) bool { return id == d.Id })
		return true
	})
	for _, d := range slices.Backward(found) {
		finished, err := s.finishedUnlogged(ctx, d)
		if err != nil {
			return err
		}
		if finished || s.wanted(d) {
			if err := s.relist(ctx, d); err != nil {
				return err
			}
		}
	}
	line := entry.Descent(nil)
	for _, d := range entry.Durable {
		d.PassedOver = d.PassedOver || !line.Descends(d.Id, 0)
	}
	for _, d := range slices.Backward(entry.Durable) {
		if !d.Lost && !d.PassedOver {
			if floorMissing || d.Id > entry.Floor {
				entry.Floor = d.Id
			}
			break
		}
	}
	return nil
}

// takeArchiveNote gives a store that `kedge archive` has filled its source's gaps back. It is an archive again, unless a job has saved on it.
func (s *salvage) takeArchiveNote(ctx context.Context) error {
	note, err := ledger.FindArchiveNote(ctx, s.st)
	if note == nil || err != nil || s.entry.Number != 0 && !bytes.Equal(note.Identity, s.entry.Identity) {
		return err
	}
	catalog.AddNotices(s.entry, &pb.Notices{Gaps: note.Gaps})
	if s.entry.Number == 0 && s.lastID < ledger.BaseID(note.Epoch) {
		s.entry.Identity, s.entry.ArchiveOf, s.entry.Keep, s.entry.KeepDurable = note.Identity, note.ArchiveOf, 1, 1
	}
	return nil
}

// takeRule has the log keep whatever the store's rule kept at a commit that the log may not have seen.
func (s *salvage) takeRule(record *pb.Record) {
	if unseen := s.entry.Number == 0 || record.LogEntry > s.entry.Number; unseen && record.KeepRule != "" {
		s.entry.KeepRule = retention.Stored(s.entry.KeepRule).Union(retention.Stored(record.KeepRule)).String()
	}
}

func (s *salvage) isLed() bool { return s.led != nil && s.led() }

// undoReset is for a job that has saved nothing since its reset. Files that the reset had deleted were put back to undo it,
// but those with a tombstone may never have left. What the job did after the files that were put back stays void, rollbacks too.
func (s *salvage) undoReset(found []*pb.DurableEntry, doomed func(*pb.DurableEntry) bool) {
	entry := s.entry
	oldest, newest := found[0].Id, found[len(found)-1].Id
	switch back := slices.DeleteFunc(slices.Clone(found), doomed); {
	case len(back) == 0 && !s.marked:
		return
	case len(back) > 0 && back[len(back)-1].Id <= entry.EarlierResetAt: // the rest are left from another job than the backup's
		newest = back[len(back)-1].Id
	}
	for _, g := range entry.Gaps {
		if g.Before > newest {
			g.After = max(g.After, newest) // it stays, so that its command cannot take effect again
		}
	}
	entry.Gaps = append(entry.Gaps, &pb.Gap{After: newest, Before: entry.ResetAt + 1})
	entry.ResetAt, entry.EarlierResetAt, entry.Floor, entry.Outdated = oldest-1, 0, 0, 0
}

func byID(a, b *pb.DurableEntry) int { return cmp.Compare(a.Id, b.Id) }

// survey returns the store's manifests by rising ID, and the directories that exist.
func (s *salvage) survey(ctx context.Context) (found []*pb.DurableEntry, dirs map[string]bool, err error) {
	drains, err := ledger.Drains(ctx, s.st)
	dirs = map[string]bool{}
	for _, d := range drains {
		dirs[d.Dir], s.lastDrain = true, max(s.lastDrain, d.Number)
		ids, _, err := ledger.ManifestsBeside(ctx, s.st, s.entry, d.Dir)
		if err != nil {
			return nil, nil, err
		}
		for _, id := range ids {
			found, s.lastID = append(found, &pb.DurableEntry{Id: id, Dir: d.Dir}), max(s.lastID, id)
		}
	}
	slices.SortStableFunc(found, byID)
	return found, dirs, err
}

// wanted reports whether a manifest should be added to the log.
func (s *salvage) wanted(d *pb.DurableEntry) bool {
	entry := s.entry
	_, listed := slices.BinarySearchFunc(entry.Durable, d, byID)
	switch {
	case listed:
		return false
	case s.astray:
		return true
	case d.Id <= entry.ResetAt, slices.Contains(entry.Tombstones, d.Dir):
		return !s.damaged // a backup has brought it back, unless the leader was cut short before its sweep
	case s.damaged: // only what the next entry could have made durable
		return slices.Contains(entry.Pins, d.Id) || d.Id >= entry.Floor && !catalog.InGap(entry.Gaps, d.Id)
	}
	// A directory that the log names has the manifest of a rollback's source, or of a drain that the agents will finish.
	return !slices.Contains(s.named, d.Dir)
}

// finishedUnlogged reports whether a drain that the log calls unfinished is whole, with no leader there to log it.
// The log may be older than the entry that made it durable.
func (s *salvage) finishedUnlogged(ctx context.Context, d *pb.DurableEntry) (bool, error) {
	entry := s.entry
	_, listed := slices.BinarySearchFunc(entry.Durable, d, byID)
	unfinished := slices.ContainsFunc(entry.Unfinished, func(u *pb.Unfinished) bool { return u.Id == d.Id && u.Dir == d.Dir })
	if listed || !unfinished || d.Id <= max(entry.Floor, entry.ResetAt) || catalog.InGap(entry.Gaps, d.Id) || s.isLed() {
		return false, nil
	}
	record, err := ledger.FindManifest(ctx, s.st, d)
	if record == nil || catalog.IsRollback(&pb.Checkpoint{Record: record}) { // only a leader passes over what a rollback leaves
		return false, err
	}
	if lacking, err := ledger.SpoiledBundles(ctx, s.st, d.Dir, record); err != nil || len(lacking) > 0 {
		return false, err
	}
	// If the second copy is missing and cannot be written, the drain is left to the agents.
	_, unmended := ledger.MendManifest(ctx, s.st, d.Dir, record)
	return unmended == nil, nil
}

// checkListed marks a checkpoint of the log as lost if it has a manifest and is not whole.
func (s *salvage) checkListed(ctx context.Context, d *pb.DurableEntry) error {
	record, err := ledger.FindListed(ctx, s.st, s.entry, d)
	if record == nil {
		return err
	}
	return s.checkBundles(ctx, d, record)
}

func (s *salvage) checkBundles(ctx context.Context, d *pb.DurableEntry, record *pb.Record) error {
	lacking, err := ledger.SpoiledBundles(ctx, s.st, d.Dir, record)
	if err == nil && len(lacking) > 0 {
		d.Lost, d.LostBundle, d.Bad = true, record.Bundles[lacking[0]].Id, lacking
	}
	return err
}

func (s *salvage) relist(ctx context.Context, d *pb.DurableEntry) error {
	entry := s.entry
	record, err := ledger.FindManifest(ctx, s.st, d)
	if record == nil {
		return err
	}
	if err := s.checkBundles(ctx, d, record); err != nil {
		return err
	}
	pinned := slices.Contains(entry.Pins, d.Id) || record.Pin && !slices.Contains(entry.Unpinned, d.Id)
	if d.Lost && !pinned && slices.ContainsFunc(entry.Durable, func(later *pb.DurableEntry) bool { return later.Id > d.Id && !later.Lost }) {
		return nil // a part of an old one, which is listed if the rest comes
	}
	newer := func(other *pb.DurableEntry) bool { return other.Id > d.Id && !other.PassedOver }
	reset := d.Id <= entry.ResetAt
	switch {
	case record.Foreign && entry.Job != "":
	case d.Id > max(entry.Floor, entry.ResetAt) && !slices.ContainsFunc(entry.Durable, newer):
		entry.Job, entry.Size = record.Job, record.Size
	case record.Job != entry.Job && entry.Job != "":
		reset = true // even if the log has lost that
	}
	if !d.Lost {
		_, _ = ledger.MendManifest(ctx, s.st, d.Dir, record) // one copy will do, if the store is full
	}
	for _, b := range record.Bundles {
		d.StoredBytes += b.Bytes // at most
	}
	d.PassedOver = record.Foreign || !entry.Descent(nil).Descends(d.Id, record.Step) || reset
	i, _ := slices.BinarySearchFunc(entry.Durable, d, byID)
	entry.Durable = slices.Insert(entry.Durable, i, d)
	if !record.Foreign {
		catalog.AddNotices(entry, record.Notices())
		catalog.TakeEpochIn(entry, record)
		s.takeRule(record)
	}
	entry.Tombstones = slices.DeleteFunc(entry.Tombstones, func(dir string) bool { return dir == d.Dir })
	entry.Unfinished = slices.DeleteFunc(entry.Unfinished, func(u *pb.Unfinished) bool { return u.Id == d.Id })
	if record.Pin && !slices.Contains(entry.Unpinned, d.Id) {
		pin(entry, d.Id, "")
	} else if !d.Lost {
		pin(entry, d.Id, catalog.FoundNote)
	}
	return nil
}
