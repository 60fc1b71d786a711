package client

// #include "typed.h"
import "C"

// AnyStep is the flag of SetUp: its key names all that the set-up takes from the job's state, such as the month.
const AnyStep Flags = C.KEDGE_ANY_STEP

// Results are those of a set-up that is under way.
type Results struct {
	// Recalled is the same on all ranks. If it is true, Field fills the results, which need not be computed.
	Recalled bool

	client *Client
}

// SetUp calls body once, which computes the results of a costly set-up unless they are recalled, and then names each.
// Every rank makes the same calls. Only a relaunch after a fault recalls them, for the same program, arguments and key.
// A set-up that follows Probe or Restore is recalled only with the same checkpoint, unless it has AnyStep.
func (c *Client) SetUp(key string, flags Flags, body func(Results) error) (err error) {
	if c.settingUp {
		return &Error{ErrInvalid, "a set-up is under way; begin the next one after it has returned"}
	}
	var s cStrings
	defer s.free()
	var code C.int
	text := s.add(key)
	if C.kedge_setting_up(c.k, text, C.uint(flags), &code) == 0 {
		return c.result(code)
	}
	c.settingUp = true
	returned := false
	defer func() { // body may panic
		if !returned || err != nil {
			C.kedge_cancel(c.k, nil)
		}
		c.settingUp = false
		if C.kedge_setting_up(c.k, text, C.uint(flags), &code); err == nil {
			err = c.result(code)
		}
	}()
	err = body(Results{C.kedge_is_loading(c.k) != 0, c})
	returned = true
	return err
}

// Field has one result remembered, or fills it. Data is as for Protect, and Client.SavedSize knows the size of one
// that is recalled. A failure is the result of SetUp.
func (r Results) Field(name string, data any) { r.client.pass(Field{Name: name, Data: data}) }
