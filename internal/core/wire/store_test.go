package wire

import "testing"

func TestAStoreThatOpensOrLagsIsNotSaidToBeRebuilt(t *testing.T) {
	durable := new(Statement)
	for _, c := range []struct {
		role   Member_Role
		status *Status
		want   string
	}{
		{Member_DOWN, nil, ""},
		{Member_REBUILDING, &Status{Opening: new(Opening)}, "opening"},
		{Member_ACTIVE, &Status{Opening: new(Opening)}, "opening"},
		{Member_REBUILDING, &Status{Applied: 5}, "lagging"},
		{Member_REBUILDING, &Status{Phase: Status_WHOLE, Applied: 5, Durability: durable}, "lagging"},
		{Member_REBUILDING, &Status{Phase: Status_WHOLE, Applied: 5, Durability: durable, Stranded: true}, "stranded"},
		{Member_REBUILDING, &Status{Phase: Status_REBUILDING, Applied: 5, Progress: new(Progress)}, "rebuilding"},
		{Member_REBUILDING, &Status{Phase: Status_WHOLE, Applied: 5}, "flushing"},
		{Member_STANDBY, &Status{Phase: Status_WHOLE, Applied: 5, Durability: durable}, "current"},
	} {
		if got := (&Member{Role: c.role, Status: c.status}).Store(); got != c.want {
			t.Errorf("%v with {%v} is %q, want %q", c.role, c.status, got, c.want)
		}
	}
}
