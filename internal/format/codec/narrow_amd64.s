// The kernels for words of 4 bytes.

#include "go_asm.h"
#include "textflag.h"

#define WIDTH 4
#define LOG_BITS 5
#define LAST_OF_HALF 0xff
#define TABLES ·narrowTables
#define NARROW_ONLY(code) code
#define WIDE_ONLY(code)

#define ADD VPADDD
#define SUB VPSUBD
#define LEFT VPSLLD
#define RIGHT VPSRLD
#define EQUAL VPCMPEQD
#define BROADCAST VPBROADCASTD
#define TOPS VMOVMSKPS
#define BLEND VBLENDVPS
#define FADD VADDPS
#define FSUB VSUBPS
#define FCMP VCMPPS

#define GATHER ·gather32
#define SCATTER ·scatter32
#define DIFFERENCE ·difference32
#define ACCUMULATE ·accumulate32
#define MEASURE ·measure32
#define PACK ·pack32
#define UNPACK ·unpack32

#include "kernels_amd64.h"
