#include "textflag.h"

#define LINE_BYTES 64

// func ask(start unsafe.Pointer, bytes int)
TEXT ·ask(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ bytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-LINE_BYTES, AX

line:
	PREFETCHT0 (AX)
	ADDQ       $LINE_BYTES, AX
	CMPQ       AX, BX
	JB         line
	RET
