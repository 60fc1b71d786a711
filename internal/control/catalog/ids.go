package catalog

import (
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
)

// spareIDs is how many IDs an epoch has left when it asks to be ended. That takes the store, so these are for an outage.
const spareIDs = 100_000

// Inherited reports whether an earlier epoch gave an ID.
func (c Catalog) Inherited(id uint64) bool { return id < ledger.BaseID(c.Epoch()) }

// IDs is the view of a catalog that knows which numbers its epoch may give.
type IDs Catalog

// IDs returns that view.
func (c Catalog) IDs() IDs { return IDs(c) }

// InheritedRun reports whether an earlier epoch numbered a run.
func (c IDs) InheritedRun(number uint64) bool { return number < ledger.BaseRun(c.Stored.Epoch) }

// Low reports whether the epoch should make way for the next.
func (c IDs) Low() bool { return c.left() <= spareIDs }

// Need fails if the epoch has given its last ID. Nothing may then be committed or reset, since the next one is a later epoch's.
func (c IDs) Need() error {
	if c.left() > 0 {
		return nil
	}
	return errcode.New(errcode.Unreachable, "the agents have used up their checkpoint IDs, and get more once the store is back; see `kedge status`")
}

// left counts the drains too, whose numbers come from the same range. Each checkpoint may yet need one.
func (c IDs) left() uint64 {
	end := ledger.LastID(c.Stored.Epoch)
	return end - min(end, max(c.LastId, c.LastDrain+uint64(len(c.Checkpoints))))
}

// LastIDBefore returns the highest ID that an earlier epoch can have given.
func LastIDBefore(epoch uint64) uint64 { return ledger.BaseID(epoch) - 1 }
