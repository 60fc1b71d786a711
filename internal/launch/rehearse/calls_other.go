//go:build !amd64

package rehearse

const auditArch = 0

var changes map[uint32]change
