#include "textflag.h"

// func warmBytes(from unsafe.Pointer, length uintptr)
// It fetches into the second level of cache, which can wait for more lines at once
// than the first.
TEXT ·warmBytes(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ length+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

line:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         line
	RET
