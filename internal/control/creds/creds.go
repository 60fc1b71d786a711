// Package creds keeps a cluster's TLS credentials in its store, so that whoever
// can read the job's checkpoints, and nobody else, can join or control the job.
// A bucket cannot show who may read it, so there the key lies in a private file outside.
package creds

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/store"
)

// Key is the file's name in the store.
const Key = "credentials.pem"

// vault is where a cluster's key is kept.
type vault interface {
	// load fails with fs.ErrNotExist if the store has no key yet.
	load(ctx context.Context) (tls.Certificate, error)
	// create fails with fs.ErrExist if it has one.
	create(ctx context.Context) error
	// check fails if an agent cannot trust what it has loaded.
	check(ctx context.Context, cert tls.Certificate) error
	// checkPrivate is the part of that which writes nothing.
	checkPrivate(ctx context.Context) error
	// stored returns the store's file for cert.
	stored(cert tls.Certificate) (key string, file []byte, err error)
	// putBack writes a missing file outside the store again, and returns its path if it has.
	putBack(ctx context.Context, cert tls.Certificate) (path string)
}

func vaultOf(s store.Store) vault {
	if p := s.Properties(); p.Owners == nil {
		return keyFile{s, p.KeyFile}
	}
	return inStore{s}
}

// inStore keeps the key in a store that can keep a file from other users.
type inStore struct{ store store.Store }

func (v inStore) load(ctx context.Context) (tls.Certificate, error) {
	file, err := v.store.Get(ctx, Key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("read credentials: %w", err)
	}
	cert, err := decode(file)
	if err != nil {
		err = errcode.New(errcode.Invalid, "%s in the store is damaged (%w): stop the agents, delete the file and start them again; no checkpoint depends on it", Key, err)
	}
	return cert, err
}

func (v inStore) create(ctx context.Context) error {
	file, err := generate()
	if err != nil {
		return err
	}
	return v.store.Create(ctx, Key, file)
}

func (v inStore) check(ctx context.Context, _ tls.Certificate) error { return v.checkPrivate(ctx) }

func (v inStore) checkPrivate(ctx context.Context) error {
	return v.store.Properties().Owners.CheckPrivate(ctx, Key)
}

func (inStore) stored(cert tls.Certificate) (key string, file []byte, err error) {
	file, err = encode(cert)
	return Key, file, err
}

func (inStore) putBack(context.Context, tls.Certificate) string { return "" }

// Ensure is Load for an agent. It creates the credentials if there are none, and
// refuses ones that another user may have. Racing callers all get the same ones, or are refused.
func Ensure(ctx context.Context, s store.Store) (*tls.Config, error) {
	config, err := Load(ctx, s)
	if errors.Is(err, fs.ErrNotExist) {
		config, err = awaitReturn(ctx, s)
	}
	if errors.Is(err, fs.ErrNotExist) {
		config, err = create(ctx, s)
	}
	if err != nil {
		return nil, err
	}
	return config, vaultOf(s).check(ctx, config.Certificates[0])
}

// Join is Ensure for an agent that comes after others, which have made the credentials and tried the store's writes.
func Join(ctx context.Context, s store.Store) (*tls.Config, error) {
	config, err := Load(ctx, s)
	if err != nil {
		return nil, err
	}
	return config, vaultOf(s).checkPrivate(ctx)
}

// Check fails as Ensure would for the credentials that the store has, and makes none.
func Check(ctx context.Context, s store.Store) error {
	config, err := Load(ctx, s)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vaultOf(s).check(ctx, config.Certificates[0])
}

// BarsStart returns why agents would now refuse the store's credentials, or nil if they would not, or if that is not known.
// Those that run do not look again. Only the store's owner can tell, and only where the key lies in the store.
func BarsStart(ctx context.Context, s store.Store) error {
	if s.Properties().Owners == nil || store.CheckWriter(ctx, s, Key) != nil {
		return nil //nolint:nilerr // to another user, any store is a stranger's
	}
	err := Check(ctx, s)
	if code := errcode.CodeOf(err); code == errcode.Denied || code == errcode.Invalid {
		return err
	}
	return nil
}

func create(ctx context.Context, s store.Store) (*tls.Config, error) {
	if err := vaultOf(s).create(ctx); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("create credentials: %w", err)
	}
	return Load(ctx, s)
}

// Load returns a configuration for mutual authentication, as client or server.
// A copy of the store has the same key, so its ServerName tells the two apart.
// Its error wraps fs.ErrNotExist if no agent has used the store yet.
func Load(ctx context.Context, s store.Store) (*tls.Config, error) {
	cert, err := vaultOf(s).load(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errcode.New(errcode.NoAgent, "no agent has used this store: check --store, or start `kedge agent` on it (%w)", err)
	}
	if err != nil {
		return nil, err
	}
	location, err := s.Location(ctx)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	config, sum := mtls.Config(cert), sha256.Sum256([]byte(location))
	config.ServerName = fmt.Sprintf("store-%x", sum[:16])
	return config, nil
}

func decode(file []byte) (tls.Certificate, error) {
	cert, err := tls.X509KeyPair(file, file)
	if _, ok := cert.PrivateKey.(ed25519.PrivateKey); err == nil && !ok {
		err = errors.New("not an Ed25519 key")
	}
	return cert, err
}

func newCertificate() (tls.Certificate, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	return mtls.Certificate(key)
}

// reissue returns a certificate for the credentials that have cert's key. Each is different, since one may have to stand in for its store's identity.
func reissue(cert tls.Certificate) ([]byte, error) {
	template, err := x509.ParseCertificate(cert.Certificate[0])
	if err != nil {
		return nil, err
	}
	template.SerialNumber = nil // for a random one
	template.RawSubject, template.Subject = nil, pkix.Name{CommonName: keyOnly}
	return x509.CreateCertificate(rand.Reader, template, template, template.PublicKey, cert.PrivateKey)
}

func generate() ([]byte, error) {
	cert, err := newCertificate()
	if err == nil {
		cert.Certificate[0], err = reissue(cert)
	}
	if err != nil {
		return nil, err
	}
	return encode(cert)
}

func encode(cert tls.Certificate) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return nil, err
	}
	return append(encodeCertificate(cert.Certificate[0]), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...), nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
