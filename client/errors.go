package client

// #include "c/kedge.h"
import "C"

import "strconv"

// Code is a result of kedge.h. Test for one with errors.Is.
type Code int

const (
	ErrNone        Code = C.KEDGE_NONE       // no checkpoint yet
	ErrSkipped     Code = C.KEDGE_SKIPPED    // this checkpoint will not be saved; the job can go on
	ErrUnrecorded  Code = C.KEDGE_UNRECORDED // a pin was taken, but the store has no word of it yet; go on as after success
	ErrInvalid     Code = C.KEDGE_EINVAL
	ErrNoAgent     Code = C.KEDGE_ENOAGENT
	ErrMismatch    Code = C.KEDGE_EMISMATCH // store, job, rank count or regions differ from the saved ones
	ErrReplaced    Code = C.KEDGE_EREPLACED // a newer run has taken over the job
	ErrTimeout     Code = C.KEDGE_ETIMEOUT
	ErrLost        Code = C.KEDGE_ELOST        // no copy verifies; probe again
	ErrUnreachable Code = C.KEDGE_EUNREACHABLE // no allowed checkpoint can be read now
	ErrNoRoom      Code = C.KEDGE_ENOROOM      // a cap can never hold the checkpoint
	ErrDenied      Code = C.KEDGE_EDENIED
	ErrUnsafe      Code = C.KEDGE_EUNSAFE // the request would break a promise
	ErrSystem      Code = C.KEDGE_ESYSTEM
)

func (c Code) Error() string { return "kedge result " + strconv.Itoa(int(c)) }

// Error is a Code with its cause and the next step.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }
func (e *Error) Unwrap() error { return e.Code }
