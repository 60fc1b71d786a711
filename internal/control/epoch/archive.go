package epoch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Archive writes the log of a store that is filled from another. It goes the way of a drain: the log names a
// directory, then that gets its bundles and its manifest, and then the log lists it. So any agent can take the store over.
type Archive struct {
	Store store.Store
	// Source is the newest entry of the other store's log.
	Source *pb.Ledger
	// Chosen are checkpoints that count as the job's own, even if the source has passed them over.
	Chosen []uint64
}

// origin differs for a copy of the source, once a job has run on that.
func (a Archive) origin() []byte {
	return []byte(setup.Origin{Location: a.Source.Location, Identity: a.Source.Identity}.Name())
}

// Lags reports whether the source has left a checkpoint of the archive's newest entry since that was written, or has returned to one.
func (a Archive) Lags(entry *pb.Ledger) bool {
	following := proto.CloneOf(entry)
	a.follow(following)
	return !proto.Equal(following, entry)
}

// follow has the archive pass over what the source has, so that neither a restore nor a step leads to work that the job has left.
func (a Archive) follow(entry *pb.Ledger) {
	rejoined := a.Source.Rejoined()
	entry.Floor = 0
	for _, d := range entry.Durable {
		if i, isListed := slices.BinarySearchFunc(a.Source.Durable, d, byID); isListed {
			d.PassedOver = a.Source.Durable[i].PassedOver
		}
		isLeft := d.PassedOver || catalog.InGap(a.Source.Gaps, d.Id) || d.Id <= a.Source.ResetAt
		if d.PassedOver = isLeft && !rejoined(d.Id) && !slices.Contains(a.Chosen, d.Id); !d.PassedOver {
			entry.Floor = d.Id
		}
	}
}

// Archived returns a record without what it says of its store's other checkpoints and calls, which an archive does not have.
func Archived(record *pb.Record) *pb.Record {
	alone := proto.CloneOf(record)
	alone.Gaps, alone.PinnedCalls, alone.MissedPins, alone.BlowUps, alone.Holds, alone.Foreign = nil, nil, nil, nil, nil, false
	return alone
}

// Announce returns each record's directory. From then on the store is of a job that has saved, so none starts over on it.
func (a Archive) Announce(ctx context.Context, records []*pb.Record) (dirs []string, err error) {
	return dirs, a.claim(ctx, func(entry *pb.Ledger) error {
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
		a.follow(entry)
		return nil
	})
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
func (a Archive) List(ctx context.Context, record *pb.Record, d *pb.DurableEntry, note string) error {
	return a.claim(ctx, func(entry *pb.Ledger) error {
		if dirOf(entry, d.Id) != d.Dir {
			return errcode.New(errcode.Unsafe, "another command has given checkpoint %d up meanwhile; run this one again", d.Id)
		}
		entry.Unfinished = slices.DeleteFunc(entry.Unfinished, func(u *pb.Unfinished) bool { return u.Id == d.Id })
		entry.Durable = slices.DeleteFunc(entry.Durable, func(old *pb.DurableEntry) bool { return old.Id == d.Id })
		i, _ := slices.BinarySearchFunc(entry.Durable, d, byID)
		entry.Durable = slices.Insert(entry.Durable, i, d)
		if a.follow(entry); d.Id == entry.Floor {
			entry.Size = record.Size
		}
		entry.Unpinned = slices.DeleteFunc(entry.Unpinned, func(id uint64) bool { return id == d.Id })
		pin(entry, d.Id, note)
		catalog.TakeEpochIn(entry, record)
		return nil
	})
}

// Admit fails unless the store whose newest entry this is may be filled from the source.
func (a Archive) Admit(entry *pb.Ledger) error {
	switch {
	case entry.Location != "" || entry.ResetAt != 0:
		return errcode.New(errcode.Invalid, "a job has run on that store, or it was reset, so it takes no more checkpoints from another; name a new directory")
	case ledger.HasSaved(entry) && !bytes.Equal(entry.ArchiveOf, a.origin()):
		return errcode.New(errcode.Invalid, "that store is the archive of another store, or of this one before it was moved or copied; give each job's a directory of its own")
	}
	return nil
}

func (a Archive) claim(ctx context.Context, amend func(*pb.Ledger) error) error {
	for {
		if err := a.claimOnce(ctx, amend); !errors.Is(err, ledger.ErrFenced) {
			return err
		}
	}
}

func (a Archive) claimOnce(ctx context.Context, amend func(*pb.Ledger) error) error {
	entry, err := ledger.Read(ctx, a.Store)
	if err != nil {
		return err
	} else if err := a.Admit(entry); err != nil {
		return err
	}
	// An ID is below the next epoch's range, so the archive's own lie above all that the source has given.
	claim, err := nextClaim(ctx, a.Store, entry, numbering{now: time.Now(), aboveID: ledger.LastID(a.Source.Epoch)}, newRand())
	if err != nil {
		return err
	}
	if entry.Number == 0 {
		if claim.Identity, err = ledger.FirstIdentity(ctx, a.Store); err != nil {
			return err
		}
	}
	claim.ArchiveOf, claim.Keep, claim.KeepDurable = a.origin(), 1, 1
	if err := amend(claim); err != nil {
		return err
	}
	defer outlast(ctx, claim.Epoch)
	return appendClaim(ctx, a.Store, claim)
}
