package watched

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/dustin/go-humanize/english"

	"halyard.example/kedge/internal/store"
)

// inputKey is the file in the store that says what the job starts from while it has no checkpoint. Unlike the
// start notes, it outlasts a node, a directory that is cleaned, and a reset.
const inputKey = ".kedge-input"

// input describes the starting set. Its bytes are not kept, since the user may correct them between runs.
type input struct {
	Restart  []string `json:"restart"`         // the patterns of --watch, sorted
	Label    string   `json:"label,omitempty"` // that the program is given, or a fixed name that is there
	Floor    string   `json:"floor,omitempty"` // that label, or else the highest of an input that is no set
	Files    int      `json:"files,omitempty"` // with the floor's label
	Launcher string   `json:"launcher"`        // the `kedge run` that last started from it
}

func (in input) String() string {
	if in.Floor == "" {
		return "no restart files"
	}
	return fmt.Sprintf("the set %s (%s)", in.Floor, english.Plural(in.Files, "file", ""))
}

// recordedInput returns nil if the job is not known to have started with these patterns.
func recordedInput(ctx context.Context, files store.Store, p Patterns) (in *input, err error) {
	if files == nil {
		return in, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxStall)
	defer cancel()
	text, err := files.Get(ctx, inputKey)
	if errors.Is(err, fs.ErrNotExist) {
		return in, nil
	} else if err != nil {
		return nil, fmt.Errorf("read what the job first started from: %w", err)
	}
	var found input
	if json.Unmarshal(text, &found) == nil && slices.Equal(found.Restart, sorted(p.Restart)) {
		in = &found
	}
	return in, nil
}

// recordInput takes nil to leave the choice to the next start.
func recordInput(ctx context.Context, files store.Store, in *input) error {
	if files == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxStall)
	defer cancel()
	text, err := json.Marshal(in)
	if in == nil {
		err = files.Delete(ctx, inputKey)
	} else if err == nil {
		err = files.Put(ctx, inputKey, bytes.NewReader(text))
	}
	if err != nil {
		return fmt.Errorf("record what the job starts from: %w", err)
	}
	return nil
}
