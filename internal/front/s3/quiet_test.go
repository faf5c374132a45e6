package s3

import "time"

// Every copy is long for a server that runs within a test's own process.
func init() { quietFor = time.Millisecond }
