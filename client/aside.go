package client

// #include "c/outputs/aside.h"
import "C"

// These functions serve `kedge run`, and may change in any release. c/aside.h describes them.

// SetOutputAside frees an output's name for a program that is starting.
func SetOutputAside(name string) error {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	return errorOf(C.kdg_set_aside(s.add(name), &text[0]), &text[0])
}

// BeginGivenOutput is SetOutputAside for a file of --output. It reports whether it has put a copy of the saved rows at the name.
// With again, the launch will restore what the last one did.
func BeginGivenOutput(name string, resumed, again bool) (bool, error) {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	var seeded C.bool
	err := errorOf(C.kdg_begin_given(s.add(name), C.bool(resumed), C.bool(again), &seeded, &text[0]), &text[0])
	return bool(seeded), err
}

// HasUnusedSeed reports whether that copy is still there, and no restore has followed.
func HasUnusedSeed(name string) bool {
	var s cStrings
	defer s.free()
	return bool(C.kdg_has_unused_seed(s.add(name)))
}

// JudgeGivenOutput follows a run's exit with 0. It fails unless the last rows of that file are known to follow the saved ones.
func JudgeGivenOutput(name string) error {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	return errorOf(C.kdg_judge_given(s.add(name), &text[0]), &text[0])
}

// PutOutputInPlace leaves an output at its name, once the given run has ended.
func PutOutputInPlace(name, run string) error {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	return errorOf(C.kdg_put_in_place(s.add(name), s.add(run), &text[0]), &text[0])
}

// PutUnusedOutputBack undoes SetOutputAside, or returns ErrNone if a run has taken the output over.
func PutUnusedOutputBack(name string) error {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	return errorOf(C.kdg_put_back_unused(s.add(name), &text[0]), &text[0])
}

// DeleteOutputSpare deletes the second copy of a finished output.
func DeleteOutputSpare(name string) error {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	return errorOf(C.kdg_delete_spare(s.add(name), &text[0]), &text[0])
}

// OutputEpoch returns the highest epoch that may have an output, or 0, and whether only another store's job has stamped it.
// store is 0 if it is not known.
func OutputEpoch(name string, store uint64) (epoch uint64, foreign bool) {
	var s cStrings
	defer s.free()
	var others C.bool
	epoch = uint64(C.kdg_output_epoch(s.add(name), C.uint64_t(store), &others))
	return epoch, bool(others)
}

// CutAbandonedOutput empties an output that was begun after the checkpoint which the run has restored, unless the run has it.
func CutAbandonedOutput(name, run string, restored uint64) error {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	return errorOf(C.kdg_cut_abandoned(s.add(name), s.add(run), C.uint64_t(restored), &text[0]), &text[0])
}

// ShelterOutput gives an output that is aside a name in dir too, if it can be linked there.
func ShelterOutput(name, dir string) {
	var s cStrings
	defer s.free()
	C.kdg_shelter(s.add(name), s.add(dir))
}

// UnshelterOutput takes that name away. If it is the last, the file becomes the output's spare.
func UnshelterOutput(name, dir string) error {
	var s cStrings
	defer s.free()
	var text [C.KEDGE_ERROR_BYTES]C.char
	return errorOf(C.kdg_unshelter(s.add(name), s.add(dir), &text[0]), &text[0])
}

// IsStrangers reports whether a file belongs to another user, even on a mount that shows this one under another ID.
func IsStrangers(path string) bool {
	var s cStrings
	defer s.free()
	return bool(C.kdg_is_strangers(s.add(path)))
}
