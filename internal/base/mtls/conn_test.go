package mtls

import (
	"bytes"
	"crypto/ed25519"
	"crypto/fips140"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newConfig(t *testing.T) *tls.Config {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	cert, err := Certificate(key)
	require.NoError(t, err)
	return Config(cert)
}

func pair(t *testing.T) (client, server *Conn) {
	config := newConfig(t)
	near, far := net.Pipe()
	client, server = Client(near, config), Server(far, config)
	t.Cleanup(func() { client.Close() })
	done := make(chan error)
	go func() { done <- server.Handshake(t.Context()) }()
	require.NoError(t, client.Handshake(t.Context()))
	require.NoError(t, <-done)
	return client, server
}

// withEachCipher runs test with this machine's best cipher, and with the one that every machine has.
func withEachCipher(t *testing.T, test func(*testing.T)) {
	t.Run("best", test)
	defer func(real func() bool) { haveOCB = real }(haveOCB)
	haveOCB = func() bool { return false }
	t.Run("GCM", test)
}

// capture returns the record that carries text from c to peer, and keeps it from arriving.
func capture(t *testing.T, c, peer *Conn, text string) []byte {
	go func() { _, _ = io.WriteString(c, text) }()
	encrypted := make([]byte, headerBytes+len(text)+c.out.aead.Overhead())
	_, err := io.ReadFull(peer.Conn, encrypted)
	require.NoError(t, err)
	return encrypted
}

func TestBytesArriveInReadsOfAnySize(t *testing.T) {
	withEachCipher(t, func(t *testing.T) {
		client, server := pair(t)
		sent := make([]byte, 2*RecordBytes+77)
		_, _ = rand.Read(sent)
		for _, size := range []int{1000, RecordBytes - 1, RecordBytes, len(sent)} {
			go func() { _, _ = client.Write(sent) }()
			got := make([]byte, len(sent))
			for piece := range slices.Chunk(got, size) {
				_, err := io.ReadFull(server, piece)
				require.NoError(t, err)
			}
			require.True(t, bytes.Equal(sent, got))
			client, server = server, client
		}
	})
}

func TestOnlyTheNextRecordOpens(t *testing.T) {
	withEachCipher(t, func(t *testing.T) {
		for _, fault := range []string{"damaged", "repeated", "dropped", "reflected", "foreign", "too long", "cut short"} {
			client, server := pair(t)
			first, second := capture(t, client, server, "one"), capture(t, client, server, "two")
			want, wantErr, arriving := "one", errForged, slices.Concat(first, second)
			switch fault {
			case "damaged":
				arriving[len(first)+headerBytes] ^= 1
			case "repeated":
				arriving = slices.Concat(first, first)
			case "dropped":
				want, arriving = "", second
			case "reflected":
				want, arriving = "", capture(t, server, client, "one")
			case "foreign":
				other, peer := pair(t)
				want, arriving = "", capture(t, other, peer, "one")
			case "too long":
				arriving[len(first)+headerBytes-1] = 1
			case "cut short":
				wantErr, arriving = io.ErrUnexpectedEOF, arriving[:len(first)+headerBytes]
			}
			go func() {
				_, _ = client.Conn.Write(arriving)
				client.Close()
			}()
			got, err := io.ReadAll(server)
			assert.Equal(t, want, string(got), fault)
			assert.ErrorIs(t, err, wantErr, fault)
			server.Close()
		}
	})
}

func TestNoChangedBitAndNoCutGivesOtherBytes(t *testing.T) {
	withEachCipher(t, func(t *testing.T) {
		for bit, end := 0, 1; bit < end; bit++ {
			client, server := pair(t)
			arriving, next := capture(t, client, server, "one"), capture(t, client, server, "two")
			if end = 9 * len(arriving); bit < 8*len(arriving) {
				arriving[bit/8] ^= 1 << (bit % 8)
			} else {
				arriving = arriving[:bit-8*len(arriving)]
			}
			go func() {
				_, _ = client.Conn.Write(slices.Concat(arriving, next))
				client.Close()
			}()
			for _, size := range []int{1 + bit%2*9, 10, 1} { // a short read decrypts in place
				got := make([]byte, size)
				n, err := server.Read(got)
				require.Error(t, err, bit)
				require.Zero(t, n, bit)
				require.Equal(t, make([]byte, size), got, bit)
			}
			server.Close()
		}
	})
}

func TestAStrangerGetsNoRecords(t *testing.T) {
	own := newConfig(t)
	trusting := newConfig(t)
	trusting.VerifyConnection = nil
	for _, configs := range [][2]*tls.Config{{own, trusting}, {trusting, own}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		near, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		far, err := listener.Accept()
		require.NoError(t, errors.Join(err, listener.Close()))
		done := make(chan error)
		go func() { done <- Server(far, configs[1]).Handshake(t.Context()) }()
		dialled, accepted := Client(near, configs[0]).Handshake(t.Context()), <-done
		require.Error(t, dialled)
		require.Error(t, accepted)
		require.ErrorIs(t, errors.Join(dialled, accepted), ErrStranger)
	}
}

// Package transfer reads again after a timeout, for as long as its own bytes move.
func TestAReadGoesOnAfterItsDeadline(t *testing.T) {
	client, server := pair(t)
	encrypted, got := capture(t, client, server, "whole"), make([]byte, 5)
	for _, piece := range [][]byte{encrypted[:2], encrypted[2:9]} {
		go func() {
			_, _ = client.Conn.Write(piece)
			_ = server.SetReadDeadline(time.Unix(1, 0))
		}()
		_, err := server.Read(got)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, server.SetReadDeadline(time.Time{}))
	}
	go func() { _, _ = client.Conn.Write(encrypted[9:]) }()
	_, err := server.Read(got)
	require.NoError(t, err)
	assert.Equal(t, "whole", string(got))
}

func TestOneEndWithoutOCBIsEnough(t *testing.T) {
	defer func(real func() bool) { haveOCB = real }(haveOCB)
	answers := make(chan bool, 2)
	answers <- true
	answers <- false
	haveOCB = func() bool { return <-answers }
	client, server := pair(t)
	go func() { _, _ = client.Write([]byte{7}) }()
	got := []byte{0}
	_, err := server.Read(got)
	require.NoError(t, err)
	assert.Equal(t, []byte{7}, got)
}

// FIPS 140 mode is chosen as a process starts. With "only", whatever is not approved fails.
func TestOnlyApprovedCiphersInFIPSMode(t *testing.T) {
	if fips140.Enabled() {
		client, _ := pair(t)
		require.IsType(t, gcm{}, client.out.aead)
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run=InFIPSMode|BytesArrive")
	cmd.Env = append(os.Environ(), "GODEBUG=fips140=only")
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, string(out))
}

// The values are from appendix A of RFC 7253.
func TestOCBMatchesTheStandard(t *testing.T) {
	decode := func(text string) []byte {
		b, _ := hex.DecodeString(text)
		return b
	}
	key := decode("000102030405060708090A0B0C0D0E0F")
	aead, err := newOCB(key)
	if err != nil {
		t.Skip("no libgcrypt: ", err)
	}
	nonce, text := decode("BBAA99887766554433221101"), key[:8]
	encrypted := aead.Seal(nil, nonce, text, text)
	assert.Equal(t, decode("6820B3657B6F615A5725BDA0D3B4EB3A257C9AF1F8F03009"), encrypted)
	opened, err := aead.Open(nil, nonce, encrypted, text)
	require.NoError(t, err)
	assert.Equal(t, text, opened)
}
