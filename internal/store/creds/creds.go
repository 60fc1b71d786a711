// Package creds keeps a cluster's TLS credentials in its store, so that whoever
// can read the job's checkpoints, and nobody else, can join or control the job.
package creds

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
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

// Ensure is Load for an agent. It creates the credentials if there are none, and
// refuses ones that another user may have. Racing callers all get the same ones.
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
	return config, store.CheckPrivate(ctx, s, Key)
}

func create(ctx context.Context, s store.Store) (*tls.Config, error) {
	file, err := generate()
	if err == nil {
		err = s.Create(ctx, Key, file)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("create credentials: %w", err)
	}
	return Load(ctx, s)
}

// Load returns a configuration for mutual authentication, as client or server.
// A copy of the store has the same key, so its ServerName tells the two apart.
// Its error wraps fs.ErrNotExist if no agent has used the store yet.
func Load(ctx context.Context, s store.Store) (*tls.Config, error) {
	file, err := s.Get(ctx, Key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errcode.New(errcode.NoAgent, "no agent has used this store: check --store, or start `kedge agent` on it (%w)", err)
	}
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	cert, err := tls.X509KeyPair(file, file)
	if _, ok := cert.PrivateKey.(ed25519.PrivateKey); err == nil && !ok {
		err = errors.New("not an Ed25519 key")
	}
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "%s in the store is damaged (%w): stop the agents, delete the file and start them again; no checkpoint depends on it", Key, err)
	}
	location, err := s.Location(ctx)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	config, sum := mtls.Config(cert), sha256.Sum256([]byte(location))
	config.ServerName = fmt.Sprintf("store-%x", sum[:16])
	return config, nil
}

func generate() ([]byte, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	cert, err := mtls.Certificate(key)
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
