#include "textflag.h"

// func loadLines(start, end uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ end+8(FP), BX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        next
	RET

// func ownLines(start, end uintptr)
TEXT ·ownLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ end+8(FP), BX

next:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        next
	RET

// func OwnLines(addresses []uintptr)
TEXT ·OwnLines(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), BX
	MOVQ addresses_len+8(FP), CX
	LEAQ (BX)(CX*8), CX
	JMP  check

next:
	MOVQ (BX), AX
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	ADDQ $8, BX

check:
	CMPQ BX, CX
	JCS  next
	RET
