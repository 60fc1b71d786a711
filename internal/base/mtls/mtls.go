// Package mtls sets up TLS 1.3 between holders of one private key.
//
// A peer is trusted if it proves that it holds the key. Names and dates in the
// certificate are ignored, so renamed hosts and wrong clocks cannot lock a job
// out of its checkpoints, and a handshake checks no chain of signatures.
package mtls

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"
	"time"
)

// ErrStranger is the handshake's error when the peer holds another key.
var ErrStranger = errors.New("the peer holds other credentials: it belongs to another store")

// Certificate returns a self-signed certificate for key.
func Certificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "kedge"},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// Config serves as both client and server. The key in cert must be an ed25519.PrivateKey.
func Config(cert tls.Certificate) *tls.Config {
	public := cert.PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{cert},
		ClientAuth:   tls.RequireAnyClientCert,
		// The default hybrid exchange costs the leader more for each of thousands of agents. FIPS 140 mode drops X25519.
		CurvePreferences:       []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection replaces the check of chain and name.
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !public.Equal(state.PeerCertificates[0].PublicKey) {
				return ErrStranger
			}
			return nil
		},
	}
}
