//go:build !amd64

package rehearse

import "errors"

const auditArch = 0

var changes map[uint32]change

func judgeCall(int, []string) error { return errors.ErrUnsupported }
