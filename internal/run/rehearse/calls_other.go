//go:build !amd64

package rehearse

import "errors"

const x32Bit = 0

var conventions []convention

func judgeCall(int, []string) error { return errors.ErrUnsupported }
