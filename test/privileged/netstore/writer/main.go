// Writer replaces a small file and a bundle in the store that it is given, until each has succeeded a hundred times.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/setup"
)

func main() {
	ctx := context.Background()
	st, err := store.Open(os.Args[1])
	if err == nil {
		err = setup.Check(ctx, st)
	}
	if err != nil {
		log.Fatal(err)
	}
	repeat(func() error { return st.Put(ctx, "lease/1", strings.NewReader("beat")) })
	repeat(func() error { return st.Pour(ctx, "drain/one.bundle", 0, func(store.Sink) error { return nil }) })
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
