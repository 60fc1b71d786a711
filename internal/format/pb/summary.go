package pb

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
)

// Summarized reports whether k's record is only a summary, whose bundles are not at hand.
func (k *Checkpoint) Summarized() bool { return k.GetRecord().GetSummary() != nil }

// BundleCount returns how many bundles a checkpoint has, whether or not r lists them.
func (r *Record) BundleCount() int { return len(r.GetBundles()) + int(r.GetSummary().GetBundles()) }

// FirstBundleID returns the ID of the first, likewise, or 0 if that is not known.
func (r *Record) FirstBundleID() uint64 {
	if bundles := r.GetBundles(); len(bundles) > 0 {
		return bundles[0].Id
	}
	return r.GetSummary().GetFirstBundle()
}

// LargestBundleBytes returns the size of the largest, which is the first. Of a summary only the mean is known, and of an unread record nothing.
func (r *Record) LargestBundleBytes() int64 {
	if bundles := r.GetBundles(); len(bundles) > 0 {
		return bundles[0].Bytes
	}
	return r.GetSummary().GetBytes() / int64(max(1, r.BundleCount()))
}

// SummaryOf returns what stands for a whole record's bundles.
func SummaryOf(whole *Record) *Summary {
	s, digest := &Summary{Bundles: uint32(len(whole.Bundles)), FirstBundle: whole.FirstBundleID()}, sha256.New()
	for _, b := range whole.Bundles {
		s.Bytes += b.Bytes
		digest.Write(binary.LittleEndian.AppendUint64(nil, b.Id))
		digest.Write(b.Root)
	}
	s.Digest = digest.Sum(nil)
	return s
}

// Admits reports whether a manifest may be the one that s was made from. Without a summary, any may.
func (s *Summary) Admits(manifest *Record) bool {
	return s == nil || bytes.Equal(s.Digest, SummaryOf(manifest).Digest)
}
