// Each function here has a twin in Go, named in kernels.go, which says what it computes.

#include "go_asm.h"
#include "textflag.h"

#define MAGNITUDE $0x7fffffffffffffff

// SPREAD sets every word of a vector to a constant. It uses AX.
#define SPREAD(constant, Z) \
	MOVQ         constant, AX; \
	VPBROADCASTQ AX, Z

// LANES sets DX to the lesser of count and 8, and K1 to that many lanes. It uses AX.
#define LANES(count) \
	MOVQ    $8, DX;     \
	CMPQ    count, DX;  \
	CMOVQLT count, DX;  \
	MOVL    $0xff, AX;  \
	BZHIL   DX, AX, AX; \
	KMOVB   AX, K1

// ZIGZAG folds signed differences into unsigned ones.
#define ZIGZAG(Z, scratch) \
	VPSRAQ $63, Z, scratch; \
	VPADDQ Z, Z, Z;         \
	VPXORQ scratch, Z, Z

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8

TEXT ·markLiveAVX512(SB), NOSPLIT, $0-32
	MOVQ marks+0(FP), DI
	MOVQ words_base+8(FP), SI
	MOVQ words_len+16(FP), CX
	JMP  more

next:
	PREFETCHT0 4096(SI) // this is the first pass over a chunk
	VMOVDQU64  (SI), Z0
	VPTESTMQ   Z0, Z0, K2
	KMOVB      K2, AX
	MOVB       AX, (DI)
	INCQ       DI
	ADDQ       $64, SI
	SUBQ       $8, CX

more:
	CMPQ        CX, $8
	JGT         next
	LANES(CX)
	VMOVDQU64.Z (SI), K1, Z0
	VPTESTMQ    Z0, Z0, K2
	KMOVB       K2, (DI)
	VZEROUPPER
	RET

DATA reversed<>+0(SB)/8, $0x0001020304050607
DATA reversed<>+8(SB)/8, $0x08090a0b0c0d0e0f
GLOBL reversed<>(SB), RODATA|NOPTR, $16

TEXT ·swapAVX512(SB), NOSPLIT, $0-48
	MOVQ            dst_base+0(FP), DI
	MOVQ            src_base+24(FP), SI
	MOVQ            src_len+32(FP), CX
	VBROADCASTI32X4 reversed<>(SB), Z1
	JMP             more

next:
	VMOVDQU64 (SI), Z0
	VPSHUFB   Z1, Z0, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ      $64, SI
	ADDQ      $64, DI
	SUBQ      $8, CX

more:
	CMPQ        CX, $8
	JGT         next
	LANES(CX)
	VMOVDQU64.Z (SI), K1, Z0
	VPSHUFB     Z1, Z0, Z0
	VMOVDQU64   Z0, K1, (DI)
	VZEROUPPER
	RET

// guessAVX512 takes eight words of a span at a time: an encoder knows all that their guesses need.
//
//	SI the next word, CX words left in its span, R8 minus the stride in bytes, R9 the predictor
//	Z0 the words, Z1 x[1], Z2 x[s], Z4 the guesses, Z5 the formula's values, K3 where those apply
//	Z15 the last word with a magnitude, in every lane
TEXT ·guessAVX512(SB), NOSPLIT, $0-136
	MOVQ         words_base+0(FP), R12
	MOVQ         spans_base+24(FP), R10
	MOVQ         spans_len+32(FP), R11
	MOVQ         values_base+48(FP), DI
	MOVQ         symbols_base+72(FP), BX
	VPBROADCASTQ last+96(FP), Z15
	MOVBQZX      m_predictor+104(FP), R9
	MOVQ         m_stride+112(FP), R8
	IMULQ        $-8, R8
	VPBROADCASTQ shift+120(FP), Z16
	SPREAD(MAGNITUDE, Z17)
	SPREAD($64, Z18)
	SPREAD($const_negativeZero, Z19)

span:
	DECQ R11
	JLT  done
	MOVQ span_from(R10), SI
	MOVQ span_to(R10), CX
	ADDQ $span__size, R10
	SUBQ SI, CX
	JLE  span
	LEAQ (R12)(SI*8), SI

