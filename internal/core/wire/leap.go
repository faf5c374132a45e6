package wire

// LeapIsOwed is View.UnmendedLeap while rounds may have been lost, and the leap has yet to be committed.
const LeapIsOwed = -1
