package client

/*
#include "c/history.h"
*/
import "C"

// Label gives this rank's next checkpoint the name that SCR or VeloC knows it by. It is for tools that copy checkpoints.
func (c *Client) Label(label string) error {
	var s cStrings
	defer s.free()
	if label == "" {
		return nil
	}
	return c.result(C.kedge_label(c.k, s.add(label)))
}

// Store returns the name of the job's store: the environment's, or else the agent's.
func (c *Client) Store() string { return C.GoString(C.kedge_store_name(c.k)) }
