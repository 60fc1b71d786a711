// The kernels in AVX2, for either width of word. The file that includes this says what depends on the width.
// Each has a twin in kernels.go, which says what it computes.
//
// Throughout, BX is the block, R15 the tables, and DI the next residual.

#define BEGIN \
	MOVQ b+0(FP), BX;      \
	LEAQ TABLES(SB), R15;  \
	LEAQ block_residuals(BX), DI

// WALK sets up a pass over the words at SI, with CX for the byte of the bitmaps and R9 for their end. R8 leads one
// stride back. Y15 is the fill, Y14 swaps bytes, and Y13 is the base. It goes on in the loop for the reach and the byte order.
#define WALK(LOOP) \
	MOVQ      words_base+8(FP), SI;                        \
	MOVQ      block_from(BX), AX;                          \
	LEAQ      (SI)(AX*WIDTH), SI;                          \
	IMUL3Q    $-WIDTH, (block_model+model_stride)(BX), R8; \
	MOVQ      block_units(BX), R9;                         \
	SHLQ      $3, R9;                                      \
	XORL      CX, CX;                                      \
	BROADCAST (block_layout+layout_fill)(BX), Y15;         \
	VMOVDQU   tables_swap(R15), Y14;                       \
	BROADCAST block_base(BX), Y13;                         \
	CMPB      (block_layout+layout_bigEndian)(BX), $0;     \
	JNE       swapped;                                     \
	BY_REACH(LOOP, KEEP, base, near, line);                \
swapped:                                                   \
	BY_REACH(LOOP, SWAP, swappedBase, swappedNear, swappedLine)

#define BY_REACH(LOOP, ORDER, base, near, line) \
	CMPQ (block_model+model_reach)(BX), $1; \
	JEQ  near;                              \
	JGT  line;                              \
	LOOP(FROM_BASE, Y13, ORDER, base);      \
	LOOP(FROM_NEAR, Y1, ORDER, near);       \
	LOOP(FROM_LINE, Y1, ORDER, line)

#define KEEP(Y)
#define SWAP(Y) VPSHUFB Y14, Y, Y

// Each guess but the base leaves Y1 for the vector at offset o, and may use Y2 and Y3.
#define FROM_BASE(ORDER, o)

#define FROM_NEAR(ORDER, o) \
	VMOVDQU o(SI)(R8*1), Y1; \
	ORDER(Y1);               \
	ADD     Y1, Y1, Y1;      \
	EQUAL   Y15, Y1, Y2;     \
	BLEND   Y2, Y13, Y1, Y1

// A far word that is dead turns the line into a NaN, so that one test serves for both.
#define FROM_LINE(ORDER, o) \
	VMOVDQU o(SI)(R8*1), Y1; \
	VMOVDQU o(SI)(R8*2), Y2; \
	ORDER(Y1);               \
	ORDER(Y2);               \
	FSUB    Y2, Y1, Y3;      \
	FADD    Y3, Y1, Y3;      \
	ADD     Y2, Y2, Y2;      \
	EQUAL   Y15, Y2, Y2;     \
	VPOR    Y2, Y3, Y3;      \
	FCMP    $3, Y3, Y3, Y2;  \
	BLEND   Y2, Y1, Y3, Y3;  \
	ADD     Y1, Y1, Y1;      \
	EQUAL   Y15, Y1, Y2;     \
	ADD     Y3, Y3, Y3;      \
	BLEND   Y2, Y13, Y3, Y1

// TAKE gathers the vector at offset o, whose guess is in G, and gives the bits of its dead lanes and of its signs.
// Y12 is all residuals ORed.
#define TAKE(GUESS, G, ORDER, o, dead, signs) \
	GUESS(ORDER, o);                        \
	VMOVDQU o(SI), Y0;                      \
	ORDER(Y0);                              \
	TOPS    Y0, signs;                      \
	ADD     Y0, Y0, Y0;                     \
	EQUAL   Y15, Y0, Y2;                    \
	TOPS    Y2, dead;                       \
	SUB     G, Y0, Y0;                      \
	VPANDN  Y0, Y2, Y0;                     \
	VPOR    Y0, Y12, Y12;                   \
	RORXL   $27, dead, AX;                  \
	VMOVDQU tables_compress(R15)(AX*1), Y1; \
	VPERMD  Y0, Y1, Y0;                     \
	VMOVDQU Y0, (DI);                       \
	ADDQ    tables_kept(R15)(dead*8), DI

