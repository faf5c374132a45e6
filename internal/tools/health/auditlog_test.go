package health

import (
	"strings"
	"testing"
)

func TestAnAuditLogThatIsBehindRaisesAnAlarm(t *testing.T) {
	for log, want := range map[AuditLog]string{
		{Recording: true, LagSeconds: 40, Pages: 10, Limit: 100}:  "",
		{Recording: true, LagSeconds: 121, Pages: 10, Limit: 100}: "121 s and 10 pages behind",
		{Recording: true, Pages: 51, Limit: 100}:                  "51 pages behind",
		{Recording: true, Pages: 100, Limit: 100}:                 "is full",
		{LagSeconds: 500, Pages: 10, Limit: 100}:                  "500 s",
	} {
		var c Cell
		c.addAuditLog(&log)
		if got := strings.Join(c.Alarms, ""); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%+v raises %q, want %q", log, got, want)
		}
	}
}
