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

// Packed is a chunk in some form.
type Packed struct {
	Form
	Data []byte

	verified bool
}

// Raw returns the form of a chunk that is not compressed.
func Raw(chunk []byte) Packed { return Packed{Form: Form{Length: uint32(len(chunk))}, Data: chunk} }

// Proven reports whether Matches can judge the bytes.
func (f Form) Proven() bool { return f.Codec == codec.Raw || f.Proof != Hash{} }

func (h Hash) xor(other Hash) Hash {
	for i := range h {
		h[i] ^= other[i]
	}
	return h
}

// Matches reports whether p is known to unpack to the chunk with this hash.
func (p *Packed) Matches(chunk Hash) bool {
	p.verified = Sum(p.Data).xor(p.Proof) == chunk
	return p.verified
}

// encode is a variable so that a test can put a fault in it.
var encode = codec.Encode

// Pack compresses a chunk, whose hash is given, into room. It then decodes the result into trial and compares, as a restore
// would. The chunk stays raw, where it lies, if nothing is gained. So it does with an error, which means a fault in the
// codec or in this node's memory, and should be logged.
func Pack(chunk []byte, hash Hash, room, trial []byte) (Packed, error) {
	data, id := encode(room[:0], chunk)
	if id == codec.Raw {
		return Raw(chunk), nil
	}
	trial = slices.Grow(trial[:0], len(chunk))[:len(chunk)]
	if err := codec.Decode(trial, data, id); err != nil {
		return Raw(chunk), fmt.Errorf("a compressed chunk does not decode: %w", err)
	}
	// The hash shows that what was compared has not changed since it was hashed.
	if Sum(trial) != hash {
		return Raw(chunk), errors.New("a compressed chunk does not match its hash")
	}
	return Packed{Form: Form{uint32(len(data)), id, Sum(data).xor(hash)}, Data: data}, nil
}

// Check verifies a chunk of the bundle, and gives it a proof if it has none. Only then does it write to trial.
// Its only error is ErrCorrupt.
func (x *Index) Check(ref Ref, p *Packed, trial []byte) error {
	if !p.Proven() {
		err := x.Unpack(ref, *p, trial[:x.Len(ref)])
		if err == nil {
			p.Proof = Sum(p.Data).xor(x.Hash(ref))
		}
		return err
	}
	if !p.verified && !p.Matches(x.Hash(ref)) {
		return x.mismatch(ref)
	}
	return nil
}

// Unpack puts a chunk's verified bytes in dst, which has its size. A raw chunk may lie there already.
// Its only error is ErrCorrupt.
func (x *Index) Unpack(ref Ref, p Packed, dst []byte) error {
	raw := p.Codec == codec.Raw
	if !raw || len(p.Data) != len(dst) || &p.Data[0] != &dst[0] {
		if err := codec.Decode(dst, p.Data, p.Codec); err != nil {
			return corrupt("%s does not decode: %v", x.describe(ref), err)
		}
	}
	if raw && p.verified {
		return nil
	}
	return x.Verify(ref, dst)
}
