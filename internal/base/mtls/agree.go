package mtls

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
	"errors"
	"io"
	"slices"
	"sync"
)

const (
	// greeting starts each end's only message under TLS, and names the form of the records. One byte
	// follows, which is 1 if that end has OCB. It is also the label of the keys.
	greeting = "EXPERIMENTAL kedge records 2"
	keyBytes = 16
)

var errVersion = errors.New("the peer speaks another protocol: run one version of kedge everywhere")

// Cipher names the cipher of this process's records, with peers that have it too.
func Cipher() string {
	if haveOCB() {
		return "AES-128-OCB (libgcrypt)"
	} else if fips140.Enabled() {
		return "AES-128-GCM (FIPS 140 mode)"
	}
	return "AES-128-GCM (slower: libgcrypt.so.20 is not at hand)"
}

// agree chooses the cipher and makes its keys. TLS reads ahead, so the client must write first, and
// must be the first to write a record.
func (c *Conn) agree() error {
	mine, theirs := []byte(greeting+"\x00"), make([]byte, len(greeting)+1)
	if haveOCB() {
		mine[len(greeting)] = 1
	}
	if c.client {
		if _, err := c.tls.Write(mine); err != nil {
			return err
		}
	}
	if _, err := io.ReadFull(c.tls, theirs); err != nil {
		return err
	}
	if !c.client {
		if _, err := c.tls.Write(mine); err != nil {
			return err
		}
	}
	if !bytes.HasPrefix(theirs, []byte(greeting)) {
		return errVersion
	}
	newAEAD := newGCM
	if mine[len(greeting)]&theirs[len(greeting)] == 1 {
		newAEAD = newOCB
	}
	state := c.tls.ConnectionState()
	c.Protocol = state.NegotiatedProtocol
	keys, err := state.ExportKeyingMaterial(greeting, nil, 2*keyBytes)
	if err != nil {
		return err
	}
	up, down := &c.out, &c.in
	if !c.client {
		up, down = down, up
	}
	if up.aead, err = newAEAD(keys[:keyBytes]); err == nil {
		down.aead, err = newAEAD(keys[keyBytes:])
	}
	return err
}

// gcm draws each nonce at random and sends it with the text, which is the only form that FIPS 140 mode
// approves. The caller's nonce is authenticated instead, so records still open only in their order.
type gcm struct{ cipher.AEAD }

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return gcm{aead}, err
}

func (gcm) NonceSize() int { return nonceBytes }

func (g gcm) Seal(dst, nonce, text, extra []byte) []byte {
	return g.AEAD.Seal(dst, nil, text, slices.Concat(nonce, extra))
}

func (g gcm) Open(dst, nonce, encrypted, extra []byte) ([]byte, error) {
	return g.AEAD.Open(dst, nil, encrypted, slices.Concat(nonce, extra))
}

// haveOCB reports whether the system's libgcrypt is there, and allows the mode. FIPS 140 does not.
var haveOCB = sync.OnceValue(func() bool {
	if fips140.Enabled() {
		return false
	}
	_, err := newOCB(make([]byte, keyBytes))
	return err == nil
})