eight:
	LANES(CX)
	VMOVDQU64.Z (SI), K1, Z0
	VMOVDQU64.Z -8(SI), K1, Z1
	VMOVDQU64.Z (SI)(R8*1), K1, Z2
	VPTESTMQ    Z17, Z0, K2
	VPTESTMQ    Z17, Z1, K4
	VPTESTMQ    Z17, Z2, K5

	// The fallback. To find each word's last, close the gaps, shift by one, and open them again.
	VPCOMPRESSQ.Z Z0, K2, Z3
	VALIGNQ       $7, Z15, Z3, Z4
	VPEXPANDQ.Z   Z4, K2, Z4
	VMOVDQA64     Z2, K5, Z4
	VMOVDQA64     Z1, K4, Z4
	KMOVB         K2, AX
	POPCNTL       AX, AX
	ADDL          $7, AX
	VPBROADCASTQ  AX, Z5
	VPERMT2Q      Z3, Z5, Z15

	CMPQ R9, $const_plane
	JEQ  plane
	JGT  far
	CMPQ R9, $const_above
	JEQ  above
	CMPQ R9, $const_linear
	JLT  guessed
	VMOVDQU64.Z -16(SI), K1, Z6
	VPTESTMQ    Z17, Z6, K4, K3
	VSUBPD      Z6, Z1, Z6
	JGT  quadratic
	VADDPD Z6, Z1, Z5
	JMP    formula

quadratic:
	VMOVDQU64.Z -24(SI), K1, Z7
	VPTESTMQ    Z17, Z7, K3, K3
	VADDPD      Z6, Z6, Z5
	VADDPD      Z6, Z5, Z5
	VADDPD      Z7, Z5, Z5
	JMP         formula

above:
	VMOVDQA64 Z2, Z5
	KMOVB     K5, K3
	JMP       formula

far:
	CMPQ        R9, $const_curved
	JEQ         curved
	VMOVDQU64.Z (SI)(R8*2), K1, Z6
	VPTESTMQ    Z17, Z6, K5, K3
	VSUBPD      Z6, Z2, Z6
	VADDPD      Z6, Z2, Z5
	JMP         formula

curved:
	VMOVDQU64.Z -16(SI), K1, Z6
	VMOVDQU64.Z -8(SI)(R8*1), K1, Z7
	VMOVDQU64.Z -16(SI)(R8*1), K1, Z8
	KANDB       K4, K5, K3
	VPTESTMQ    Z17, Z6, K3, K3
	VPTESTMQ    Z17, Z7, K3, K3
	VPTESTMQ    Z17, Z8, K3, K3
	VSUBPD      Z6, Z1, Z6
	VADDPD      Z6, Z1, Z5
	VSUBPD      Z8, Z7, Z8
	VSUBPD      Z7, Z2, Z7
	VSUBPD      Z8, Z7, Z7
	VADDPD      Z7, Z5, Z5
	JMP         formula

plane:
	VMOVDQU64.Z -8(SI)(R8*1), K1, Z6
	KANDB       K4, K5, K3
	VPTESTMQ    Z17, Z6, K3, K3
	VSUBPD      Z6, Z2, Z6
	VADDPD      Z6, Z1, Z5

formula:
	VCMPPD    $7, Z5, Z5, K3, K3 // not NaN
	VMOVDQA64 Z5, K3, Z4

guessed:
	VPANDQ   Z17, Z0, Z5
	VPANDQ   Z17, Z4, Z6
	VPSRLVQ  Z16, Z5, Z5
	VPSRLVQ  Z16, Z6, Z6
	VPSUBQ.Z Z6, Z5, K2, Z5
	ZIGZAG(Z5, Z6)
	VMOVDQU64 Z5, K1, (DI)

	VPLZCNTQ  Z5, Z5
	VPSUBQ    Z5, Z18, Z5
	VPADDQ    Z5, Z5, Z5
	VPXORQ    Z4, Z0, Z6
	VPSRLQ    $63, Z6, Z6
	VMOVDQA64 Z19, Z7
	VPORQ     Z6, Z5, K2, Z7
	VPMOVQB   Z7, X7
	VMOVDQU8  X7, K1, (BX)

	LEAQ (DI)(DX*8), DI
	ADDQ DX, BX
	ADDQ $64, SI
	SUBQ $8, CX
	JGT  eight
	JMP  span

