#include "textflag.h"

// Y0 to Y3 hold the words A to D of all lanes, Y4 to Y7 their values before the block, and Y16 to Y31 the block's 16 words.

// LOAD_WORDS transposes the four words at offset in each lane's block into w0 to w3.
#define LOAD_WORDS(offset, w0, w1, w2, w3) \
	VMOVDQU offset(R8)(AX*1), X8; VINSERTI128 $1, offset(R12)(AX*1), Y8, Y8; \
	VMOVDQU offset(R9)(AX*1), X9; VINSERTI128 $1, offset(R13)(AX*1), Y9, Y9; \
	VMOVDQU offset(R10)(AX*1), X10; VINSERTI128 $1, offset(BX)(AX*1), Y10, Y10; \
	VMOVDQU offset(R11)(AX*1), X11; VINSERTI128 $1, offset(SI)(AX*1), Y11, Y11; \
	VPUNPCKLDQ Y9, Y8, Y12; VPUNPCKLDQ Y11, Y10, Y13; VPUNPCKHDQ Y9, Y8, Y8; VPUNPCKHDQ Y11, Y10, Y10; \
	VPUNPCKLQDQ Y13, Y12, w0; VPUNPCKHQDQ Y13, Y12, w1; VPUNPCKLQDQ Y10, Y8, w2; VPUNPCKHQDQ Y10, Y8, w3

// The truth tables of the functions of RFC 1321, indexed by the bits of d, b and c.
#define F 0xb8
#define G 0xca
#define H 0x96
#define I 0x65

// STEP computes a = b + (a + function(b, c, d) + word + sines[index]) <<< shift.
#define STEP(function, a, b, c, d, word, index, shift) \
	VPADDD.BCST (4*(index))(DX), word, Y14; VPADDD Y14, a, a; \
	VMOVDQA d, Y14; VPTERNLOGD $function, c, b, Y14; \
	VPADDD Y14, a, a; VPROLD $shift, a, a; VPADDD b, a, a

#define FOUR_STEPS(function, index, w0, w1, w2, w3, shift0, shift1, shift2, shift3) \
	STEP(function, Y0, Y1, Y2, Y3, w0, index, shift0); STEP(function, Y3, Y0, Y1, Y2, w1, index+1, shift1); \
	STEP(function, Y2, Y3, Y0, Y1, w2, index+2, shift2); STEP(function, Y1, Y2, Y3, Y0, w3, index+3, shift3)

// func hashBlocks(state *laneState, starts *[laneCount]*byte, size int, sines *[64]uint32)
TEXT ·hashBlocks(SB), NOSPLIT, $0-32
	MOVQ state+0(FP), DI
	MOVQ starts+8(FP), SI
	MOVQ size+16(FP), CX
	MOVQ sines+24(FP), DX
	MOVQ 0(SI), R8; MOVQ 8(SI), R9; MOVQ 16(SI), R10; MOVQ 24(SI), R11
	MOVQ 32(SI), R12; MOVQ 40(SI), R13; MOVQ 48(SI), BX; MOVQ 56(SI), SI
	VMOVDQU 0(DI), Y0; VMOVDQU 32(DI), Y1; VMOVDQU 64(DI), Y2; VMOVDQU 96(DI), Y3
	XORQ AX, AX

block:
	VMOVDQA Y0, Y4; VMOVDQA Y1, Y5; VMOVDQA Y2, Y6; VMOVDQA Y3, Y7
	LOAD_WORDS(0, Y16, Y17, Y18, Y19)
	LOAD_WORDS(16, Y20, Y21, Y22, Y23)
	LOAD_WORDS(32, Y24, Y25, Y26, Y27)
	LOAD_WORDS(48, Y28, Y29, Y30, Y31)

	FOUR_STEPS(F, 0, Y16, Y17, Y18, Y19, 7, 12, 17, 22)
	FOUR_STEPS(F, 4, Y20, Y21, Y22, Y23, 7, 12, 17, 22)
	FOUR_STEPS(F, 8, Y24, Y25, Y26, Y27, 7, 12, 17, 22)
	FOUR_STEPS(F, 12, Y28, Y29, Y30, Y31, 7, 12, 17, 22)

	FOUR_STEPS(G, 16, Y17, Y22, Y27, Y16, 5, 9, 14, 20)
	FOUR_STEPS(G, 20, Y21, Y26, Y31, Y20, 5, 9, 14, 20)
	FOUR_STEPS(G, 24, Y25, Y30, Y19, Y24, 5, 9, 14, 20)
	FOUR_STEPS(G, 28, Y29, Y18, Y23, Y28, 5, 9, 14, 20)

	FOUR_STEPS(H, 32, Y21, Y24, Y27, Y30, 4, 11, 16, 23)
	FOUR_STEPS(H, 36, Y17, Y20, Y23, Y26, 4, 11, 16, 23)
	FOUR_STEPS(H, 40, Y29, Y16, Y19, Y22, 4, 11, 16, 23)
	FOUR_STEPS(H, 44, Y25, Y28, Y31, Y18, 4, 11, 16, 23)

	FOUR_STEPS(I, 48, Y16, Y23, Y30, Y21, 6, 10, 15, 21)
	FOUR_STEPS(I, 52, Y28, Y19, Y26, Y17, 6, 10, 15, 21)
	FOUR_STEPS(I, 56, Y24, Y31, Y22, Y29, 6, 10, 15, 21)
	FOUR_STEPS(I, 60, Y20, Y27, Y18, Y25, 6, 10, 15, 21)

	VPADDD Y4, Y0, Y0; VPADDD Y5, Y1, Y1; VPADDD Y6, Y2, Y2; VPADDD Y7, Y3, Y3
	ADDQ $64, AX
	CMPQ AX, CX
	JLT  block

	VMOVDQU Y0, 0(DI); VMOVDQU Y1, 32(DI); VMOVDQU Y2, 64(DI); VMOVDQU Y3, 96(DI)
	VZEROUPPER
	RET
