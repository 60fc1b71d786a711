package creds

import (
	"crypto/tls"

	"halyard.example/kedge/internal/base/mtls"
)

// Portable is what Load has returned, for a process that cannot reach the store. It has the private key.
type Portable struct {
	PEM        []byte
	ServerName string
}

// Pack is the reverse of Unpack.
func Pack(config *tls.Config) (Portable, error) {
	file, err := encode(config.Certificates[0])
	return Portable{file, config.ServerName}, err
}

// Unpack returns what Load did.
func (p Portable) Unpack() (*tls.Config, error) {
	cert, err := decode(p.PEM)
	if err != nil {
		return nil, err
	}
	config := mtls.Config(cert)
	config.ServerName = p.ServerName
	return config, nil
}
