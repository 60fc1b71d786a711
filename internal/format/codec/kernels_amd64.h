// The kernels in AVX2, for either width of word. The file that includes this says what depends on the width.
// Each has a twin in kernels.go, which says what it computes.
//
// Throughout, BX is the block, R15 the tables, and DI the next residual.

#define BEGIN \
	MOVQ b+0(FP), BX;      \
	LEAQ TABLES(SB), R15;  \
	LEAQ block_residuals(BX), DI

// WALK sets up a pass over the words at SI, with CX for the byte of the bitmaps and R9 for their end. R8 leads one
// stride back. Y15 is the fill, Y14 sets the byte order, and Y13 is the base. It compares the reach with 1.
#define WALK \
	MOVQ      words_base+8(FP), SI;           \
	MOVQ      block_from(BX), AX;             \
	LEAQ      (SI)(AX*WIDTH), SI;             \
	IMUL3Q    $-WIDTH, (block_model+model_stride)(BX), R8;  \
	MOVQ      block_units(BX), R9;            \
	SHLQ      $3, R9;                         \
	XORL      CX, CX;                         \
	BROADCAST (block_layout+layout_fill)(BX), Y15; \
	MOVBLZX   (block_layout+layout_bigEndian)(BX), AX;        \
	SHLL      $5, AX;                         \
	VMOVDQU   tables_orders(R15)(AX*1), Y14;  \
	BROADCAST block_base(BX), Y13;            \
	CMPQ      (block_model+model_reach)(BX), $1

#define LOAD(address, Y) \
	VMOVDQU address, Y; \
	VPSHUFB Y14, Y, Y

// Each guess leaves Y1 for the vector at offset o, and may use Y2 to Y4.
#define FROM_BASE(o) \
	VMOVDQA Y13, Y1

#define FROM_NEAR(o) \
	LOAD(o(SI)(R8*1), Y1); \
	ADD   Y1, Y1, Y1;      \
	EQUAL Y15, Y1, Y2;     \
	BLEND Y2, Y13, Y1, Y1

// A far word that is dead turns the line into a NaN, so that one test serves for both.
#define FROM_LINE(o) \
	LOAD(o(SI)(R8*1), Y1);  \
	LOAD(o(SI)(R8*2), Y2);  \
	FSUB  Y2, Y1, Y3;       \
	FADD  Y3, Y1, Y3;       \
	ADD   Y2, Y2, Y2;       \
	EQUAL Y15, Y2, Y2;      \
	VPOR  Y2, Y3, Y3;       \
	FCMP  $3, Y3, Y3, Y2;   \
	BLEND Y2, Y1, Y3, Y3;   \
	ADD   Y1, Y1, Y1;       \
	EQUAL Y15, Y1, Y2;      \
	ADD   Y3, Y3, Y3;       \
	BLEND Y2, Y13, Y3, Y1

// TAKE gathers the vector at offset o, and gives the bits of its live lanes and of its signs. Y12 is all residuals ORed.
#define TAKE(GUESS, o, live, signs) \
	GUESS(o);                               \
	LOAD(o(SI), Y0);                        \
	TOPS    Y0, signs;                      \
	ADD     Y0, Y0, Y0;                     \
	EQUAL   Y15, Y0, Y2;                    \
	TOPS    Y2, live;                       \
	SUB     Y1, Y0, Y0;                     \
	VPANDN  Y0, Y2, Y0;                     \
	VPOR    Y0, Y12, Y12;                   \
	XORL    $((1<<(32/WIDTH))-1), live;     \
	RORXL   $27, live, AX;                  \
	VMOVDQU tables_compress(R15)(AX*1), Y1; \
	VPERMD  Y0, Y1, Y0;                     \
	VMOVDQU Y0, (DI);                       \
	POPCNTL AX, AX;                         \
	LEAQ    (DI)(AX*WIDTH), DI

#define TAKE_ALL(GUESS, label) \
label:                                  \
	PREFETCHT0 4096(SI);                \
	TAKE(GUESS, 0, R10, R11);           \
	WIDE_ONLY(TAKE(GUESS, 32, R12, R13)); \
	WIDE_ONLY(JOIN(R10, R12));          \
	WIDE_ONLY(JOIN(R11, R13));          \
	MOVB R10, block_live(BX)(CX*1);     \
	MOVB R11, block_signs(BX)(CX*1);    \
	ADDQ $(8*WIDTH), SI;                \
	INCQ CX;                            \
	CMPQ CX, R9;                        \
	JLT  label;                         \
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
	WALK
	JEQ   near
	JGT   line
	TAKE_ALL(FROM_BASE, base)
	TAKE_ALL(FROM_NEAR, near)
	TAKE_ALL(FROM_LINE, line)

