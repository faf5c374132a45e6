package logcheck

// TakesAWord reports whether Waive would end the wait.
func (c *Check) TakesAWord() bool { return c.stuck() }
