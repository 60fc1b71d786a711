// cost.c, in Go.
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"halyard.example/kedge/client"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	state := make([]float64, must(strconv.Atoi(os.Args[1]))/8)
	k := must(client.Open(client.Options{}))
	check(k.Protect("state", client.Bytes(state)))
	for round := range must(strconv.Atoi(os.Args[2])) {
		for i := range state {
			state[i] = float64(i + round)
		}
		start := time.Now()
		check(k.Checkpoint(int64(round+1), client.Required))
		called := time.Since(start)
		must(k.Wait(client.Saved, client.Forever))
		saved := time.Since(start)
		pause := k.Status().Pause
		must(k.Wait(client.Durable, client.Forever))

		clear(state)
		start = time.Now()
		must(k.Probe())
		must(k.Restore())
		fmt.Println(called.Seconds(), saved.Seconds(), time.Since(start).Seconds(), (called - pause).Seconds())
		for i, value := range state {
			if value != float64(i+round) {
				log.Fatal("a restored value is wrong")
			}
		}
	}
	check(k.Close())
}
