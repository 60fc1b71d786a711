#include "go_asm.h"
#include "textflag.h"

DATA falling<>+0(SB)/8, $0x0001020304050607
GLOBL falling<>(SB), RODATA|NOPTR, $8

// SCORE adds a spot to the scores in Y0. SI is the changes, and DI the same, less the greatest of the eight distances.
#define SCORE(o) \
	MOVQ         o(BX), AX;          \
	VPBROADCASTD (SI)(AX*4), Y1;     \
	VPSUBD       (DI)(AX*4), Y1, Y1; \
	VCVTDQ2PS    Y1, Y1;             \
	VPADDD       Y1, Y1, Y1;         \
	VPSRLD       $6, Y1, Y1;         \
	VPADDD       Y1, Y0, Y0

#define SCORE_FOUR(o) SCORE(o); SCORE((o+8)); SCORE((o+16)); SCORE((o+24))
#define SCORE_EIGHT(o) SCORE_FOUR(o); SCORE_FOUR((o+32))

// Y2 is the least so far in each lane, and Y3 the distances.
TEXT ·likestAVX2(SB), NOSPLIT, $0-52
	MOVQ         changes_base+0(FP), SI
	MOVQ         spots+24(FP), BX
	MOVQ         from+32(FP), CX
	VPCMPEQD     Y2, Y2, Y2
	VPSLLD       $const_strideBits, Y2, Y4
	VPSLLD       $3, Y2, Y5                // -8
	VPMOVZXBD    falling<>(SB), Y3
	VMOVQ        CX, X0
	VPBROADCASTD X0, Y0
	VPADDD       Y0, Y3, Y3
	IMUL3Q       $-4, CX, DI
	LEAQ         -28(SI)(DI*1), DI

next:
	VPXOR   Y0, Y0, Y0
	SCORE_EIGHT(0)
	SCORE_EIGHT(64)
	SCORE_EIGHT(128)
	SCORE_EIGHT(192)
	VPAND   Y4, Y0, Y0
	VPOR    Y3, Y0, Y0
	VPMINUD Y0, Y2, Y2
	VPSUBD  Y5, Y3, Y3
	SUBQ    $32, DI
	ADDQ    $8, CX
	CMPQ    CX, to+40(FP)
	JLT     next

	VEXTRACTI128 $1, Y2, X0
	VPMINUD      X0, X2, X2
	VPSHUFD      $0xee, X2, X0
	VPMINUD      X0, X2, X2
	VPSHUFD      $0x55, X2, X0
	VPMINUD      X0, X2, X2
	VMOVD        X2, AX
	MOVL         AX, ret+48(FP)
	VZEROUPPER
	RET
