package blob_test

import (
	"syscall"
	"testing"
)

func TestMain(m *testing.M) {
	syscall.Umask(0o022) // a temporary folder that its group may write is refused as a store
	m.Run()
}
