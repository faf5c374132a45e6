// Package s3key reads and writes the file that holds an access key for S3. A shell can take it as variables.
package s3key

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"

	"ledgerline/internal/daemon/pki"
)

const (
	// FileName is the file's, beside a client's configuration or in the folder of `up`.
	FileName = "s3.env"
	// Region is the one that the front end reports. It takes a signature for any.
	Region = "us-east-1"
)

// Key is an access key with its secret. Only `up` knows the Endpoint.
type Key struct{ ID, Secret, Endpoint string }

// New draws a key.
func New() Key { return Key{ID: "LL" + rand.Text()[:18], Secret: rand.Text() + rand.Text()[:14]} }

// Read reads what Write wrote.
func Read(path string) (Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Key{}, err
	}
	values := map[string]string{}
	for line := range strings.FieldsSeq(string(text)) {
		name, value, _ := strings.Cut(line, "=")
		values[name] = value
	}
	k := Key{ID: values["AWS_ACCESS_KEY_ID"], Secret: values["AWS_SECRET_ACCESS_KEY"], Endpoint: values["AWS_ENDPOINT_URL"]}
	if k.ID == "" || k.Secret == "" {
		return Key{}, fmt.Errorf("%s lacks an access key or its secret", path)
	}
	return k, nil
}

// Variables has a line for each.
func (k Key) Variables() string {
	text := fmt.Sprintf("AWS_REGION=%s\nAWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n", Region, k.ID, k.Secret)
	if k.Endpoint == "" {
		return text
	}
	return "AWS_ENDPOINT_URL=" + k.Endpoint + "\n" + text
}

// Write replaces the file with one that only its owner can read.
func (k Key) Write(path string) error { return pki.WritePrivate(path, []byte(k.Variables())) }
