// Package rpc holds the gRPC settings that both ends of a control connection share.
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
	// A fixed window spares each heartbeat the ping that sizes a dynamic one.
	window = 4 << 20
	// Small buffers keep a leader's 10,000 connections cheap.
	buffer = 4 << 10
)

// Dial returns a connection that is made at its first call.
func Dial(address string, config *tls.Config) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithContextDialer(dial),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithReadBufferSize(buffer), grpc.WithWriteBufferSize(buffer),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessage)))
}

// NewServer returns a server for holders of the same credentials.
func NewServer(config *tls.Config) *grpc.Server {
	return grpc.NewServer(grpc.Creds(credentials.NewTLS(config)), grpc.ConnectionTimeout(30*time.Second),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.ReadBufferSize(buffer), grpc.WriteBufferSize(buffer), grpc.MaxRecvMsgSize(maxMessage))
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