done:
	VMOVQ X15, AX
	MOVQ  AX, ret+128(FP)
	VZEROUPPER
	RET

// NEED leaves for the fallback if a word is zero of either sign.
#define NEED(word) \
	TESTQ R13, word; \
	JEQ   fallback

// buildAVX takes a word at a time, since each needs the one before. That stays in a vector register.
//
//	SI the next word, CX the end of its span, R8 minus the stride in bytes, R9 the predictor
//	X0 the guess, X1 the last word with a magnitude, which is x[1] unless that is zero
TEXT ·buildAVX(SB), NOSPLIT, $0-136
	MOVQ    words_base+0(FP), R12
	MOVQ    spans_base+24(FP), R10
	MOVQ    spans_len+32(FP), R11
	MOVQ    values_base+48(FP), DI
	MOVQ    symbols_base+72(FP), BX
	VMOVQ   last+96(FP), X1
	MOVBQZX m_predictor+104(FP), R9
	MOVQ    m_stride+112(FP), R8
	IMULQ   $-8, R8
	MOVQ    shift+120(FP), CX
	MOVQ    $-1, AX
	SHLQ    CX, AX
	VMOVQ   AX, X7
	MOVQ    MAGNITUDE, R13
	XORL    DX, DX

span:
	DECQ R11
	JLT  done
	MOVQ span_from(R10), SI
	MOVQ span_to(R10), CX
	ADDQ $span__size, R10
	LEAQ (R12)(SI*8), SI
	LEAQ (R12)(CX*8), CX
	CMPQ SI, CX
	JCC  span

word:
	CMPB (BX)(DX*1), $const_negativeZero
	JCC  negativeZero
	CMPQ R9, $const_plane
	JNE  other
	NEED(-8(SI))
	NEED((SI)(R8*1))
	NEED(-8(SI)(R8*1))
	VMOVSD (SI)(R8*1), X0
	VSUBSD -8(SI)(R8*1), X0, X0
	VADDSD X0, X1, X0

formula:
	VUCOMISD X0, X0
	JPS      fallback

guessed:
	VMOVQ  (DI)(DX*8), X2
	VPAND  X7, X0, X0
	VPADDQ X2, X0, X1
	VMOVQ  X1, (SI)

stored:
	INCQ DX
	ADDQ $8, SI
	CMPQ SI, CX
	JCS  word
	JMP  span

other:
	JGT  far
	CMPQ R9, $const_above
	JEQ  above
	CMPQ R9, $const_linear
	JLT  fallback
	NEED(-8(SI))
	NEED(-16(SI))
	VSUBSD -16(SI), X1, X2
	CMPQ   R9, $const_linear
	JNE    quadratic
	VADDSD X2, X1, X0
	JMP    formula

quadratic:
	NEED(-24(SI))
	VADDSD X2, X2, X0
	VADDSD X2, X0, X0
	VADDSD -24(SI), X0, X0
	JMP    formula

above:
	NEED((SI)(R8*1))
	VMOVSD (SI)(R8*1), X0
	JMP    formula

far:
	NEED((SI)(R8*1))
	VMOVSD (SI)(R8*1), X3
	CMPQ   R9, $const_curved
	JEQ    curved
	NEED((SI)(R8*2))
	VSUBSD (SI)(R8*2), X3, X0
	VADDSD X0, X3, X0
	JMP    formula

curved:
	NEED(-8(SI))
	NEED(-16(SI))
	NEED(-8(SI)(R8*1))
	NEED(-16(SI)(R8*1))
	VMOVSD -8(SI)(R8*1), X4
	VSUBSD X4, X3, X3
	VSUBSD -16(SI)(R8*1), X4, X4
	VSUBSD X4, X3, X3
	VSUBSD -16(SI), X1, X0
	VADDSD X0, X1, X0
	VADDSD X3, X0, X0
	JMP    formula

fallback:
	VMOVAPD X1, X0
	TESTQ   R13, -8(SI)
	JNE     guessed
	TESTQ   R13, (SI)(R8*1)
	JEQ     guessed
	VMOVSD  (SI)(R8*1), X0
	JMP     guessed

