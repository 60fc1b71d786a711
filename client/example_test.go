package client_test

import (
	"errors"
	"log"

	"halyard.example/kedge/client"
)

func Example() {
	c, err := client.Open(client.Options{Job: "heat"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	field := make([]float64, 1<<20)
	if err := c.Protect("field", field); err != nil {
		log.Fatal(err)
	}
	restored, err := c.Restore()
	if err != nil && !errors.Is(err, client.ErrNone) {
		log.Fatal(err)
	}
	for step := restored.Step + 1; step <= 1000; step++ {
		for i := range field {
			field[i]++
		}
		if step%100 != 0 {
			continue
		}
		if err := c.Checkpoint(step, 0); err != nil && !errors.Is(err, client.ErrSkipped) {
			log.Fatal(err)
		}
	}
}
