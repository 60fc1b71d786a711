package mtls

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// tape is a socket that has its bytes in memory. Each of its reads takes the next of the sizes, and a size of 0 is a timeout.
type tape struct {
	net.Conn
	bytes.Buffer
	sizes []byte
}

func (t *tape) Write(b []byte) (int, error) { return t.Buffer.Write(b) }

func (t *tape) Read(b []byte) (int, error) {
	if len(t.sizes) > 0 {
		b, t.sizes = b[:min(len(b), int(t.sizes[0]))], t.sizes[1:]
	}
	if len(b) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return t.Buffer.Read(b)
}

// keyed returns an end whose handshake is over.
func keyed(socket net.Conn, aead cipher.AEAD) *Conn {
	c := &Conn{Conn: socket, in: direction{aead: aead}, out: direction{aead: aead}}
	c.once.Do(func() {})
	return c
}

// tamper makes one change for each three bytes of edits.
func tamper(records [][]byte, edits []byte) []byte {
	records = slices.Clone(records)
	for ; len(edits) >= 3 && len(records) > 0; edits = edits[3:] {
		i, n := int(edits[1])%len(records), int(edits[2])
		switch r := slices.Clone(records[i]); edits[0] % 6 {
		case 0:
			records = slices.Delete(records, i, i+1)
		case 1:
			records = slices.Insert(records, n%len(records), r)
		case 2:
			records[i], records[n%len(records)] = records[n%len(records)], r
		case 3:
			records[i] = r[:max(1, len(r)-n)]
		case 4:
			records[i] = slices.Insert(r, n%len(r), edits[0])
		case 5:
			r[n%len(r)] ^= edits[0]
			records[i] = r
		}
	}
	return slices.Concat(records...)
}

// FuzzRecords has a reader get exactly the records that come before the first change, however its reads are cut.
func FuzzRecords(f *testing.F) {
	f.Add([]byte{1, 255, 16}, []byte{}, []byte{1, 0, 3, 0, 9}, uint32(5))
	for edit := range byte(6) {
		f.Add([]byte{3, 3, 70}, []byte{edit, 1, 2}, []byte{0, 2}, uint32(edit)*20)
	}
	f.Fuzz(func(t *testing.T, lengths, edits, sizes []byte, room uint32) {
		for _, newAEAD := range []func([]byte) (cipher.AEAD, error){newGCM, newOCB} {
			aead, err := newAEAD(make([]byte, keyBytes))
			if err != nil {
				continue // no libgcrypt
			}
			var texts, records [][]byte
			writer := keyed(nil, aead)
			for i, n := range lengths[:min(len(lengths), 8)] {
				text := bytes.Repeat([]byte{byte(i + 1)}, min(1+int(n)*int(n)*int(n)/60, RecordBytes))
				sealed, err := writer.Seal(nil, text)
				require.NoError(t, err)
				require.Len(t, sealed, writer.SealedBytes(len(text)))
				texts, records = append(texts, text), append(records, sealed)
			}
			rest := tamper(records, edits[:min(len(edits), 30)])
			reader := keyed(&tape{Buffer: *bytes.NewBuffer(rest), sizes: sizes}, aead)
			var want, got []byte
			for i := 0; i < len(records) && bytes.HasPrefix(rest, records[i]); i++ {
				want, rest = append(want, texts[i]...), rest[len(records[i]):]
			}
			into := make([]byte, 1+room%(2*RecordBytes))
			for err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				var n int
				n, err = reader.Read(into)
				got = append(got, into[:n]...)
			}
			require.True(t, bytes.Equal(want, got), "read %d bytes of %d", len(got), len(want))
			require.Equal(t, len(rest) == 0, errors.Is(err, io.EOF), err)
			n, err := reader.Read(into)
			require.Error(t, err)
			require.Zero(t, n)
		}
	})
}
