#include "textflag.h"

// A word that matches compares as -1, so subtracting it counts.
#define MATCH(offset, scratch, sum) \
	VPAND    offset(SI), Y0, scratch; \
	VPCMPEQW Y1, scratch, scratch;    \
	VPSUBW   scratch, sum, sum

// func matchAVX2(data *byte, bytes int, mask, want uint64, sums *[16]uint16)
TEXT ·matchAVX2(SB), NOSPLIT, $0-40
	MOVQ         data+0(FP), SI
	MOVQ         bytes+8(FP), CX
	VPBROADCASTQ mask+16(FP), Y0
	VPBROADCASTQ want+24(FP), Y1
	VPXOR        Y2, Y2, Y2
	VPXOR        Y3, Y3, Y3

loop:
	MATCH(0, Y4, Y2)
	MATCH(32, Y5, Y3)
	MATCH(64, Y6, Y2)
	MATCH(96, Y7, Y3)
	ADDQ $128, SI
	SUBQ $128, CX
	JNZ  loop

	MOVQ    sums+32(FP), DI
	VPADDW  Y2, Y3, Y2
	VMOVDQU Y2, (DI)
	VZEROUPPER
	RET
