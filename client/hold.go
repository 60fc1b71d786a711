package client

/*
#include "c/history.h"
*/
import "C"

// Hold is for tools that cannot show that their next checkpoint is as good as the last. Whichever of the
// following checkpoints is first to be saved also pins the one before it, with the reason as the pin's note.
func (c *Client) Hold(reason string) {
	var s cStrings
	defer s.free()
	C.kedge_hold(c.k, s.add(reason))
}
