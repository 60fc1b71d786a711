package bundle

import (
	"halyard.example/kedge/internal/format/codec"
)

// Sealed is a chunk whose bytes have been shown to unpack to its hash. Only this package makes one, and
// disks, links and stores take nothing else. Whoever lends its memory leaves that as it is while it is in use.
type Sealed struct {
	form Form
	data []byte
	hash Hash
}

// Seal hashes a chunk of a snapshot.
func Seal(chunk []byte) Sealed { return Sealed{Raw(chunk).Form, chunk, Sum(chunk)} }

// Seal verifies p by its proof, against the hash of a chunk.
func (p Packed) Seal(chunk Hash) (_ Sealed, ok bool) {
	if p.sealedAs(chunk) || Sum(p.Data).xor(p.Proof) == chunk {
		return Sealed{p.Form, p.Data, chunk}, true
	}
	return Sealed{}, false
}

// Seal verifies a chunk of the bundle. Only if that has no proof is it decoded, into trial. Its only error is ErrCorrupt.
func (x *Index) Seal(ref Ref, p Packed, trial []byte) (Sealed, error) {
	if !p.Proven() {
		if _, err := x.Unpack(ref, p, trial[:x.Len(ref)]); err != nil {
			return Sealed{}, err
		}
		return prove(p.Data, p.Codec, x.Hash(ref)), nil
	}
	s, ok := p.Seal(x.Hash(ref))
	if !ok {
		return s, x.mismatch(ref)
	}
	return s, nil
}

// prove seals compressed bytes that have been seen to decode to a chunk.
func prove(data []byte, id codec.ID, chunk Hash) Sealed {
	return Sealed{Form{uint32(len(data)), id, Sum(data).xor(chunk)}, data, chunk}
}

// Form is how the chunk is stored or sent.
func (s Sealed) Form() Form { return s.form }

// Hash is that of the chunk when it is unpacked.
func (s Sealed) Hash() Hash { return s.hash }

// Bytes are only to be read.
func (s Sealed) Bytes() []byte { return s.data }

// CopyTo returns the same chunk at the start of dst, which has room for it.
func (s Sealed) CopyTo(dst []byte) Sealed {
	dst = dst[:len(s.data)]
	copy(dst, s.data)
	return Sealed{s.form, dst, s.hash}
}

// Packed is for a reader that takes chunks from anywhere. It is not hashed again.
func (s Sealed) Packed() Packed { return Packed{s.form, s.data, &s.hash} }
