package bundle

import (
	"errors"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/codec"
)

// Form is how a chunk is stored or sent.
type Form struct {
	Length uint32
	Codec  codec.ID
	// Proof ties compressed bytes to the chunk that they were seen to decode to, so that they can be verified with no codec.
	// It is their hash, XOR the chunk's. No file holds it: it is zero for a raw chunk, and where it is not known.
	Proof Hash
}

// Packed is a chunk in some form, as it was found. It is not believed until it is sealed or unpacked.
type Packed struct {
	Form
	Data []byte

	sealed *Hash // if it was Sealed, as which chunk
}

// Raw returns the form of a chunk that is not compressed.
func Raw(chunk []byte) Packed { return Packed{Form: Form{Length: uint32(len(chunk))}, Data: chunk} }

// Proven reports whether the bytes can be verified with no codec.
func (f Form) Proven() bool { return f.Codec == codec.Raw || f.Proof != Hash{} }

func (h Hash) xor(other Hash) Hash {
	for i := range h {
		h[i] ^= other[i]
	}
	return h
}

func (p Packed) sealedAs(chunk Hash) bool { return p.sealed != nil && *p.sealed == chunk }

// encode is a variable so that a test can put a fault in it.
var encode = codec.Encode

// Pack compresses a raw chunk into room. It then decodes the result into trial and compares, as a restore
// would. The chunk stays raw, where it lies, if nothing is gained. So it does with an error, which means a fault in the
// codec or in this node's memory, and should be logged.
func (s Sealed) Pack(room, trial []byte) (Sealed, error) {
	data, id := encode(room[:0], s.data)
	if id == codec.Raw {
		return s, nil
	}
	trial = slices.Grow(trial[:0], len(s.data))[:len(s.data)]
	if err := codec.Decode(trial, data, id); err != nil {
		return s, fmt.Errorf("a compressed chunk does not decode: %w", err)
	}
	// The hash shows that what was compared has not changed since it was hashed.
	if Sum(trial) != s.hash {
		return s, errors.New("a compressed chunk does not match its hash")
	}
	return prove(data, id, s.hash), nil
}

// Unpack puts a chunk's verified bytes in dst, which has its size, and returns them. A raw chunk may lie there already.
// Its only error is ErrCorrupt.
func (x *Index) Unpack(ref Ref, p Packed, dst []byte) (Sealed, error) {
	raw := p.Codec == codec.Raw
	if !raw || len(p.Data) != len(dst) || &p.Data[0] != &dst[0] {
		if err := codec.Decode(dst, p.Data, p.Codec); err != nil {
			return Sealed{}, corrupt("%s does not decode: %v", x.describe(ref), err)
		}
	}
	if !raw || !p.sealedAs(x.Hash(ref)) {
		if err := x.Verify(ref, dst); err != nil {
			return Sealed{}, err
		}
	}
	return Sealed{Raw(dst).Form, dst, x.Hash(ref)}, nil
}
