#include "textflag.h"

// R8 is the units' present bits, R9 the bit of this one, and R10 the last bit of the one before.
TEXT ·writeBitmapAVX2(SB), NOSPLIT, $0-56
	MOVQ  out_base+0(FP), R12
	MOVQ  units_base+24(FP), SI
	MOVQ  units_len+32(FP), CX
	LEAQ  4(R12), DI
	LEAQ  ·compressBytes(SB), BX
	XORL  R8, R8
	MOVL  $1, R9
	XORL  R10, R10
	VPXOR X2, X2, X2

next:
	MOVQ      (SI), DX
	LEAQ      (R10)(DX*2), AX
	XORQ      DX, AX
	SHRQ      $63, DX
	MOVQ      DX, R10
	VMOVQ     AX, X0
	VPCMPEQB  X2, X0, X1
	VPMOVMSKB X1, AX
	XORL      $0xffff, AX
	VMOVQ     (BX)(AX*8), X1
	VPSHUFB   X1, X0, X0
	MOVB      AX, (DI)
	VMOVQ     X0, 1(DI)
	POPCNTL   AX, AX
	LEAQ      1(DI)(AX*1), DX
	LEAL      (R8)(R9*1), R11
	CMOVQNE   DX, DI
	CMOVLNE   R11, R8
	ADDL      R9, R9
	ADDQ      $8, SI
	DECQ      CX
	JNZ       next

	MOVL R8, (R12)
	SUBQ R12, DI
	MOVQ DI, ret+48(FP)
	RET

// R8 is the present bits that are left, and R10 the last bit of the unit before, in every bit.
TEXT ·readBitmapAVX2(SB), NOSPLIT, $0-56
	MOVQ     units_base+0(FP), DI
	MOVQ     units_len+8(FP), CX
	MOVQ     in_base+24(FP), R12
	MOVL     (R12), R8
	LEAQ     4(R12), SI
	LEAQ     ·expandBytes(SB), BX
	XORL     R10, R10
	VPCMPEQB X2, X2, X2

next:
	SHRL       $1, R8
	SBBQ       DX, DX
	MOVBLZX    (SI), AX
	ANDL       DX, AX
	SUBQ       DX, SI
	VMOVQ      (SI), X0
	VMOVQ      (BX)(AX*8), X1
	VPSHUFB    X1, X0, X0
	VPCLMULQDQ $0, X2, X0, X0 // each bit becomes the XOR of those up to it
	POPCNTL    AX, AX
	ADDQ       AX, SI
	VMOVQ      X0, AX
	XORQ       AX, R10
	MOVQ       R10, (DI)
	SARQ       $63, R10
	ADDQ       $8, DI
	DECQ       CX
	JNZ        next

	SUBQ R12, SI
	MOVQ SI, ret+48(FP)
	RET
