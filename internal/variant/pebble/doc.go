// Package pebble is the variant that keeps its records in Pebble, an LSM tree.
//
// The store has two tiers, each a database with a mark of its own. The durable
// tier (durable.go) holds entries, inodes, xattrs and events, record by record.
// The live tier (live.go) holds the globals, sessions, leases, handles and retry
// records in memory, and writes a snapshot of them every few seconds.
// The durable tier gathers checkpoints in memory (generation.go) and has Pebble ingest
// and compact them, at a pace that spares the disk (disk.go). It reads Pebble's files
// itself (view.go), many keys at a time (lookup.go), and maps the busiest (mapping.go).
//
// The machine keeps the live tables in hash maps, and their timers in a
// hierarchical wheel (wheel.go). It reaches the durable tables through one
// hashed cache (cache.go), which also holds its changes until they are stored,
// and whole routes to directories (route.go). Prefetch leaves Apply and Read what
// it found at each path (resolution.go) and ready pages of listings (page.go),
// which they check against a table of recent changes (revisions.go). Routes,
// resolutions and pages lie in tables that take no lock (memo.go).
package pebble
