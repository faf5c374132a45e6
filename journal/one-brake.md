# One brake