done:
	LEAQ block_residuals(BX), AX
	SUBQ AX, DI
	SHRQ $(LOG_BITS-3), DI
	MOVQ DI, block_count(BX)
	FOLD(Y12, X12)
	MOVQ AX, all+32(FP)
	VZEROUPPER
	RET

// PUT makes the vector at offset o from the bits of its live lanes and of its signs, each times 32. Y12 is the sign bit.
#define PUT(GUESS, o, live, signs) \
	GUESS(o);                                   \
	VMOVDQU tables_expand(R15)(live*1), Y2;     \
	VPERMD  (DI), Y2, Y0;                       \
	ADD     Y1, Y0, Y0;                         \
	BLEND   Y2, Y0, Y15, Y0;                    \
	RIGHT   $1, Y0, Y0;                         \
	VPAND   tables_expand(R15)(signs*1), Y12, Y2; \
	VPOR    Y2, Y0, Y0;                         \
	VPSHUFB Y14, Y0, Y0;                        \
	VMOVDQU Y0, o(SI);                          \
	POPCNTL live, live;                         \
	LEAQ    (DI)(live*WIDTH), DI

// SPLIT undoes JOIN, for bits that are times 32.
#define SPLIT(low, high) \
	RORXL $4, low, high;  \
	ANDL  $(15*32), high; \
	ANDL  $(15*32), low

#define PUT_ALL(GUESS, label) \
label:                                    \
	PREFETCHT0 2048(SI);                  \
	MOVBLZX block_live(BX)(CX*1), R10;    \
	MOVBLZX block_signs(BX)(CX*1), R11;   \
	SHLL    $5, R10;                      \
	SHLL    $5, R11;                      \
	WIDE_ONLY(SPLIT(R10, R12));           \
	WIDE_ONLY(SPLIT(R11, R13));           \
	PUT(GUESS, 0, R10, R11);              \
	WIDE_ONLY(PUT(GUESS, 32, R12, R13));  \
	ADDQ    $(8*WIDTH), SI;               \
	INCQ    CX;                           \
	CMPQ    CX, R9;                       \
	JLT     label;                        \
	VZEROUPPER;                           \
	RET

TEXT SCATTER(SB), NOSPLIT, $0-32
	BEGIN
	EQUAL Y12, Y12, Y12
	LEFT  $(8*WIDTH-1), Y12, Y12
	WALK
	JEQ   near
	JGT   line
	PUT_ALL(FROM_BASE, base)
	PUT_ALL(FROM_NEAR, near)
	PUT_ALL(FROM_LINE, line)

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

// Y2 is the sum of the earlier vectors.
TEXT ACCUMULATE(SB), NOSPLIT, $0-8
	BEGIN
	MOVQ    block_count(BX), CX
	VMOVDQU tables_last(R15), Y3
	VPXOR   Y2, Y2, Y2

next:
	VMOVDQU    (DI), Y0
	NARROW_ONLY(RUN(4))
	RUN(8)
	VPSHUFD    $LAST_OF_HALF, Y0, Y1
	VPERM2I128 $0x08, Y1, Y1, Y1
	ADD        Y1, Y0, Y0
	VPERMD     Y0, Y3, Y1
	ADD        Y2, Y0, Y0
	ADD        Y1, Y2, Y2
	VMOVDQU    Y0, (DI)
	ADDQ       $32, DI
	SUBQ       $(32/WIDTH), CX
	JGT        next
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
	ADDQ $tables_lengths, R15; \
	VMOVQ block_shift(BX), X14

// PLACE sets AX to the row's offset, and DX to the entry for the bits that are used of it.
#define PLACE \
	MOVL R8, AX;             \
	SHRL $LOG_BITS, AX;      \
	ANDL $-32, AX;           \
	MOVL R8, DX;             \
	ANDL $(256*WIDTH-32), DX

// EDGES sets in Y each bit of the vector at offset o that differs from the one below it.
#define EDGES(o, Y) \
	VMOVDQU o(DI), Y3; \
	ADD     Y3, Y3, Y; \
	VPXOR   Y3, Y, Y

#define MORE_EDGES \
	EDGES(32, Y1); \
	VPOR Y1, Y0, Y0

TEXT MEASURE(SB), NOSPLIT, $0-40
	BEGIN
	MOVQ out_base+8(FP), SI
	GROUPS
	MOVQ block_shift(BX), CX
	DECQ CX

next:
	EDGES(0, Y0)
	WIDE_ONLY(MORE_EDGES)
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
