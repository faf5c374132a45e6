//go:build known

package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"ledgerline/meta"
)

// To fill a disk would take too long. So this writes some of it, and then asks whether any limit would stop the rest.
func TestOneUserCannotFillTheDisks(t *testing.T) {
	const mebibytes = 64
	c := startCellOfUsers(t, smallCell...)
	mallory := c.user("mallory", 1000)
	const files = mebibytes << 20 / meta.MaxXattrValue / meta.MaxXattrs
	for i := range files {
		mallory.do(fileRequest(fmt.Sprint(i), 1))
	}
	err := sendPipelined(patientContext(t), mallory.Go, files*meta.MaxXattrs, 8, func(i int) meta.Request {
		value := make([]byte, meta.MaxXattrValue)
		rand.Read(value)
		return meta.Request{Op: meta.OpSetXattr, Path: fmt.Sprint(i % files), Name: fmt.Sprint("user.", i), Value: string(value)}
	})
	if errors.Is(err, meta.NoSpace) {
		return
	}
	setUp(t, err)
	usage := mallory.do(meta.Request{Op: meta.OpUsage}).Usage
	if usage.ByteLimit == 0 || usage.FileLimit == 0 {
		t.Errorf("one user put %d MiB on every executor's disk, and no limit stands between her and the rest of it", usage.Bytes>>20)
	}
}
