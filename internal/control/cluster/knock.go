package cluster

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"net"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// A refused connection may be a firewall's answer for a living agent. But it nearly always means that the agent has ended, and its port
// may go to a program that a TLS greeting would upset. So the word is repeated as a datagram, to the UDP port of the same number.

const longestDatagram = 4096

// seal returns the code that shows a datagram to be from a holder of the store's key, and about this store and no copy of it.
func seal(config *tls.Config, body []byte) []byte {
	mac := hmac.New(sha256.New, config.Certificates[0].PrivateKey.(ed25519.PrivateKey).Seed())
	mac.Write([]byte("kedge replaced\x00" + config.ServerName + "\x00"))
	mac.Write(body)
	return mac.Sum(nil)
}

// knock sends word to address once. Nothing answers it.
func knock(ctx context.Context, config *tls.Config, address string, word *pb.Replaced) error {
	body, err := proto.Marshal(word)
	if err != nil {
		return err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return err
	}
	_, err = conn.Write(append(seal(config, body), body...))
	return errors.Join(err, conn.Close())
}

// hearKnocks passes on each true word that comes to conn, until ctx ends.
func hearKnocks(ctx context.Context, config *tls.Config, conn net.PacketConn, hear func(*pb.Replaced)) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	datagram := make([]byte, longestDatagram)
	for {
		n, _, err := conn.ReadFrom(datagram)
		if err != nil {
			return
		} else if n < sha256.Size {
			continue
		}
		code, body, word := datagram[:sha256.Size], datagram[sha256.Size:n], &pb.Replaced{}
		if hmac.Equal(code, seal(config, body)) && proto.Unmarshal(body, word) == nil {
			hear(word)
		}
	}
}