negativeZero:
	LEAQ 1(R13), AX
	MOVQ AX, (SI)
	JMP  stored

done:
	VMOVQ X1, AX
	MOVQ  AX, ret+128(FP)
	RET

// packBMI2 has the unfinished word of output in R8, and the count of all bits in DX.
TEXT ·packBMI2(SB), NOSPLIT, $0-64
	MOVQ out_base+0(FP), DI
	MOVQ at+24(FP), DX
	MOVQ residuals_base+32(FP), SI
	MOVQ residuals_len+40(FP), CX
	LEAQ (SI)(CX*8), CX
	MOVQ DX, BX
	SHRQ $6, BX
	MOVL DX, AX
	ANDL $63, AX
	BZHIQ AX, (DI)(BX*8), R8
	JMP  more

next:
	MOVQ    (SI), AX
	ADDQ    $8, SI
	MOVQ    AX, R9
	ORQ     $1, R9
	LZCNTQ  R9, R9
	XORL    $63, R9         // its bits below the top one
	BZHIQ   R9, AX, AX
	SHLXQ   DX, AX, R10
	ORQ     R10, R8
	MOVQ    R8, (DI)(BX*8)
	MOVL    DX, R10
	NEGL    R10
	SHRXQ   R10, AX, AX     // those that belong to the next word, if any
	ADDQ    R9, DX
	MOVQ    BX, R10
	MOVQ    DX, BX
	SHRQ    $6, BX
	CMPQ    BX, R10
	CMOVQNE AX, R8

more:
	CMPQ SI, CX
	JCS  next
	MOVQ R8, (DI)(BX*8)
	MOVQ DX, ret+56(FP)
	RET

// unpackEights finds each residual's place by a running sum. Eight of them always lie within 64 bytes.
TEXT ·unpackEights(SB), NOSPLIT, $0-104
	MOVQ         changes_base+0(FP), DI
	MOVQ         symbols_base+24(FP), BX
	MOVQ         symbols_len+32(FP), CX
	MOVQ         in_base+48(FP), SI
	MOVQ         in_len+56(FP), R9
	SUBQ         $64, R9
	MOVQ         at+72(FP), R8
	VPBROADCASTQ shift+80(FP), Z16
	SPREAD($1, Z17)
	SPREAD($63, Z18)
	SPREAD($const_negativeZero, Z19)
	SPREAD($64, Z20)
	VPXORQ       Z15, Z15, Z15
	XORL         R10, R10

next:
	MOVQ R8, R11
	SHRQ $3, R11
	CMPQ R11, R9
	JGT  done
	TESTQ CX, CX
	JEQ  done
	LANES(CX)
	VMOVDQU8.Z (BX)(R10*1), K1, X0
	VPMOVZXBQ  X0, Z0
	VPCMPUQ    $1, Z19, Z0, K2 // less
	VPSRLQ.Z   $1, Z0, K2, Z1
	VPTESTMQ   Z1, Z1, K2
	VPSUBQ.Z   Z17, Z1, K2, Z1 // the bits that each has in the input

	VALIGNQ $7, Z15, Z1, Z2
	VPADDQ  Z1, Z2, Z2
	VALIGNQ $6, Z15, Z2, Z3
	VPADDQ  Z3, Z2, Z2
	VALIGNQ $4, Z15, Z2, Z3
	VPADDQ  Z3, Z2, Z2
	MOVL    R8, AX
	ANDL    $7, AX
	VPBROADCASTQ AX, Z4
	VALIGNQ $7, Z2, Z2, Z3
	VMOVQ   X3, AX
	ADDQ    AX, R8
	VPSUBQ  Z1, Z2, Z2
	VPADDQ  Z4, Z2, Z2 // where they start

	VMOVDQU64 (SI)(R11*1), Z3
	VPSRLQ    $6, Z2, Z4
	VPERMQ    Z3, Z4, Z5
	VPADDQ    Z17, Z4, Z4
	VPERMQ    Z3, Z4, Z6
	VPANDQ    Z18, Z2, Z2
	VPSRLVQ   Z2, Z5, Z5
	VPSUBQ    Z2, Z20, Z2
	VPSLLVQ   Z2, Z6, Z6
	VPORQ     Z6, Z5, Z5
	VPSLLVQ   Z1, Z17, Z6 // the top bits
	VPSUBQ    Z17, Z6, Z7
	VPANDQ    Z7, Z5, Z5
	VPORQ     Z6, Z5, K2, Z5

	VPANDQ    Z17, Z5, Z6
	VPSUBQ    Z6, Z15, Z6
	VPSRLQ    $1, Z5, Z5
	VPXORQ    Z6, Z5, Z5
	VPSLLVQ   Z16, Z5, Z5
	VPSLLQ    $63, Z0, Z0
	VPXORQ    Z0, Z5, Z5
	VMOVDQU64 Z5, K1, (DI)(R10*8)
	ADDQ      DX, R10
	SUBQ      DX, CX
	JMP       next

