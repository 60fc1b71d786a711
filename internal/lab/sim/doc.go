// Package sim runs the real catalog, coordinator, store log and epoch logic in
// one goroutine, against model nodes, a model Raft group and a store that can
// fail or be left between any two operations. A seed decides everything:
//
//	go test ./internal/lab/sim -seeds 10000
//	go test ./internal/lab/sim -seed 4711 -v
package sim
