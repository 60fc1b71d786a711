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

// GoOnFrom is for a command that goes on from a checkpoint which an earlier command has restored or saved.
// Its checkpoints are refused unless the job still does.
func (c *Client) GoOnFrom(id uint64) { C.kedge_go_on_from(c.k, C.int64_t(id)) }

// SkipCall is Skip in place of a Checkpoint with this step and these flags, so that a missed pin is remembered.
func (c *Client) SkipCall(step int64, flags Flags, why string) error {
	var s cStrings
	defer s.free()
	return c.result(C.kedge_skip_call(c.k, C.int64_t(step), C.uint(flags), s.add(why)))
}
