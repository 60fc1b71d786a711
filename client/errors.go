package client

import "strconv"

// Code is a result of kedge.h. Test for one with errors.Is.
type Code int

const (
	ErrNone        Code = 1 // no checkpoint yet
	ErrSkipped     Code = 2 // this checkpoint will not be saved; the job can go on
	ErrInvalid     Code = -1
	ErrNoAgent     Code = -2
	ErrMismatch    Code = -3 // store, job, rank count or regions differ from the saved ones
	ErrReplaced    Code = -4 // a newer run has taken over the job
	ErrTimeout     Code = -5
	ErrLost        Code = -6 // no copy verifies; probe again
	ErrUnreachable Code = -7 // no allowed checkpoint can be read now
	ErrNoRoom      Code = -8 // a cap can never hold the checkpoint
	ErrDenied      Code = -9
	ErrUnsafe      Code = -10 // the request would break a promise
	ErrSystem      Code = -11
)

func (c Code) Error() string { return "kedge result " + strconv.Itoa(int(c)) }

// Error is a Code with its cause and the next step.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }
func (e *Error) Unwrap() error { return e.Code }
