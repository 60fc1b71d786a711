// The kernels for words of 8 bytes.

#include "go_asm.h"
#include "textflag.h"

#define WIDTH 8
#define LOG_BITS 6
#define LAST_OF_HALF 0xee
#define TABLES ·wideTables
#define NARROW_ONLY(code)
#define WIDE_ONLY(code) code

#define ADD VPADDQ
#define SUB VPSUBQ
#define LEFT VPSLLQ
#define RIGHT VPSRLQ
#define EQUAL VPCMPEQQ
#define BROADCAST VPBROADCASTQ
#define TOPS VMOVMSKPD
#define BLEND VBLENDVPD
#define FADD VADDPD
#define FSUB VSUBPD
#define FCMP VCMPPD

#define GATHER ·gather64
#define SCATTER ·scatter64
#define DIFFERENCE ·difference64
#define ACCUMULATE ·accumulate64
#define MEASURE ·measure64
#define PACK ·pack64
#define UNPACK ·unpack64

#include "kernels_amd64.h"
