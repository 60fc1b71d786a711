// Package hours runs real agents and the real supervisor through hours of a large job, on a simulated clock.
//
// Go's faketime runtime moves the clock on whenever every goroutine waits, so the agents keep their sockets, TLS, Raft,
// files and every default deadline. Times are those of nodes with 40 GB. Bytes and rates are both divided by scale.
// The ranks are goroutines, and links, disks and the store are slowed by waits. No processor time passes, and no node is full.
//
//	go test ./internal/lab/hours -v -run Hours/ColdRestore
//	go test ./internal/lab/hours -long -run 'Hours/HandOver'
//
// A campaign takes a job through allocations of 12 hours, with random failures and features, and the real launcher starts its agents.
// The history checker judges its promises, and judge_test.go its progress. A seed fixes the faults, but not the agents' own races.
// A simulated day takes three to five minutes of one core.
//
//	go test ./internal/lab/hours -timeout 0 -v -long -run Hours/CampaignLong -args -- -seed 7 -days 7
package hours
