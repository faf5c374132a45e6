package blob

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// noDefaultProfile is the library's error for files that lack that profile. It has no type.
const noDefaultProfile = `section "default" does not exist`

// findCredentials takes keys from the environment, a profile or a role, in that order. A source that is
// set up and broken is an error. Requests go unsigned only if none is set up.
func findCredentials() (*credentials.Credentials, error) {
	client := &http.Client{Timeout: stallTime / 6} // the library lets no context end a request for keys
	asking := &credentials.CredContext{Client: client}

	environment := credentials.NewEnvAWS()
	keys, _ := environment.GetWithContext(asking) // it cannot fail
	if isWhole(keys) {
		return environment, nil
	}
	if keys.AccessKeyID != "" || keys.SecretAccessKey != "" {
		return nil, errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set")
	}

	name := os.Getenv("AWS_PROFILE")
	profile := credentials.NewFileAWSCredentials("", name)
	keys, err := profile.GetWithContext(asking)
	if isWhole(keys) {
		return profile, nil
	}
	absent := name == "" && err != nil && (errors.Is(err, fs.ErrNotExist) || err.Error() == noDefaultProfile || hasNoProfileFiles())
	role := findRole(client)
	switch {
	case role != nil && (absent || err == nil):
		return credentials.New(role), nil
	case absent && os.Getenv("AWS_SHARED_CREDENTIALS_FILE") == "", absent && err.Error() == noDefaultProfile:
		return credentials.NewStatic("", "", "", credentials.SignatureAnonymous), nil
	}
	return nil, fmt.Errorf("the AWS profile %q %s", cmp.Or(name, "default"), describeProfileError(err))
}

func isWhole(keys credentials.Value) bool {
	return keys.AccessKeyID != "" && keys.SecretAccessKey != ""
}

// hasNoProfileFiles reports whether there is nowhere to look, as in a service without a home.
func hasNoProfileFiles() bool {
	return os.Getenv("HOME")+os.Getenv("AWS_CONFIG_FILE")+os.Getenv("AWS_SHARED_CREDENTIALS_FILE") == ""
}

// describeProfileError leaves out what follows a colon, where the parser quotes a line that may hold a key.
func describeProfileError(err error) string {
	if err == nil {
		return "has no keys"
	}
	if failure, isFile := errors.AsType[*fs.PathError](err); isFile {
		return "cannot be read: " + failure.Error()
	}
	reason, _, _ := strings.Cut(err.Error(), ":")
	return "is broken: " + reason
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
