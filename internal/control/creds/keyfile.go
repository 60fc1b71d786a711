package creds

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
)

// certificateKey is what a store that keeps no secret has of the credentials. It says which key is the cluster's.
const certificateKey = "certificate.pem"

// ErrOtherKey is in the error for a machine that does not have the cluster's key.
var ErrOtherKey = errors.New("this machine lacks the cluster's key")

const getTheKey = "Every node needs the same file: copy it from a machine that has it, or set " + store.KeyFileEnv + " to a shared path. " +
	"If it is lost, stop the agents and run `kedge rekey`; no checkpoint depends on it"

// keyFile keeps the key in a private file, which several stores may share, and only a certificate in the store.
type keyFile struct {
	store store.Store
	path  string
}

// open reaches the file through a store, whose calls bear a hung file system, and whose files appear whole.
func (k keyFile) open() (dir store.Store, name string, err error) {
	if !store.IsPath(k.path) {
		return nil, "", errcode.New(errcode.Invalid, "the cluster's key needs a private file outside the bucket: set %s, or HOME", store.KeyFileEnv)
	}
	path, err := vfs.Abs(k.path)
	if err == nil {
		dir, err = store.Open(filepath.Dir(path))
	}
	return dir, filepath.Base(path), err
}

func (k keyFile) read(ctx context.Context) (cert tls.Certificate, err error) {
	dir, name, err := k.open()
	if err != nil {
		return cert, err
	}
	file, err := dir.Get(ctx, name)
	if err != nil {
		return cert, fmt.Errorf("read the cluster's key: %w", err)
	}
	if cert, err = decode(file); err != nil {
		return cert, errcode.New(errcode.Denied, "%w: %s is damaged (%w). %s", ErrOtherKey, k.path, err, getTheKey)
	}
	return cert, nil
}

// write never replaces a file, whose key other jobs may use.
func (k keyFile) write(ctx context.Context, file []byte) error {
	dir, name, err := k.open()
	if err != nil {
		return err
	}
	if err := dir.Create(ctx, name, file); err != nil {
		return fmt.Errorf("write the cluster's key to %s, which %s can change: %w", k.path, store.KeyFileEnv, err)
	}
	return nil
}

// ensure is read, and makes a file that is missing.
func (k keyFile) ensure(ctx context.Context) (tls.Certificate, error) {
	cert, err := k.read(ctx)
	if !errors.Is(err, fs.ErrNotExist) {
		return cert, err
	}
	file, err := generate()
	if err == nil {
		err = k.write(ctx, file)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return cert, err
	}
	return k.read(ctx)
}

// certify returns a certificate for the file's key.
func (k keyFile) certify(ctx context.Context) ([]byte, error) {
	cert, err := k.ensure(ctx)
	if err == nil {
		err = k.checkPrivate(ctx)
	}
	if err != nil {
		return nil, err
	}
	der, err := reissue(cert)
	return encodeCertificate(der), err
}

func (k keyFile) create(ctx context.Context) error {
	certificate, err := k.certify(ctx)
	if err != nil {
		return err
	}
	return k.store.Create(ctx, certificateKey, certificate)
}

func (k keyFile) published(ctx context.Context) (*x509.Certificate, error) {
	file, err := k.store.Get(ctx, certificateKey)
	if errcode.CodeOf(err) == errcode.Unreachable { // as a server also says of an object that has rotted
		return nil, fmt.Errorf("read credentials: %w; if only %s fails, stop the agents and run `kedge rekey`", err, certificateKey)
	} else if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	if block, _ := pem.Decode(file); block != nil && signsItself(block.Bytes) {
		return x509.ParseCertificate(block.Bytes)
	}
	return nil, errcode.New(errcode.Invalid, "%s in the store is damaged: stop the agents and run `kedge rekey`; no checkpoint depends on it", certificateKey)
}

func certifies(public *x509.Certificate, cert tls.Certificate) bool {
	return cert.PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey).Equal(public.PublicKey)
}