#define TAKE_ALL(GUESS, G, ORDER, label) \
label:                                              \
	PREFETCHT0 4096(SI);                            \
	TAKE(GUESS, G, ORDER, 0, R10, R11);             \
	WIDE_ONLY(TAKE(GUESS, G, ORDER, 32, R12, R13)); \
	WIDE_ONLY(JOIN(R10, R12));                      \
	WIDE_ONLY(JOIN(R11, R13));                      \
	NOTL R10;                                       \
	MOVB R10, block_live(BX)(CX*1);                 \
	MOVB R11, block_signs(BX)(CX*1);                \
	ADDQ $(8*WIDTH), SI;                            \
	INCQ CX;                                        \
	CMPQ CX, R9;                                    \
	JLT  label;                                     \
	JMP  done

// JOIN makes a byte of two vectors' bits.
#define JOIN(low, high) \
	SHLL $4, high; \
	ORL  high, low

// FOLD sets AX to the lanes of Y ORed together. X is its low half. It uses X3.
#define FOLD(Y, X) \
	VEXTRACTI128 $1, Y, X3;            \
	VPOR         X3, X, X;             \
	VPSHUFD      $0xee, X, X3;         \
	VPOR         X3, X, X;             \
	VMOVQ        X, AX;                \
	NARROW_ONLY(HALVES)

#define HALVES \
	RORXQ $32, AX, DX; \
	ORL   DX, AX

TEXT GATHER(SB), NOSPLIT, $0-40
	BEGIN
	VPXOR Y12, Y12, Y12
	WALK(TAKE_ALL)

done:
	LEAQ block_residuals(BX), AX
	SUBQ AX, DI
	SHRQ $(LOG_BITS-3), DI
	MOVQ DI, block_count(BX)
	FOLD(Y12, X12)
	MOVQ AX, all+32(FP)
	VZEROUPPER
	RET

// PUT makes the vector at offset o. R10 and R11 lead to the entries for its live lanes and its signs. Y12 is the sign bit.
#define PUT(GUESS, G, ORDER, o) \
	GUESS(ORDER, o);                              \
	WIDE_ONLY(SPLIT_ENTRY((o/32), R10));          \
	WIDE_ONLY(SPLIT_ENTRY((512+o/32), R11));      \
	NARROW_ONLY(ENTRY(block_live, R10));          \
	NARROW_ONLY(ENTRY(block_signs, R11));         \
	VMOVDQU tables_expand(R15)(R10*8), Y2;        \
	VPERMD  (DI), Y2, Y0;                         \
	ADD     G, Y0, Y0;                            \
	BLEND   Y2, Y0, Y15, Y0;                      \
	RIGHT   $1, Y0, Y0;                           \
	VPAND   tables_expand(R15)(R11*8), Y12, Y2;   \
	VPOR    Y2, Y0, Y0;                           \
	ORDER(Y0);                                    \
	VMOVDQU Y0, o(SI);                            \
	POPCNTL R10, R10;                             \
	LEAQ    (DI)(R10*WIDTH), DI

#define ENTRY(bitmap, R) \
	MOVBLZX bitmap(BX)(CX*1), R; \
	SHLL    $2, R

#define SPLIT_ENTRY(o, R) MOVBLZX o(SP)(CX*2), R

#define PUT_ALL(GUESS, G, ORDER, label) \
label:                                   \
	PREFETCHT0 2048(SI);                 \
	PUT(GUESS, G, ORDER, 0);             \
	WIDE_ONLY(PUT(GUESS, G, ORDER, 32)); \
	ADDQ $(8*WIDTH), SI;                 \
	INCQ CX;                             \
	CMPQ CX, R9;                         \
	JLT  label;                          \
	VZEROUPPER;                          \
	RET

// SPLIT undoes JOIN for both bitmaps, which are neighbours. Each vector gets a byte on the stack, with its bits times 4.
#define SPLIT \
	MOVL         $0x3c3c3c3c, AX;          \
	VMOVD        AX, X2;                   \
	VPBROADCASTD X2, Y2;                   \
	XORL         CX, CX;                   \
split:                                     \
	VPMOVZXBW    block_live(BX)(CX*1), Y0; \
	VPSLLW       $6, Y0, Y1;               \
	VPSLLW       $2, Y0, Y0;               \
	VPOR         Y1, Y0, Y0;               \
	VPAND        Y2, Y0, Y0;               \
	VMOVDQU      Y0, (SP)(CX*2);           \
	ADDQ         $16, CX;                  \
	CMPQ         CX, $512;                 \
	JLT          split

TEXT SCATTER(SB), 0, $1024-32
	BEGIN
	WIDE_ONLY(SPLIT)
	EQUAL Y12, Y12, Y12
	LEFT  $(8*WIDTH-1), Y12, Y12
	WALK(PUT_ALL)

// It goes from the end, so that it reads no residual that it has changed. The word before the first is zero.
TEXT DIFFERENCE(SB), NOSPLIT, $0-8
	BEGIN
	IMUL3Q $WIDTH, block_count(BX), CX
	ANDQ   $-64, CX

