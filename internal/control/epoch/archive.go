package epoch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Archive writes the log of a store that is filled from another. It goes the way of a drain: the log names a
// directory, then that gets its bundles and its manifest, and then the log lists it. So any agent can take the store over.
type Archive struct {
	Store store.Store
	// Chosen are checkpoints that count as the job's own, even if the source has passed them over.
	Chosen []uint64

	source   store.Store
	origin   setup.Origin // of the source, by where it really is, so a copy has another
	logged   setup.Origin // by where its agents last ran
	outlines map[uint64]*pb.Record
}

// NewArchive returns the writer for one command. log is the newest entry of source.
func NewArchive(ctx context.Context, st, source store.Store, log *pb.Ledger) (*Archive, error) {
	location, err := source.Location(ctx)
	if err != nil {
		return nil, err
	}
	identity, err := creds.KnownIdentity(ctx, source, log)
	return &Archive{
		Store: st, source: source, outlines: map[uint64]*pb.Record{},
		origin: setup.Origin{Location: location, Identity: identity}, logged: setup.Origin{Location: log.Location, Identity: identity},
	}, err
}

// Origin is what an archive's log calls its source.
func (a *Archive) Origin() []byte { return []byte(a.origin.Name()) }

// Lags reports whether the archive's newest entry lacks something of the source's history that bears on its checkpoints.
func (a *Archive) Lags(ctx context.Context, entry *pb.Ledger) (bool, error) {
	source, err := a.readSource(ctx)
	if err != nil {
		return false, err
	}
	following := proto.CloneOf(entry)
	if err := a.follow(ctx, following, source); err != nil {
		return false, err
	}
	note, err := ledger.FindArchiveNote(ctx, a.Store)
	if note == nil || err != nil {
		return true, err
	}
	// Every start of the job adds a gap, which is worth no entry of its own.
	noted := note.Descent(nil)
	unnoted := slices.ContainsFunc(entry.Durable, func(d *pb.DurableEntry) bool { return d.PassedOver && noted.Descends(d.Id, 0) })
	following.Gaps = entry.Gaps
	return unnoted || !proto.Equal(following, entry) || !bytes.Equal(entry.ArchiveOf, a.Origin()), nil
}

// readSource fails if another store has taken the source's place.
func (a *Archive) readSource(ctx context.Context) (ledger.Past, error) {
	source, err := ledger.ReadPast(ctx, a.source)
	if err != nil {
		return source, err
	}
	identity, err := creds.KnownIdentity(ctx, a.source, source.Log)
	if err == nil && (source.Log.Number == 0 || !bytes.Equal(identity, a.origin.Identity)) {
		err = errcode.New(errcode.Unreachable, "the store %s has gone or was replaced while it was read", a.origin.Location)
	}
	return source, err
}

// CopyLegs gives the archive the source's records of legs. Its gaps say which of them count.
func (a *Archive) CopyLegs(ctx context.Context) error {
	ids, err := ledger.LegIDs(ctx, a.source)
	if err != nil {
		return err
	} else if err := a.copyOpenLegs(ctx); err != nil { // first, since a finished leg with none passes for one of release 0.7.0
		return err
	}
	return store.Each(a.source, len(ids), func(i int) error {
		if _, err := ledger.ReadLeg(ctx, a.Store, ids[i]); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ledger.ErrDamaged) {
			return err
		}
		leg, err := ledger.ReadLeg(ctx, a.source, ids[i])
		if err != nil {
			return fmt.Errorf("the record of a leg, %s, is not archived: %w", ledger.LegKey(ids[i]), err)
		}
		leg.CopiedFrom = cmp.Or(leg.CopiedFrom, a.origin.Location)
		return ledger.WriteLeg(ctx, a.Store, leg)
	})
}

func (a *Archive) copyOpenLegs(ctx context.Context) error {
	ids, err := ledger.OpenLegIDs(ctx, a.source)
	if err != nil {
		return err
	}
	return store.Each(a.source, len(ids), func(i int) error {
		open, err := ledger.FindOpenLeg(ctx, a.source, ids[i])
		if open == nil || err != nil {
			return err
		}
		open.EndedId, open.EndedStep = 0, 0 // the archive may have only the middle of that leg
		if has, err := ledger.FindOpenLeg(ctx, a.Store, ids[i]); err != nil || proto.Equal(has, open) {
			return err
		}
		return ledger.WriteOpenLeg(ctx, a.Store, ids[i], open)
	})
}

// Archived returns a record without what it says of its store's other checkpoints and calls, which an archive does not have.
func Archived(record *pb.Record) *pb.Record {
	alone := proto.CloneOf(record)
	alone.Gaps, alone.PinnedCalls, alone.MissedPins, alone.BlowUps, alone.Holds, alone.Foreign = nil, nil, nil, nil, nil, false
	alone.KeepRule = ""
	return alone
}

