package api

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
)

// Receipt names a committed round of one history of a cell. A client keeps the latest that it was sent in a
// frame of KindReceipt, and shows it whenever it connects. So a gateway can tell that its cell was rolled back.
type Receipt struct {
	// Era and Began are as in Reign, and Time is the cell's at that round. All are 0 for a client that has seen none.
	Era         uint64
	Began, Time int64
}

const receiptPrefix = "ledgerline/receipt/"

// String returns the body of a frame of KindReceipt. A client offers the same text after its protocols, as it does SpareMark.
func (r Receipt) String() string {
	return fmt.Sprintf("%s%016x%016x%016x", receiptPrefix, r.Era, uint64(r.Began), uint64(r.Time))
}

// ParseReceipt reads what String returned.
func ParseReceipt(text string) (r Receipt, ok bool) {
	digits, ok := strings.CutPrefix(text, receiptPrefix)
	numbers, err := hex.DecodeString(digits)
	if !ok || err != nil || len(numbers) != 3*8 {
		return r, false
	}
	at := func(i int) uint64 { return binary.BigEndian.Uint64(numbers[8*i:]) }
	return Receipt{Era: at(0), Began: int64(at(1)), Time: int64(at(2))}, true
}
