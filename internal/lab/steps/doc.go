// Package steps times each step of the leader's logic among 8,192 scripted nodes of 128 ranks, through all that is hard for it at that size.
// While a step lasts, no node and no command gets an answer, so its budget is 100 ms. It has only a benchmark:
//
//	go test ./internal/lab/steps -run '^$' -bench . -benchtime 1x
package steps
