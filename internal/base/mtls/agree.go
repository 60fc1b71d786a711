package mtls

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"io"
	"sync"
)

const (
	// greeting starts each end's only message under TLS, and names the form of the records. One byte
	// follows, which is 1 if that end has OCB. It is also the label of the keys.
	greeting = "EXPERIMENTAL kedge records 1"
	keyBytes = 16
)

var errVersion = errors.New("the peer speaks another protocol: run one version of kedge everywhere")

// Cipher names the cipher of this process's records, with peers that have it too.
func Cipher() string {
	if haveOCB() {
		return "AES-128-OCB (libgcrypt)"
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

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// haveOCB reports whether the system's libgcrypt is there, and allows the mode.
var haveOCB = sync.OnceValue(func() bool {
	_, err := newOCB(make([]byte, keyBytes))
	return err == nil
})
