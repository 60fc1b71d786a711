package vfs

import "syscall"

// A direct read passes on the block layer's own errors for a bad sector: ENODATA, EILSEQ and EREMOTEIO.
// File systems give EBADMSG and EUCLEAN for damaged metadata.
var mediumErrors = []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.EBADMSG, syscall.EUCLEAN}
