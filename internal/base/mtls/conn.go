package mtls

import (
	"context"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
)

const (
	// RecordBytes is the most that one record holds: few system calls, and still within a core's cache.
	RecordBytes = 256 << 10
	headerBytes = 4
	tagBytes    = 16
	nonceBytes  = 12
	// maxRecords is the most that one key may seal with random nonces, by NIST SP 800-38D.
	maxRecords = 1 << 32
)

var errForged = errors.New("a record was damaged or forged on its way")

type record [headerBytes + RecordBytes + tagBytes + nonceBytes]byte

// records are lent for one record at a time, so an idle connection holds none.
var records = sync.Pool{New: func() any { return new(record) }}

// Conn is a connection for bulk data. TLS authenticates the peers and makes the keys. The bytes then go
// in larger records than TLS allows, encrypted from the writer's memory and decrypted into the reader's.
//
// A record is the length of its text, in 4 bytes, little-endian, and then the encrypted text. Each direction has
// its own key, and its nonce counts records, so none can be dropped, repeated, reordered or reflected. A
// connection that ends between records gives io.EOF: the protocol above must know where its messages end.
//
// Conn never reads past the record that it needs, so the caller may use the socket between records.
type Conn struct {
	net.Conn
	// Protocol is what ALPN chose. It is set by Handshake.
	Protocol string

	tls    *tls.Conn
	client bool
	once   sync.Once
	failed error // the handshake

	in, out direction

	// These outlast a Read that times out.
	header [headerBytes]byte
	filled int // bytes of the header and the record
	record *record
	unread []byte // decrypted, in record
}

// direction is one half of a connection.
type direction struct {
	sync.Mutex
	aead  cipher.AEAD
	count uint64
	nonce [nonceBytes]byte
	err   error // it is out of step for good
}

func (d *direction) nextNonce() []byte {
	d.count++
	binary.BigEndian.PutUint64(d.nonce[nonceBytes-8:], d.count)
	return d.nonce[:]
}

// Client is the end of raw that dialled.
func Client(raw net.Conn, config *tls.Config) *Conn {
	return &Conn{Conn: raw, tls: tls.Client(raw, config), client: true}
}

// Server is the end of raw that accepted.
func Server(raw net.Conn, config *tls.Config) *Conn {
	return &Conn{Conn: raw, tls: tls.Server(raw, config)}
}

// Handshake is made by the first Read or Write, if not before. It closes the connection if it fails.
func (c *Conn) Handshake(ctx context.Context) error {
	c.once.Do(func() {
		stop := context.AfterFunc(ctx, func() { c.Close() })
		if c.failed = c.agree(); !stop() {
			c.failed = context.Cause(ctx)
		}
		if c.tls = nil; c.failed != nil {
			c.Close()
		}
	})
	return c.failed
}

func (c *Conn) Write(b []byte) (written int, err error) {
	if err := c.Handshake(context.Background()); err != nil {
		return 0, err
	}
	c.out.Lock()
	defer c.out.Unlock()
	for text := range slices.Chunk(b, RecordBytes) {
		if c.out.err == nil {
			c.out.err = c.writeRecord(text)
		}
		if c.out.err != nil {
			break
		}
		written += len(text)
	}
	return written, c.out.err
}

func (c *Conn) writeRecord(text []byte) error {
	r := records.Get().(*record)
	defer records.Put(r)
	sealed, err := c.out.seal(r[:0], text)
	if err == nil {
		_, err = c.Conn.Write(sealed)
	}
	return err
}

// seal appends the next record to dst.
func (d *direction) seal(dst, text []byte) ([]byte, error) {
	if d.count == maxRecords {
		return nil, errors.New("the connection's key is used up, so it needs a new connection")
	}
	return d.aead.Seal(binary.LittleEndian.AppendUint32(dst, uint32(len(text))), d.nextNonce(), text, nil), nil
}

// SealedBytes returns what a Write of so many bytes puts on the wire. It follows the handshake.
func (c *Conn) SealedBytes(text int) int {
	return text + (text+RecordBytes-1)/RecordBytes*(headerBytes+c.out.aead.Overhead())
}

// Seal appends to dst what a Write of each text would put on the wire. It follows the handshake.
// The caller must write all of that to the socket before any other record, or else close the connection.
func (c *Conn) Seal(dst []byte, texts ...[]byte) ([]byte, error) {
	c.out.Lock()
	defer c.out.Unlock()
	for _, whole := range texts {
		for text := range slices.Chunk(whole, RecordBytes) {
			if c.out.err == nil {
				dst, c.out.err = c.out.seal(dst, text)
			}
		}
	}
	return dst, c.out.err
}

func (c *Conn) Read(b []byte) (int, error) {
	if err := c.Handshake(context.Background()); err != nil || len(b) == 0 {
		return 0, err
	}
	c.in.Lock()
	defer c.in.Unlock()
	if len(c.unread) == 0 {
		encrypted, err := c.readRecord()
		if err != nil {
			return 0, err
		}
		if len(encrypted)-c.in.aead.Overhead() <= len(b) {
			defer c.returnRecord()
			text, err := c.decrypt(b, encrypted)
			return len(text), err
		}
		if c.unread, err = c.decrypt(encrypted, encrypted); err != nil {
			return 0, err
		}
	}
	n := copy(b, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.returnRecord()
	}
	return n, nil
}

func (c *Conn) decrypt(dst, encrypted []byte) ([]byte, error) {
	text, err := c.in.aead.Open(dst[:0], c.in.nextNonce(), encrypted, nil)
	if err != nil {
		c.in.err = errForged
	}
	return text, c.in.err
}

func (c *Conn) returnRecord() {
	records.Put(c.record)
	c.record, c.unread = nil, nil
}

// readRecord returns the next encrypted text. After an error it can go on where it stopped.
func (c *Conn) readRecord() ([]byte, error) {
	if c.in.err != nil {
		return nil, c.in.err
	}
	if err := c.fill(c.header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(c.header[:])
	if length == 0 || length > RecordBytes {
		return nil, errForged
	}
	if c.record == nil {
		c.record = records.Get().(*record)
	}
	whole := c.record[:headerBytes+int(length)+c.in.aead.Overhead()]
	if err := c.fill(whole); err != nil {
		return nil, err
	}
	c.filled = 0
	return whole[headerBytes:], nil
}

func (c *Conn) fill(b []byte) error {
	n, err := io.ReadFull(c.Conn, b[min(c.filled, len(b)):])
	if c.filled += n; c.filled > 0 && errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
