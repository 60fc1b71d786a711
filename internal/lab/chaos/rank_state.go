package chaos

import (
	"cmp"
	"errors"

	"halyard.example/kedge/client"
)

func (r *recordingRank) protect() (err error) {
	if r.ByValue {
		return nil
	}
	for _, f := range r.model.fields() {
		switch {
		case f.Block != nil:
			err = errors.Join(err, r.kedge.ProtectBlock(f.Name, f.Data, *f.Block))
		case f.Same:
			err = errors.Join(err, r.kedge.ProtectSame(f.Name, f.Data))
		default:
			err = errors.Join(err, r.kedge.Protect(f.Name, f.Data))
		}
	}
	return err
}

func (r *recordingRank) load() (client.Info, error) {
	if r.ByValue {
		return r.kedge.LoadFields(r.model.fields())
	}
	return r.kedge.Restore()
}

// save returns once the model may change.
func (r *recordingRank) save(step int64, flags client.Flags) error {
	if r.ByValue {
		return r.kedge.SaveFields(step, flags, r.model.fields())
	}
	if r.Mode != "deferred" {
		return r.kedge.Checkpoint(step, flags)
	}
	err := r.kedge.Checkpoint(step, flags|client.Deferred)
	if err != nil && !errors.Is(err, client.ErrUnrecorded) {
		return err
	}
	return cmp.Or(r.kedge.BeforeWrite(""), err)
}