// Announce returns each record's directory. From then on the store is of a job that has saved, so none starts over on it.
func (a *Archive) Announce(ctx context.Context, records []*pb.Record) (dirs []string, err error) {
	err = a.claim(ctx, func(entry *pb.Ledger, source ledger.Past) error {
		dirs = nil
		for i, record := range records {
			if entry.Job != "" && entry.Job != record.Job {
				return errcode.New(errcode.Invalid, "the archive has the job %q, and checkpoint %d is of %q; name a new directory", entry.Job, record.Id, record.Job)
			}
			dir := dirOf(entry, record.Id)
			if dir == "" {
				dir = ledger.Dir(record.Id, ledger.BaseID(entry.Epoch)+uint64(i)+1)
				entry.Unfinished = append(entry.Unfinished, &pb.Unfinished{Id: record.Id, Dir: dir})
				entry.LastDrain = max(entry.LastDrain, ledger.BaseID(entry.Epoch)+uint64(i)+1)
			}
			dirs, entry.Job, entry.Size = append(dirs, dir), record.Job, cmp.Or(entry.Size, record.Size)
		}
		return a.follow(ctx, entry, source)
	})
	return dirs, err
}

func dirOf(entry *pb.Ledger, id uint64) string {
	if i := slices.IndexFunc(entry.Durable, func(d *pb.DurableEntry) bool { return d.Id == id }); i >= 0 {
		return entry.Durable[i].Dir
	} else if i := slices.IndexFunc(entry.Unfinished, func(u *pb.Unfinished) bool { return u.Id == id }); i >= 0 {
		return entry.Unfinished[i].Dir
	}
	return ""
}

// List calls a checkpoint durable, and pins it. Its directory is whole.
func (a *Archive) List(ctx context.Context, record *pb.Record, d *pb.DurableEntry, note string) error {
	return a.claim(ctx, func(entry *pb.Ledger, source ledger.Past) error {
		if dirOf(entry, d.Id) != d.Dir {
			return errcode.New(errcode.Unsafe, "another command has given checkpoint %d up meanwhile; run this one again", d.Id)
		}
		entry.Unfinished = slices.DeleteFunc(entry.Unfinished, func(u *pb.Unfinished) bool { return u.Id == d.Id })
		entry.Durable = slices.DeleteFunc(entry.Durable, func(old *pb.DurableEntry) bool { return old.Id == d.Id })
		i, _ := slices.BinarySearchFunc(entry.Durable, d, byID)
		entry.Durable = slices.Insert(entry.Durable, i, d)
		if err := a.follow(ctx, entry, source); err != nil {
			return err
		} else if d.Id == entry.Floor {
			entry.Size = record.Size
		}
		entry.Unpinned = slices.DeleteFunc(entry.Unpinned, func(id uint64) bool { return id == d.Id })
		pin(entry, d.Id, note)
		catalog.TakeEpochIn(entry, record)
		return nil
	})
}

// Admit fails unless the store whose newest entry this is may be filled from the source.
func (a *Archive) Admit(ctx context.Context, entry *pb.Ledger) error {
	if entry.Location != "" || entry.ResetAt != 0 {
		return errcode.New(errcode.Invalid, "a job has run on that store, or it was reset, so it takes no more checkpoints from another; name a new directory")
	} else if !ledger.HasSaved(entry) || bytes.Equal(entry.ArchiveOf, a.Origin()) {
		return nil
	}
	// Release 0.7.0 went by the place in the source's log. That is empty before a job's first start, and may be another mount point.
	unstarted := setup.Origin{Identity: a.origin.Identity}
	if of := string(entry.ArchiveOf); of == unstarted.Name() || of == a.logged.Name() {
		isCopy := a.logged.IsSeen(ctx) && !store.SameName(a.logged.Location, a.origin.Location)
		if note, err := ledger.FindArchiveNote(ctx, a.Store); err != nil || (note == nil || bytes.Equal(note.ArchiveOf, a.Origin())) && !isCopy {
			return err
		}
	}
	return errcode.New(errcode.Invalid, "that store is the archive of another store, or of this one before it was moved or copied, or by another mount point; give each job's a directory of its own")
}

func (a *Archive) claim(ctx context.Context, amend func(entry *pb.Ledger, source ledger.Past) error) error {
	for {
		if err := a.claimOnce(ctx, amend); !errors.Is(err, ledger.ErrFenced) {
			return err
		}
	}
}

func (a *Archive) claimOnce(ctx context.Context, amend func(entry *pb.Ledger, source ledger.Past) error) error {
	entry, err := ledger.Read(ctx, a.Store)
	if err != nil {
		return err
	} else if err := a.Admit(ctx, entry); err != nil {
		return err
	}
	// The source is read after the entry that this one follows, so no view of it ever replaces a newer one.
	source, err := a.readSource(ctx)
	if err != nil {
		return err
	}
	// An ID is below the next epoch's range, so the archive's own lie above all that the source has given.
	claim, err := nextClaim(ctx, a.Store, entry, numbering{now: time.Now(), aboveID: ledger.LastID(source.Log.Epoch)}, newRand())
	if err != nil {
		return err
	}
	if entry.Number == 0 {
		if claim.Identity, err = ledger.FirstIdentity(ctx, a.Store); err != nil {
			return err
		}
	}
	claim.ArchiveOf, claim.Keep, claim.KeepDurable = a.Origin(), 1, 1
	if err := amend(claim, source); err != nil {
		return err
	} else if err := ledger.WriteArchiveNote(ctx, a.Store, claim); err != nil {
		return err
	}
	defer outlast(ctx, claim.Epoch)
	return appendClaim(ctx, a.Store, claim)
}
