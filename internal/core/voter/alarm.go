package voter

import (
	"slices"
	"strings"

	"ledgerline/internal/core/node"
)

// alarmTicks is how long a monitor's alarm stands unless it is repeated.
const alarmTicks = node.Second / 2

// alarm is one monitor's word on why it has no leader. A voter keeps the latest of each, in the order of their IDs.
type alarm struct {
	monitor string
	text    string
	at      node.Ticks
}

func (v *Voter) alarmed(monitor, text string) {
	v.alarms = slices.DeleteFunc(v.alarms, func(a alarm) bool { return a.monitor == monitor })
	v.alarms = append(v.alarms, alarm{monitor: monitor, text: text, at: v.ticks})
	slices.SortFunc(v.alarms, func(a, b alarm) int { return strings.Compare(a.monitor, b.monitor) })
}

func (v *Voter) standingAlarms() []alarm {
	return slices.DeleteFunc(slices.Clone(v.alarms), func(a alarm) bool { return v.ticks-a.at > alarmTicks })
}

// MonitorAlarms returns what the monitors that have no leader say of that.
func (v *Voter) MonitorAlarms() (texts []string) {
	for _, a := range v.standingAlarms() {
		texts = append(texts, a.text)
	}
	return texts
}
