//go:build race

package sim

const seedsPerCore = 1
