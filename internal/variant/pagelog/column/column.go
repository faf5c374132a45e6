// Package column is an array that grows without being copied, which would hold up the serial stage once it has millions of rows.
package column

const chunkRows = 2048

// Column has rows that are numbered from 0. Its zero value is empty.
type Column[T any] struct {
	chunks []*[chunkRows]T
	rows   uint32
}

// Len returns how many rows there are.
func (c *Column[T]) Len() uint32 { return c.rows }

// At returns a row, which never moves.
func (c *Column[T]) At(row uint32) *T { return &c.chunks[row/chunkRows][row%chunkRows] }

// Grow adds a row that is zero, and returns its number.
func (c *Column[T]) Grow() uint32 {
	if c.rows%chunkRows == 0 {
		c.chunks = append(c.chunks, new([chunkRows]T))
	}
	c.rows++
	return c.rows - 1
}