done:
	MOVQ R10, done+88(FP)
	MOVQ R8, next+96(FP)
	VZEROUPPER
	RET

// UNLIKE sets Z to 64 less unlike, for the changes at eight words.
#define UNLIKE(words, change, Z) \
	VMOVDQU64 8(words)(CX*8), Z;   \
	VPSUBQ    (words)(CX*8), Z, Z; \
	VPSUBQ    Z, change, Z;        \
	ZIGZAG(Z, Z2);                 \
	VPORQ     Z16, Z, Z;           \
	VPLZCNTQ  Z, Z

#define LASTCHANGE(words, Z) \
	MOVQ         (8*const_maxStride)(words), AX;   \
	SUBQ         (8*const_maxStride-8)(words), AX; \
	VPBROADCASTQ AX, Z

TEXT ·scoreStridesAVX512(SB), NOSPLIT, $0-24
	MOVQ scores+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), BX
	SPREAD($1, Z16)
	SPREAD($128, Z17)
	LASTCHANGE(SI, Z18)
	LASTCHANGE(BX, Z19)
	XORL CX, CX

next:
	UNLIKE(SI, Z18, Z0)
	UNLIKE(BX, Z19, Z1)
	VPADDQ  Z1, Z0, Z0
	VPSUBQ  Z0, Z17, Z0
	VPMOVQD Z0, Y0
	VPADDD  (DI)(CX*4), Y0, Y0
	VMOVDQU Y0, (DI)(CX*4)
	ADDQ    $8, CX
	CMPQ    CX, $const_maxStride
	JLT     next
	VZEROUPPER
	RET

// drawPairsAVX512 takes 128 bytes at a time. Z20 and Z21 pick the pairs' first and second words, and Z22 has their offsets.
TEXT ·drawPairsAVX512(SB), NOSPLIT, $0-40
	MOVQ      offsets+0(FP), DI
	MOVQ      stretch_base+8(FP), SI
	MOVQ      stretch_len+16(FP), CX
	SPREAD($1, Z16)
	SPREAD($const_golden, Z17)
	SPREAD($const_drawnBelow, Z18)
	SPREAD($128, Z19)
	VPMOVZXBQ lanes<>(SB), Z20
	VPSLLQ    $4, Z20, Z22
	VPADDQ    Z20, Z20, Z20
	VPADDQ    Z16, Z20, Z21
	XORL      DX, DX

next:
	SUBQ          $128, CX
	JLT           done
	VMOVDQU64     (SI), Z0
	VMOVDQA64     Z0, Z1
	VPERMT2Q      64(SI), Z20, Z0
	VPERMT2Q      64(SI), Z21, Z1
	VPXORQ        Z1, Z0, Z0
	VPMULLQ       Z17, Z0, Z0
	VPSUBQ        Z16, Z0, Z0
	VPCMPUQ       $1, Z18, Z0, K1 // less
	VPCOMPRESSQ.Z Z22, K1, Z0
	VMOVDQU64     Z0, (DI)(DX*8)
	KMOVB         K1, AX
	POPCNTL       AX, AX
	ADDQ          AX, DX
	VPADDQ        Z19, Z22, Z22
	ADDQ          $128, SI
	JMP           next

done:
	MOVQ DX, ret+32(FP)
	VZEROUPPER
	RET
