package pb

import "cmp"

// MemoKey is a MemoSet that can be compared.
type MemoKey struct {
	Launch, Run   uint64
	Ordinal, Size uint32
}

// Key returns the zero key for nil.
func (s *MemoSet) Key() MemoKey {
	return MemoKey{s.GetLaunch(), s.GetRun(), s.GetOrdinal(), s.GetSize()}
}

// Set is the inverse of MemoSet.Key.
func (k MemoKey) Set() *MemoSet {
	return &MemoSet{Launch: k.Launch, Run: k.Run, Ordinal: k.Ordinal, Size: k.Size}
}

// Compare orders keys by launch first.
func (k MemoKey) Compare(other MemoKey) int {
	return cmp.Or(cmp.Compare(k.Launch, other.Launch), cmp.Compare(k.Run, other.Run), cmp.Compare(k.Ordinal, other.Ordinal), cmp.Compare(k.Size, other.Size))
}
