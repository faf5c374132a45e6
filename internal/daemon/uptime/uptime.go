// Package uptime is the clock by which a holder vouches for a lease, and a monitor
// notices a suspension. Unlike Go's monotonic clock, it runs on while the machine is suspended.
package uptime