next:
	VMOVDQU 32(DI)(CX*1), Y0
	VMOVDQU (DI)(CX*1), Y1
	SUB     (32-WIDTH)(DI)(CX*1), Y0, Y0
	SUB     -WIDTH(DI)(CX*1), Y1, Y1
	VMOVDQU Y0, 32(DI)(CX*1)
	VMOVDQU Y1, (DI)(CX*1)
	SUBQ    $64, CX
	JGE     next
	VZEROUPPER
	RET

// RUN adds to each lane of Y0 the one that many bytes before it in its half.
#define RUN(bytes) \
	VPSLLDQ $bytes, Y0, Y1; \
	ADD     Y1, Y0, Y0

// SUM accumulates the vector at offset o. Y2 is the sum of the earlier ones.
#define SUM(o) \
	VMOVDQU    o(DI), Y0;             \
	NARROW_ONLY(RUN(4));              \
	RUN(8);                           \
	VPSHUFD    $LAST_OF_HALF, Y0, Y1; \
	VPERM2I128 $0x08, Y1, Y1, Y1;     \
	ADD        Y1, Y0, Y0;            \
	VPERMD     Y0, Y3, Y1;            \
	ADD        Y2, Y0, Y0;            \
	ADD        Y1, Y2, Y2;            \
	VMOVDQU    Y0, o(DI)

TEXT ACCUMULATE(SB), NOSPLIT, $0-8
	BEGIN
	MOVQ    block_count(BX), CX
	VMOVDQU tables_last(R15), Y3
	VPXOR   Y2, Y2, Y2

next:
	SUM(0)
	SUM(32)
	ADDQ $64, DI
	SUBQ $(64/WIDTH), CX
	JGT  next
	VZEROUPPER
	RET

// GROUPS sets up a pass over the lengths, from SI to R9, where the rows start. R8 is the bits in a lane so far, and
// a group's length will be in R10. Both are times 32, the size of an entry in the table of lengths, which R15 becomes.
#define GROUPS \
	MOVQ block_count(BX), R9;  \
	ADDQ $7, R9;               \
	SHRQ $3, R9;               \
	ADDQ SI, R9;               \
	XORL R8, R8;               \
	MOVQ $-(256*WIDTH), R11;   \
	ADDQ $tables_lengths, R15; \
	VMOVQ block_shift(BX), X14

// PLACE sets AX to the row's offset, and DX to the entry for the bits that are used of it.
#define PLACE \
	RORXL $LOG_BITS, R8, AX; \
	ANDL  $0xfffe0, AX;      \
	ANDNL R8, R11, DX

// EDGES sets in Y each bit of the vector at offset o that differs from the one below it.
#define EDGES(o, Y) \
	VMOVDQU o(DI), Y3; \
	ADD     Y3, Y3, Y; \
	VPXOR   Y3, Y, Y

// GROUP_EDGES does that for the group with that number.
#define GROUP_EDGES(group, Y) \
	EDGES((8*WIDTH*group), Y); \
	WIDE_ONLY(MORE_EDGES((64*group+32), Y))

#define MORE_EDGES(o, Y) \
	EDGES(o, Y4); \
	VPOR Y4, Y, Y

// LANE_HALVES is HALVES for each 64 bits of Y0.
#define LANE_HALVES \
	VPSLLQ $32, Y0, Y1; \
	VPOR   Y1, Y0, Y0;  \
	VPSRLQ $32, Y0, Y0

// PAIR leaves in each half of A that half's 64-bit lanes ORed, and then those of B.
#define PAIR(A, B) \
	VPUNPCKHQDQ B, A, Y3; \
	VPUNPCKLQDQ B, A, A;  \
	VPOR        Y3, A, A

#define CONSTANT(value, X, Y) \
	MOVQ         $value, AX; \
	VMOVQ        AX, X;      \
	VPBROADCASTQ X, Y

// Four groups at a time get their lengths from the exponents of doubles. A half of 64 bits under the exponent of 2^52,
// or of 2^84, makes that power plus the half, exactly.
TEXT MEASURE(SB), NOSPLIT, $0-40
	BEGIN
	MOVQ  out_base+8(FP), SI
	GROUPS
	MOVQ  block_shift(BX), CX
	DECQ  CX
	LEAQ  -4(R9), R10
	CMPQ  SI, R10
	JGT   next
	CONSTANT(0x4330000000000000, X8, Y8)
	CONSTANT(0x4530000000000000, X9, Y9)
	CONSTANT(1022, X10, Y10)
	CONSTANT(0x0c040800, X11, Y11)
	VPXOR Y12, Y12, Y12

