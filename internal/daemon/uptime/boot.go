package uptime

import (
	"bytes"
	"os"
)

// Boot names this start of the machine. It is empty where the system does not say.
func Boot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(id))
}
