package pb

// The states of a CheckpointInfo.
const (
	StateSaved   = "saved"
	StateDurable = "durable"
	StateLost    = "lost"
)

// All of these are false for a nil checkpoint.

// Saved reports whether k has come as far as Checkpoint_SAVED. That does not mean that anyone may hear so.
func (k *Checkpoint) Saved() bool { return k.GetStage() >= Checkpoint_SAVED }

// InStore reports whether k has come as far as Checkpoint_IN_STORE.
func (k *Checkpoint) InStore() bool { return k.GetStage() >= Checkpoint_IN_STORE }

// Durable reports whether the store log lists k, whatever has become of its files.
func (k *Checkpoint) Durable() bool { return k.GetStage() == Checkpoint_DURABLE }

// ViaStore reports whether the store can save k.
func (k *Checkpoint) ViaStore() bool { return k.GetRoute() != Checkpoint_BY_NODES }

// StoreOnly reports whether only the store can.
func (k *Checkpoint) StoreOnly() bool { return k.GetRoute() == Checkpoint_BY_STORE }

// Lost reports whether some part of k was found to have no good copy.
func (k *Checkpoint) Lost() bool { return k.GetHealth().GetLost() }

// SingleCopy reports whether the checkpoint has ceased to count as saved, and is not yet durable.
func (k *Checkpoint) SingleCopy() bool { return k.GetHealth().GetThinned() && !k.Durable() }
