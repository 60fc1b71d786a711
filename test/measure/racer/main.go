// Racer, given a store, a name and a number of rounds, races with its like on other machines, whose clocks must agree. In each round
// it looks for a key, tries to create it, and prints whether it won and what it then read and listed. It also replaces and reads one file.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/store"
)

func main() {
	ctx, name := context.Background(), os.Args[2]
	st, err := store.Open(os.Args[1])
	rounds, notNumber := strconv.Atoi(os.Args[3])
	if err := errors.Join(err, notNumber); err != nil {
		log.Fatal(err)
	}
	for round := range rounds {
		meet(ctx, st, round, name)
		fmt.Println(round, name, "create", create(ctx, st, fmt.Sprintf("%04d", round), name))
		fmt.Println(round, name, "replace", replace(ctx, st, name))
	}
}

// meet waits for the other racer.
func meet(ctx context.Context, st store.Store, round int, name string) {
	dir := fmt.Sprintf("meetings/%d", round)
	if err := st.Create(ctx, dir+"/"+name, nil); err != nil {
		log.Fatal(err)
	}
	for names := []string{}; len(names) < 2; {
		names, _ = st.List(ctx, dir)
	}
}

func create(ctx context.Context, st store.Store, key, name string) string {
	_, _ = st.Get(ctx, "race/"+key) // the client may remember that it was missing
	_, _ = st.List(ctx, "race")
	outcome := "won"
	if err := st.Create(ctx, "race/"+key, []byte(name)); errors.Is(err, fs.ErrExist) {
		outcome = "lost"
	} else if err != nil {
		return "FAILED " + err.Error()
	}
	winner, unread := st.Get(ctx, "race/"+key)
	names, unlisted := st.List(ctx, "race")
	switch err := errors.Join(unread, unlisted); {
	case err != nil:
		return "FAILED " + err.Error()
	case !slices.Contains(names, key):
		return "FAILED to list it"
	case (string(winner) == name) != (outcome == "won"):
		return fmt.Sprintf("FAILED: %s, and read %q", outcome, winner)
	}
	return outcome
}

func replace(ctx context.Context, st store.Store, name string) string {
	const copies = 1000
	if err := st.Put(ctx, "lease/1", strings.NewReader(strings.Repeat(name, copies))); err != nil {
		return "unwritten " + err.Error()
	}
	data, err := st.Get(ctx, "lease/1")
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "FAILED " + err.Error()
	case err != nil:
		return "unread " + err.Error()
	case len(data) == 0 || !bytes.Equal(data, bytes.Repeat(data[:len(data)/copies], copies)):
		return "FAILED: the file is torn"
	}
	return "whole"
}
