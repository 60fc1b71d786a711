// Writer, given a store and a name, writes a bundle of that name in many new directories. Then it replaces a small file and a bundle many times.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/store"
)

// beat keeps the writers nearly in step.
const beat = 200 * time.Millisecond

func main() {
	ctx := context.Background()
	st, err := store.Open(os.Args[1])
	if err == nil {
		err = setup.Check(ctx, st)
	}
	if err != nil {
		log.Fatal(err)
	}
	empty := func(store.Sink) error { return nil }
	for drain := range 30 {
		time.Sleep(time.Until(time.Now().Truncate(beat).Add(beat + rand.N(beat/10))))
		if err := st.Pour(ctx, fmt.Sprintf("checkpoints/%d/%s/own.bundle", drain, os.Args[2]), 0, empty); err != nil {
			log.Fatal(err)
		}
	}
	repeat(func() error { return st.Put(ctx, "lease/1", strings.NewReader("beat")) })
	repeat(func() error { return st.Pour(ctx, "checkpoints/0/0/own.bundle", 0, empty) })
}

func repeat(write func() error) {
	for done := 0; done < 100; {
		switch err := write(); {
		case err == nil:
			done++
		case !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.ENOENT): // another's file took the name before this one was synced
			log.Fatal(err)
		}
	}
}
