package ensemble

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"

	"halyard.example/kedge/internal/store"
)

const (
	cardDir    = "members/"
	cardEnding = ".member.json"
	ownerKey   = "owner" // an empty file, the way to which is checked as that to a store's secret is
	latestKey  = "latest-allocation"
)

// card is what outlasts an allocation of one member. Only that member writes it.
type card struct {
	Store    string   `json:"store"`
	Nodes    []string `json:"nodes,omitzero"`    // that it last worked on, unless it has finished
	Finished string   `json:"finished,omitzero"` // the mark with which it did
	Halted   string   `json:"halted,omitzero"`   // the allocation in which the user has halted it
}

// Digest returns a short name for some values.
func Digest(values ...any) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%#v", values)))
}

func cardKey(member string) string { return cardDir + Digest(member) + cardEnding }

func write(ctx context.Context, place store.Store, key string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return place.Put(ctx, key, bytes.NewReader(data))
}

func readCards(ctx context.Context, place store.Store) (cards []card, err error) {
	names, err := place.List(ctx, cardDir)
	for _, name := range names {
		if !strings.HasSuffix(name, cardEnding) {
			continue
		}
		var c card
		if found, err := read(ctx, place, cardDir+name, &c); err != nil {
			return nil, err
		} else if found {
			cards = append(cards, c)
		}
	}
	return cards, err
}
