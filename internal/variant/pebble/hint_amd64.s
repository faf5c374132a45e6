#include "textflag.h"

// func hintLines(first unsafe.Pointer, sizeBytes int)
TEXT ·hintLines(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), SI
	MOVQ sizeBytes+8(FP), DI
	LEAQ (SI)(DI*1), DI

line:
	PREFETCHT0 (SI)
	ORQ        $63, SI
	INCQ       SI
	CMPQ       SI, DI
	JCS        line
	RET
