//go:build !amd64

package mount

// No call has these numbers.
const sysAccess, sysRename = -2, -3
