package input

import (
	"testing"
	"time"
)

func TestSizes(t *testing.T) {
	for text, want := range map[string]Bytes{
		"0": 0, "500": 500, "010": 10, "7 B": 7, "20G": 20 << 30, "20GiB": 20 << 30, "20gib": 20 << 30, "20GB": 20e9,
		"1.5K": 1536, "2048 MiB": 2 << 30, "9223372036854775807": 1<<63 - 1,
	} {
		var got, again Bytes
		err := got.Set(text)
		if err != nil || got != want || again.Set(got.String()) != nil || again != want {
			t.Errorf("%q gave %d and then %d, %v; want %d", text, got, again, err, want)
		}
	}
	for _, text := range []string{"", "G", "-1", "1,5G", "1e3", "0x10", "8E", "9223372036854775808", "5 files", "1iB"} {
		if new(Bytes).Set(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestPeriods(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"0": 0, "250ms": 250 * time.Millisecond, "6min": 6 * time.Minute, "1h30m": 90 * time.Minute, "1.5h": 90 * time.Minute,
		"30d": 30 * day, "30 days": 30 * day, "2w": 14 * day, "1d12h": 36 * time.Hour, "1y": 366 * day, "4y": 1461 * day, "10y": 3653 * day,
	} {
		var got, again Period
		err := got.Set(text)
		if err != nil || got != Period(want) || again.Set(got.String()) != nil || again != got {
			t.Errorf("%q gave %v and then %v, %v; want %v", text, got, again, err, want)
		}
	}
	for _, text := range []string{"", "30", "6m", "1y6m", "6M", "6mo", "6 months", "-1h", "1,5h", "300y", "200y200y", "1h x"} {
		if new(Period).Set(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	var short Duration
	if short.Set("10m") != nil || short != Duration(10*time.Minute) {
		t.Errorf("a duration of 10m is %v", short)
	}
}

func TestDates(t *testing.T) {
	want := time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, text := range []string{"2040-01-01", "2040-01-01T00:00:00Z", "2040-01-01 01:00:00+01:00"} {
		got, err := Date(text)
		if err != nil || !got.Equal(want) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "2040", "01/02/2040", "2040-01-01T00:00:00", "2040-02-30"} {
		_, err := Date(text)
		if err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
