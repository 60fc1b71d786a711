// Each rank follows an ensemble of chaotic orbits. Usage: orbits STEPS
//
// The program does not use MPI, but any launcher that numbers its ranks can start it.
package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"

	"halyard.example/kedge/client"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: orbits STEPS")
	}
	steps, err := strconv.ParseInt(os.Args[1], 10, 64)
	if err == nil {
		err = run(steps)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(steps int64) error {
	orbits := make([]float64, 100_000)
	for i := range orbits {
		orbits[i] = (float64(i) + 0.5) / float64(len(orbits))
	}

	k, err := client.Open(client.Options{Job: "orbits"})
	if err != nil {
		return err
	}
	defer k.Close()
	if err := k.Protect("orbits", orbits); err != nil {
		return err
	}
	from, err := k.Restore()
	if err != nil && !errors.Is(err, client.ErrNone) {
		return err
	}

	step := from.Step
	fmt.Println("starting at step", step)
	for step < steps {
		for i, x := range orbits {
			orbits[i] = 3.99 * x * (1 - x)
		}
		if step++; step%100 != 0 && step < steps {
			continue
		}
		// Nothing else keeps these ranks in step, so each waits for room instead of running ahead and skipping.
		if err := k.Checkpoint(step, client.Required); err != nil {
			return err
		}
	}
	if step > from.Step {
		if _, err := k.Wait(client.Durable, client.Forever); err != nil {
			return err
		}
	}
	fmt.Printf("step %d digest %.8x\n", step, sha256.Sum256(client.Bytes(orbits)))
	return nil
}
