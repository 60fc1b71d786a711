package store

import "time"

// What the client here shares with the server in package standin.
const (
	// Scheme starts the URL of a served store.
	Scheme = "kedge://"
	// CodeHeader carries a failure's errcode.Code.
	CodeHeader = "Kedge-Fault"
	// recordsProtocol is the ALPN name for HTTP over package mtls's records. A server that lacks it speaks
	// HTTPS, which lets one benchmark drive the clusters of several releases.
	recordsProtocol = "kedge-records"
	// HandshakeTimeout is long, since all of a job's agents connect at once.
	HandshakeTimeout = time.Minute
	// SocketBuffer is small, so that bytes that a writer has sent are nearly bytes that the store has taken.
	SocketBuffer = 128 << 10
)

// Counters tell what a server has done since it started. The bytes are those
// of Put and Read on *.bundle files, without leases, log entries and manifests.
type Counters struct {
	BytesRead    int64         `json:"bytes_read"`
	BytesWritten int64         `json:"bytes_written"`
	Operations   int64         `json:"operations"`
	Busy         time.Duration `json:"busy_ns"`      // with a transfer past its first turn
	PeakClients  int           `json:"peak_clients"` // such transfers at once
}
