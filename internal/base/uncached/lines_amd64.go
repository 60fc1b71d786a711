package uncached

// copyLines copies to at least one whole cache line.
//
//go:noescape
func copyLines(dst, src []byte)
