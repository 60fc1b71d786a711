package watched

import (
	"fmt"
	"os"
)

// A node that thaws carries on with the order that it had, however old. Only the first watcher changes shared
// directories, and every launch deletes the signs of its job's earlier ones there before it changes anything else.
// So the first watcher looks for its own signs before each change.

// checkCurrent fails if a later launch has taken the directories over. It holds until the program may start.
func (w *watcher) checkCurrent() error {
	if w.Rank != 0 || w.observing {
		return nil
	}
	for _, dir := range w.matcher.dirs() {
		sign, _, err := open(w.sign(dir))
		if err != nil {
			return fmt.Errorf("a later launch may have taken %s over, so this one leaves it alone: %w", dir, err)
		}
		sign.Close()
	}
	return nil
}

func (w *watcher) removeSigns() {
	for _, dir := range w.matcher.dirs() {
		if w.Rank == 0 {
			os.Remove(w.sign(dir)) // the next launch clears what is left
		}
	}
}
