package creds

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// identityKey holds a certificate that stands for the store, and is no secret.
const identityKey = "identity.pem"

// Identity returns bytes that differ for a new store in the same place, and outlast a change of
// credentials. The nodes keep their copies under a name made from them. config is from Ensure.
func Identity(ctx context.Context, s store.Store, config *tls.Config) ([]byte, error) {
	file, unread := s.Get(ctx, identityKey)
	found := !errors.Is(unread, fs.ErrNotExist)
	entry, _, err := ledger.LastGood(ctx, s)
	if err == nil && found && len(entry.Identity) == 0 { // nothing can stand in for a file that cannot be read
		err = unread
	}
	if err != nil {
		return nil, fmt.Errorf("read the store's identity: %w", err)
	}
	// The log is what the nodes' copies belong to, and no purge takes it while the job writes it.
	identity := entry.Identity
	if block, _ := pem.Decode(file); len(identity) == 0 && block != nil && signsItself(block.Bytes) {
		identity = block.Bytes
	} else if len(identity) == 0 && entry.Number == 0 {
		if identity, err = ledger.FirstIdentity(ctx, s); err != nil {
			return nil, fmt.Errorf("read the store's identity: %w", err)
		}
	}
	if len(identity) == 0 { // up to release 0.5.0, it was the store's first certificate
		identity = config.Certificates[0].Certificate[0]
	}
	// Racing agents all write the same, but not by Put: GlusterFS deadlocks if several nodes rename to one name at once.
	// A full store must still be restored from, and the leader tries again.
	if right := encodeCertificate(identity); !bytes.Equal(file, right) {
		if found {
			_ = s.Delete(ctx, identityKey)
		}
		_ = s.Create(ctx, identityKey, right)
	}
	return identity, nil
}

// NewIdentity returns one for a new store. Nobody keeps its key.
func NewIdentity() ([]byte, error) {
	cert, err := newCertificate()
	if err != nil {
		return nil, err
	}
	return cert.Certificate[0], nil
}

// keyOnly is the name on the certificates of credentials, which it was not while a store's first was also its identity.
const keyOnly = "kedge cluster"

// IsMakeshift reports whether an identity was taken from the credentials, because the store had lost its own.
func IsMakeshift(identity []byte) bool {
	cert, err := x509.ParseCertificate(identity)
	return err == nil && cert.Subject.CommonName == keyOnly
}

func signsItself(der []byte) bool {
	cert, err := x509.ParseCertificate(der)
	return err == nil && cert.CheckSignature(cert.SignatureAlgorithm, cert.RawTBSCertificate, cert.Signature) == nil
}

func putIdentity(ctx context.Context, s store.Store, der []byte) error {
	return s.Put(ctx, identityKey, bytes.NewReader(encodeCertificate(der)))
}

// refresh keeps a purge from taking the credentials and the identity for old. The credentials are never written over, since a
// leader that had stood still would so bring back a key that has been replaced. If a purge takes a bucket's certificate, the key makes another.
func refresh(ctx context.Context, s store.Store, config *tls.Config, key string) error {
	identity, err := Identity(ctx, s, config)
	if err != nil {
		return err
	} else if key == certificateKey {
		return putIdentity(ctx, s, identity)
	}
	return errors.Join(putIdentity(ctx, s, identity), s.Properties().Owners.Touch(ctx, key))
}
