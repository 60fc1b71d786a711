// Package rpc connects to agents' control ports: by gRPC for commands, and by links for all else.
package rpc

//go:generate protoc -I. -I../../format/pb --go-grpc_out=. --go-grpc_opt=paths=source_relative services.proto

import (
	"context"
	"crypto/tls"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

const (
	// maxMessage fits a Raft snapshot with dozens of 10,000-bundle records.
	maxMessage = 512 << 20
	// A fixed window saves each call the ping that sizes a dynamic one.
	window = 4 << 20
	// Scheme precedes the address in a gRPC connection's target.
	Scheme = "passthrough:///"
)

// Dial returns a connection that is made at its first call.
func Dial(address string, config *tls.Config) (*grpc.ClientConn, error) {
	return grpc.NewClient(Scheme+address,
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithContextDialer(dial),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessage)))
}

// NewServer returns a server for holders of the same credentials. It starts serve for each link, which must close it.
func NewServer(config *tls.Config, serve func(Kind, *Link)) *grpc.Server {
	return grpc.NewServer(grpc.Creds(newSwitchboard(config, serve)), grpc.ConnectionTimeout(30*time.Second),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.MaxRecvMsgSize(maxMessage))
}

// Sleep waits between tries, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
