package store

import "os"

// SameName reports whether two names plainly mean one store: they are equal, or lead to one directory. It asks no server.
func SameName(a, b string) bool {
	if a == b {
		return a != ""
	}
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}
