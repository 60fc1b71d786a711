package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/lab/history"
)

// setUp has Kedge remember a table that differs with each run that computes it, and records whose it has.
// In the directory of SetUps, the file key.RANK has the rank's key, and it waits while late.RANK exists.
func (r *recordingRank) setUp() error {
	if r.SetUps == "" {
		return nil
	}
	own := func(name string) string { return filepath.Join(r.SetUps, fmt.Sprint(name, ".", r.Rank.Rank)) }
	for _, err := os.Stat(own("late")); err == nil; _, err = os.Stat(own("late")) {
		time.Sleep(20 * time.Millisecond)
	}
	key, _ := os.ReadFile(own("key")) // there may be none
	maker, table := []byte(r.Run), []byte(nil)
	e := r.record.Begin(r.event(history.SetUp))
	err := r.kedge.SetUp(string(key), 0, func(results client.Results) error {
		if results.Recalled {
			makerBytes, makerErr := r.kedge.SavedSize("maker")
			tableBytes, tableErr := r.kedge.SavedSize("table")
			if err := errors.Join(makerErr, tableErr); err != nil {
				return err
			}
			maker, table = make([]byte, makerBytes), make([]byte, tableBytes)
		} else {
			table = r.tableOf(r.Run)
		}
		results.Field("maker", maker)
		results.Field("table", table)
		return nil
	})
	if e.Note = string(maker); !bytes.Equal(table, r.tableOf(e.Note)) {
		e.Note = "damaged"
	}
	r.record.End(r.result(e, err))
	return err
}

// tableOf spans several chunks.
func (r *recordingRank) tableOf(maker string) []byte {
	seed := xxh3.HashString(fmt.Sprint(maker, r.Rank.Rank))
	table := make([]byte, 2<<20+seed%(3<<20))
	source := rand.NewPCG(seed, 0)
	for i := 0; i < len(table); i += 61 {
		table[i] = byte(source.Uint64())
	}
	return table
}
