//go:build known

package test
