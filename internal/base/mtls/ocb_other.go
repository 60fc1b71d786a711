//go:build !cgo || !linux

package mtls

import (
	"crypto/cipher"
	"errors"
)

func newOCB([]byte) (cipher.AEAD, error) { return nil, errors.ErrUnsupported }