four:
	GROUP_EDGES(0, Y0)
	GROUP_EDGES(1, Y1)
	PAIR(Y0, Y1)
	GROUP_EDGES(2, Y1)
	GROUP_EDGES(3, Y2)
	PAIR(Y1, Y2)
	VPERM2I128   $0x21, Y1, Y0, Y2
	VPBLENDD     $0xf0, Y1, Y0, Y0
	VPOR         Y2, Y0, Y0
	NARROW_ONLY(LANE_HALVES)
	VPSRLQ       X14, Y0, Y0
	VPSRLQ       $32, Y0, Y1
	VPOR         Y9, Y1, Y1
	VPBLENDD     $0xaa, Y8, Y0, Y0
	VSUBPD       Y9, Y1, Y1
	VSUBPD       Y8, Y0, Y0
	VMAXPD       Y1, Y0, Y0
	VPSRLQ       $52, Y0, Y0
	VPSUBUSW     Y10, Y0, Y0
	VPADDQ       Y0, Y12, Y12
	VEXTRACTI128 $1, Y0, X1
	VPSLLQ       $32, X1, X1
	VPOR         X1, X0, X0
	VPSHUFB      X11, X0, X0
	VMOVD        X0, (SI)
	ADDQ         $(32*WIDTH), DI
	ADDQ         $4, SI
	CMPQ         SI, R10
	JLE          four

	VEXTRACTI128 $1, Y12, X0
	VPADDQ       X12, X0, X0
	VPSHUFD      $0xee, X0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, R8
	CMPQ         SI, R9
	JEQ          done

next:
	GROUP_EDGES(0, Y0)
	FOLD(Y0, X0)
	SHRXQ  CX, AX, AX // leaves one zero below
	ORQ    $1, AX
	LZCNTQ AX, AX
	XORL   $63, AX
	MOVB   AX, (SI)
	ADDL   AX, R8
	ADDQ   $(8*WIDTH), DI
	INCQ   SI
	CMPQ   SI, R9
	JLT    next

done:
	MOVQ R8, sum+32(FP)
	VZEROUPPER
	RET

// WRITE adds the vector at offset o to the rows. Y15 has each lane's latest bits, at the top, so a row is never read back.
#define WRITE(o) \
	PLACE;                                     \
	VMOVDQU o(DI), Y0;                         \
	RIGHT   X14, Y0, Y0;                       \
	RIGHT   length_rest(R15)(DX*1), Y15, Y2;   \
	LEFT    length_bits(R15)(DX*1), Y0, Y3;    \
	VPOR    Y2, Y3, Y2;                        \
	VMOVDQU Y2, (R9)(AX*1);                    \
	RIGHT   length_bits(R15)(R10*1), Y15, Y15; \
	LEFT    length_rest(R15)(R10*1), Y0, Y0;   \
	VPOR    Y0, Y15, Y15;                      \
	ADDL    R10, R8

TEXT PACK(SB), NOSPLIT, $0-32
	BEGIN
	MOVQ  out_base+8(FP), SI
	GROUPS
	VPXOR Y15, Y15, Y15

next:
	MOVBLZX    (SI), R10
	SHLL       $5, R10
	WRITE(0)
	WIDE_ONLY(WRITE(32))
	PREFETCHT0 4096(R9)(AX*1)
	ADDQ       $(8*WIDTH), DI
	INCQ       SI
	CMPQ       SI, R9
	JLT        next

	PLACE
	RIGHT   length_rest(R15)(DX*1), Y15, Y2
	VMOVDQU Y2, (R9)(AX*1)
	VZEROUPPER
	RET

// READ takes a vector from the rows, to offset o. Y12 and Y13 are the length's mask and top bit.
#define READ(o) \
	PLACE;                                  \
	VMOVDQU (R9)(AX*1), Y0;                 \
	VMOVDQU 32(R9)(AX*1), Y1;               \
	RIGHT   length_bits(R15)(DX*1), Y0, Y0; \
	LEFT    length_rest(R15)(DX*1), Y1, Y1; \
	VPOR    Y1, Y0, Y0;                     \
	VPAND   Y12, Y0, Y0;                    \
	VPXOR   Y13, Y0, Y0;                    \
	SUB     Y13, Y0, Y0;                    \
	LEFT    X14, Y0, Y0;                    \
	VMOVDQU Y0, o(DI);                      \
	ADDL    R10, R8

TEXT UNPACK(SB), NOSPLIT, $0-40
	BEGIN
	MOVQ in_base+8(FP), SI
	GROUPS

next:
	MOVBLZX      (SI), R10
	ANDL         $(8*WIDTH-1), R10
	SHLL         $5, R10
	VPBROADCASTQ length_mask(R15)(R10*1), Y12
	VPBROADCASTQ length_top(R15)(R10*1), Y13
	READ(0)
	WIDE_ONLY(READ(32))
	ADDQ         $(8*WIDTH), DI
	INCQ         SI
	CMPQ         SI, R9
	JLT          next

	SHRL $LOG_BITS, R8 // a group gives each lane WIDTH/4 words
	MOVQ R8, sum+32(FP)
	VZEROUPPER
	RET
