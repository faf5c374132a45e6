package s3

import (
	"encoding/xml"
	"slices"
	"time"

	"github.com/versity/versitygw/s3err"

	"ledgerline/internal/front/s3/objects"
	"ledgerline/meta"
)

const (
	enabled  = "Enabled"
	dateForm = "2006-01-02T15:04:05.000Z"
)

// modeNames are by meta.RetainMode.
var modeNames = []string{"", "GOVERNANCE", "COMPLIANCE"}

var holdNames = map[bool]string{true: "ON", false: "OFF"}

type lockConfiguration struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	ObjectLockEnabled string
	Default           *defaultRetention `xml:"Rule>DefaultRetention"`
}

type defaultRetention struct {
	Mode        string
	Days, Years *int32
}

type retention struct {
	XMLName         xml.Name `xml:"Retention"`
	Mode            string
	RetainUntilDate string
}

type legalHold struct {
	XMLName xml.Name `xml:"LegalHold"`
	Status  string
}

// parseRetention takes both a mode and a date, or neither.
func parseRetention(mode, date string) (r objects.Retention, isValid bool) {
	index := slices.Index(modeNames, mode)
	until, err := time.Parse(time.RFC3339, date)
	if index <= 0 || err != nil {
		return r, mode == "" && date == ""
	}
	// Answers show milliseconds, and a lock must never be shorter than was asked.
	return objects.Retention{Mode: meta.RetainMode(index), Until: until.Add(time.Millisecond - 1).Truncate(time.Millisecond)}, true
}

func checkDate(r objects.Retention) error {
	if r.Mode == 0 {
		return nil
	}
	return objects.CheckDate(r.Until)
}

// askedLock is that in the headers of a write.
func (c *call) askedLock() (objects.Lock, error) {
	r, isValid := parseRetention(c.header("X-Amz-Object-Lock-Mode"), c.header("X-Amz-Object-Lock-Retain-Until-Date"))
	hold := c.header("X-Amz-Object-Lock-Legal-Hold")
	if !isValid || hold != "" && hold != holdNames[true] && hold != holdNames[false] {
		return objects.Lock{}, objects.BadRequest("InvalidArgument", "A retention has a mode, GOVERNANCE or COMPLIANCE, and a date. A legal hold is ON or OFF.")
	}
	return objects.Lock{Retention: r, Hold: hold == holdNames[true]}, checkDate(r)
}

func (c *call) setLock(lock objects.Lock) {
	if lock.Mode != 0 {
		c.set("x-amz-object-lock-mode", modeNames[lock.Mode])
		c.set("x-amz-object-lock-retain-until-date", lock.Until.Format(dateForm))
	}
	if lock.Hold {
		c.set("x-amz-object-lock-legal-hold", holdNames[true])
	}
}

func getLockConfiguration(c *call) (any, error) {
	b, err := c.readable()
	if err != nil {
		return nil, err
	}
	result, d := lockConfiguration{ObjectLockEnabled: enabled}, b.Default
	switch {
	case !b.Locks:
		return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
	case d.Mode != 0 && d.Years != 0:
		result.Default = &defaultRetention{Mode: modeNames[d.Mode], Years: &d.Years}
	case d.Mode != 0:
		result.Default = &defaultRetention{Mode: modeNames[d.Mode], Days: &d.Days}
	}
	return result, nil
}

func (r *defaultRetention) parse() (d objects.Default, isValid bool) {
	if r == nil {
		return d, true
	}
	index := slices.Index(modeNames, r.Mode)
	d.Mode = meta.RetainMode(index)
	if r.Days != nil {
		d.Days = *r.Days
	}
	if r.Years != nil {
		d.Years = *r.Years
	}
	return d, index > 0 && (r.Days == nil) != (r.Years == nil)
}

func putLockConfiguration(c *call) (any, error) {
	var asked lockConfiguration
	err := c.decode(&asked)
	d, isValid := asked.Default.parse()
	if err != nil || !isValid || asked.ObjectLockEnabled != enabled {
		return nil, errMalformedXML
	}
	err = c.user.CheckDefault(d)
	if err != nil {
		return nil, err
	}
	b, err := c.writable()
	if err != nil {
		return nil, err
	}
	return nil, b.SetDefault(c.ctx, d)
}

func (c *call) lock() (objects.Lock, error) {
	b, err := c.readable()
	if err != nil {
		return objects.Lock{}, err
	}
	return b.LockOf(c.ctx, c.key, c.version())
}

func getRetention(c *call) (any, error) {
	lock, err := c.lock()
	if err == nil && lock.Mode == 0 {
		err = s3err.GetAPIError(s3err.ErrNoSuchObjectLockConfiguration)
	}
	return retention{Mode: modeNames[lock.Mode], RetainUntilDate: lock.Until.Format(dateForm)}, err
}

func putRetention(c *call) (any, error) {
	var asked retention
	err := c.decode(&asked)
	r, isValid := parseRetention(asked.Mode, asked.RetainUntilDate)
	if err != nil || !isValid {
		return nil, errMalformedXML
	}
	bypass, err := c.flag(bypassHeader)
	if err == nil {
		err = checkDate(r)
	}
	if err != nil {
		return nil, err
	}
	b, err := c.writable()
	if err != nil {
		return nil, err
	}
	return nil, b.Retain(c.ctx, c.key, c.version(), r, bypass)
}

func getHold(c *call) (any, error) {
	lock, err := c.lock()
	return legalHold{Status: holdNames[lock.Hold]}, err
}

func putHold(c *call) (any, error) {
	var asked legalHold
	err := c.decode(&asked)
	if err != nil || asked.Status != holdNames[true] && asked.Status != holdNames[false] {
		return nil, errMalformedXML
	}
	b, err := c.writable()
	if err != nil {
		return nil, err
	}
	return nil, b.Hold(c.ctx, c.key, c.version(), asked.Status == holdNames[true])
}
