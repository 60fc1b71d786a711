package client

// #include "c/outputs/rewind.h"
import "C"

import (
	"os"
	"strconv"
)

// NoOutput is the length of a file that does not exist.
const NoOutput = C.NO_OUTPUT

// SummedBlock is the least by which a mark's chain grows.
const SummedBlock = C.SUMMED_BLOCK

// OutputMark is what an appended file held at a checkpoint. A program needs only OutputPath.
//
// This type, NoOutput, SummedBlock, MarkOutput and RewindOutput serve `kedge run --watch`. They may change in any release.
type OutputMark struct {
	Bytes  int64  `json:"bytes"`
	Sum    uint64 `json:"sum,omitempty"` // 0 if only the length is known
	Inode  uint64 `json:"inode,omitempty"`
	Summed int64  `json:"summed,omitempty"` // how many of the first bytes Chain covers
	Chain  uint64 `json:"chain,omitempty"`
	Events int64  `json:"events,omitempty"` // the length of the file's list of cuts
}

func (m OutputMark) inC() C.struct_mark {
	return C.struct_mark{bytes: C.int64_t(m.Bytes), sum: C.uint64_t(m.Sum), inode: C.uint64_t(m.Inode), summed: C.int64_t(m.Summed), chain: C.uint64_t(m.Chain),
		events: C.int64_t(m.Events)}
}

// SumFurther returns the mark with up to most more of its file's bytes in the chain. It stops where the file cannot be read.
func (m OutputMark) SumFurther(f *os.File, most int64) OutputMark {
	mark := m.inC()
	C.kdg_sum_further(C.int(f.Fd()), &mark, C.int64_t(most))
	m.Summed, m.Chain = int64(mark.summed), uint64(mark.chain)
	return m
}

// MarkOutput marks a file's first bytes. ErrInvalid says that the file can never be cut;
// the mark of a NetCDF or HDF5 file is good even so.
func MarkOutput(path string, bytes int64) (OutputMark, error) {
	var s cStrings
	defer s.free()
	var mark C.struct_mark
	var text [C.KEDGE_ERROR_BYTES]C.char
	code := C.kdg_mark_output(s.add(path), C.int64_t(bytes), &mark, &text[0])
	return OutputMark{Bytes: int64(mark.bytes), Sum: uint64(mark.sum), Inode: uint64(mark.inode), Events: int64(mark.events)}, errorOf(code, &text[0])
}

// RewindOutput brings a file back to its mark and says what that took, if anything.
// Where it cannot prove the result right, it leaves the file as it is and returns ErrMismatch.
// Once for each positive number in KEDGE_RENEW_OUTPUTS, it first puts a copy in the file's place, out of the reach of old ranks that have it open.
func RewindOutput(path string, mark OutputMark) (note string, err error) {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	if launch, _ := strconv.Atoi(os.Getenv("KEDGE_RENEW_OUTPUTS")); launch > 0 {
		if err := errorOf(C.kdg_renew_output(s.add(path), C.int64_t(launch), &text[0]), &text[0]); err != nil {
			return "", err
		}
	}
	code := C.kdg_rewind_output(s.add(path), mark.inC(), &text[0])
	if err := errorOf(code, &text[0]); err != nil {
		return "", err
	}
	return C.GoString(&text[0]), nil
}