func (k keyFile) load(ctx context.Context) (tls.Certificate, error) {
	public, err := k.published(ctx)
	if err != nil {
		return tls.Certificate{}, err
	}
	cert, err := k.read(ctx)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = errcode.New(errcode.Denied, "%w: there is no %s. %s", ErrOtherKey, k.path, getTheKey)
	case err == nil && !certifies(public, cert):
		err = errcode.New(errcode.Denied, "%w: %s has another. %s", ErrOtherKey, k.path, getTheKey)
	}
	return tls.Certificate{Certificate: [][]byte{public.Raw}, PrivateKey: cert.PrivateKey}, err
}

func (k keyFile) checkPrivate(ctx context.Context) error {
	dir, name, err := k.open()
	if err != nil {
		return err
	}
	return dir.Properties().Owners.CheckClosed(ctx, name)
}

// check also tries this agent's own way to the server, since only an exclusive Create keeps a second key out.
// A full store must still be restored from, and is tried before its first Create that has room.
func (k keyFile) check(ctx context.Context, cert tls.Certificate) error {
	if err := store.CheckExclusive(ctx, k.store, certificateKey, encodeCertificate(cert.Certificate[0])); err != nil && errcode.CodeOf(err) != errcode.NoRoom {
		return err
	}
	return k.checkPrivate(ctx)
}

func (k keyFile) stored(cert tls.Certificate) (key string, file []byte, err error) {
	return certificateKey, encodeCertificate(cert.Certificate[0]), nil
}

func (k keyFile) putBack(ctx context.Context, cert tls.Certificate) (path string) {
	if _, err := k.read(ctx); errors.Is(err, fs.ErrNotExist) {
		if file, err := encode(cert); err == nil && k.write(ctx, file) == nil {
			return k.path
		}
	}
	return ""
}

// Prepare makes the key's file, if s needs one and there is none. It returns the file's path, or "".
func Prepare(ctx context.Context, s store.Store) (string, error) {
	k, outside := vaultOf(s).(keyFile)
	if !outside {
		return "", nil
	}
	_, err := k.certify(ctx)
	return k.path, err
}

// Rekey returns the write that makes this machine's key the cluster's. A new epoch must follow it, to stop any agents with the old key.
func Rekey(s store.Store) (write func(context.Context) error, err error) {
	k, outside := vaultOf(s).(keyFile)
	if !outside {
		return nil, errcode.New(errcode.Invalid, "this store holds its own key: to replace that, stop the agents, delete %s from the store, and start them again", Key)
	}
	return func(ctx context.Context) error {
		certificate, err := k.certify(ctx)
		if errors.Is(err, ErrOtherKey) {
			return errcode.New(errcode.Invalid, "%s is not a key: move it away, and run this again", k.path)
		} else if err != nil {
			return err
		}
		return s.Put(ctx, certificateKey, bytes.NewReader(certificate))
	}, nil
}

// CheckCurrent fails with ErrOtherKey if Rekey has replaced the key of config.
func CheckCurrent(ctx context.Context, s store.Store, config *tls.Config) error {
	k, outside := vaultOf(s).(keyFile)
	if !outside {
		return nil
	}
	switch public, err := k.published(ctx); {
	case errors.Is(err, fs.ErrNotExist), errcode.CodeOf(err) == errcode.Invalid:
		return nil // no other key has taken its place
	case err == nil && !certifies(public, config.Certificates[0]):
		return errcode.New(errcode.Denied, "%w: it was replaced after this agent had started. Start the agent again, with the new %s", ErrOtherKey, k.path)
	default:
		return err
	}
}

// Shows reports whether the server on conn has the certificate of a store in a bucket. That takes no key, and proves nothing of a
// stranger. If the store has lost its certificate, any will do.
func Shows(ctx context.Context, s store.Store, conn net.Conn) (shows bool) {
	public, _ := keyFile{store: s}.published(ctx)
	_ = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		shows = public == nil || public.Equal(state.PeerCertificates[0])
		return ErrOtherKey // nothing more is wanted of it
	}}).HandshakeContext(ctx)
	return shows
}
