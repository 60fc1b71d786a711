package cluster

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/format/pb"
)

func TestOnlyAKnockWithTheStoresKeyIsHeard(t *testing.T) {
	newConfig := func() *tls.Config {
		_, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		cert, err := mtls.Certificate(key)
		require.NoError(t, err)
		return mtls.Config(cert)
	}
	own, heard := newConfig(), make(chan string, 8)
	conn, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	require.NoError(t, err)
	go hearKnocks(t.Context(), own, conn, func(word *pb.Replaced) { heard <- word.Allocation })

	for _, size := range []int{0, 31, 32, 2 * longestDatagram} {
		_, err := conn.WriteTo(make([]byte, size), conn.LocalAddr())
		require.NoError(t, err)
	}
	require.NoError(t, knock(t.Context(), newConfig(), conn.LocalAddr().String(), &pb.Replaced{Allocation: "a stranger's"}))
	require.NoError(t, knock(t.Context(), own, conn.LocalAddr().String(), &pb.Replaced{Allocation: "next"}))
	require.Equal(t, "next", <-heard)
}
