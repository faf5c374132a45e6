package blob

import (
	"cmp"
	"errors"
	"net/http"
	"os"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// findCredentials takes keys from the environment, a profile or a role, in that order. A source that is
// set up and broken is an error. Requests go unsigned only if none is set up.
func findCredentials() (*credentials.Credentials, error) {
	environment := credentials.NewEnvAWS()
	keys, _ := environment.GetWithContext(nil) // it cannot fail
	if isWhole(keys) {
		return environment, nil
	}
	if keys.AccessKeyID != "" || keys.SecretAccessKey != "" {
		return nil, errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set")
	}

	name := os.Getenv("AWS_PROFILE")
	found, err := profileCredentials(cmp.Or(name, "default"))
	isAbsent := name == "" && errors.Is(err, errNoProfile)
	role := findRole(keysClient())
	switch {
	case role != nil && (isAbsent || errors.Is(err, errNoKeys)):
		return credentials.New(role), nil
	case isAbsent:
		return credentials.NewStatic("", "", "", credentials.SignatureAnonymous), nil
	}
	return found, err
}

// profileCredentials fails unless a profile gives keys now.
func profileCredentials(name string) (*credentials.Credentials, error) {
	found := credentials.New(&profile{name: name})
	_, err := found.GetWithContext(&credentials.CredContext{Client: keysClient()})
	return found, err
}

// keysClient has a limit of its own, since the library lets no context end a request for keys.
func keysClient() *http.Client { return &http.Client{Timeout: stallTime / 6} }

func isWhole(keys credentials.Value) bool {
	return keys.AccessKeyID != "" && keys.SecretAccessKey != ""
}

// findRole returns the role of the pod, container or instance, if the environment names one.
func findRole(client *http.Client) *credentials.IAM {
	direct := &http.Client{Timeout: client.Timeout, Transport: &http.Transport{DisableKeepAlives: true}} // no proxy may see these keys
	// An instance's role gains a bucket with no stored key, which is no gain that was measured. It is off so that no program asks a
	// metadata service unbidden. Turn it on, on an instance that has a role, by naming that service's address
	// (journal/bucket-faults.md).
	instance := strings.TrimSuffix(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), "/")
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return &credentials.IAM{Client: client, Endpoint: os.Getenv("AWS_ENDPOINT_URL_STS")}
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		return &credentials.IAM{Client: direct}
	case instance != "" && !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true"):
		// An instance's role spares it stored keys, so set the variable on EC2. It has no default, since elsewhere
		// the usual address is silent, or anybody's on the local network (journal/bucket-faults.md).
		return &credentials.IAM{Client: direct, Endpoint: instance}
	}
	return nil
}
