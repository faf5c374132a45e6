//go:build !amd64

package supervisor

import "errors"

func stackOf(int) (uintptr, error) { return 0, errors.ErrUnsupported }

func isEnteringCall(int) bool { return true }

func replaceCall(int, uintptr, uintptr, uintptr) error { return errors.ErrUnsupported }
