// Package errcode classifies errors. The codes are those of kedge.h, so an error
// keeps its meaning from the leader to a rank or an exit status.
package errcode

import (
	"errors"
	"fmt"
)

// Code is the kind of an error.
type Code int32

// The values match the KEDGE_E* constants.
const (
	Invalid     Code = -1  // a bad argument or setting
	NoAgent     Code = -2  // no agent or leader answers
	Mismatch    Code = -3  // job, rank count or regions differ from the saved ones
	Replaced    Code = -4  // a newer run has fenced this one
	Timeout     Code = -5  // the wait ended first
	Lost        Code = -6  // no copy verifies
	Unreachable Code = -7  // no allowed checkpoint can be read now
	NoRoom      Code = -8  // a cap can never hold the checkpoint
	Denied      Code = -9  // another user's job
	Unsafe      Code = -10 // the request would break a promise
	System      Code = -11 // anything else
)

// Overtaken ends a restore that the library begins again by itself, since a newer checkpoint has come back. No program ever sees it.
const Overtaken Code = -100

// Error is an error with a Code. Its text names the cause and the next step.
type Error struct {
	Code Code
	err  error
}

// New formats an error as fmt.Errorf does, and gives it a code.
func New(code Code, format string, args ...any) error {
	return &Error{code, fmt.Errorf(format, args...)}
}

func (e *Error) Error() string { return e.err.Error() }
func (e *Error) Unwrap() error { return e.err }

// CodeOf returns the code in err's chain, or System if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return System
}
