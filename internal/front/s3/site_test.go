package s3_test

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"ledgerline/client"
	"ledgerline/internal/input/s3key"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/s3model"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

// programs is what `make build` has filled. These tests run the programs as users do.
var programs, _ = filepath.Abs("../../../bin")

var ctx = context.Background()

var uids = map[s3model.User]uint32{s3model.Alice: 1001, s3model.Bob: 1002}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// check ends the run where a test's setting cannot be made. Each process that a test starts dies with it.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

// site is a cell with two front ends for users, and one for operators.
type site struct {
	t       *testing.T
	dir     string
	cell    *cell.Cell
	admin   *client.Session
	keys    map[s3model.User]s3key.Key
	fronts  [2]*front
	private *front
}

func newSite(t *testing.T) *site {
	if os.Geteuid() != 0 {
		t.Skip("its mounts need root")
	}
	syscall.Umask(0o022)
	s := &site{t: t, dir: t.TempDir(), keys: map[s3model.User]s3key.Key{s3model.Stranger: s3key.New()}}
	check(os.Mkdir(s.path("cell"), 0o700))
	s.cell = must(cell.Start(ctx, cell.Options{Dir: s.path("cell"), Programs: filepath.Join(programs, "faults"), Args: []string{"--executor-memory", "512MiB"}}))
	t.Cleanup(func() {
		s.cell.Stop()
		celltest.KeepLogs(t, s.dir)
	})
	c := must(client.Dial(ctx, must(client.LoadConfig(s.cell.Config())), client.Options{Patience: time.Minute}))
	t.Cleanup(c.Close)
	s.admin = must(c.OpenSession(ctx, time.Minute))
	for user, uid := range uids {
		s.issue(user, "keys", meta.Caller{User: meta.User{UID: uid, GID: uid}})
	}
	s.issue(s3model.Operator, "operators", meta.Caller{Admin: true})
	s.fronts = [2]*front{s.startFront("--keys", s.path("keys")), s.startFront("--keys", s.path("keys"))}
	s.private = s.startFront("--keys", s.path("operators"), "--operators")
	return s
}

func (s *site) path(names ...string) string {
	return filepath.Join(append([]string{s.dir}, names...)...)
}

func (s *site) issue(user s3model.User, folder string, caller meta.Caller) {
	caller.Name = string(user)
	_, key, err := deploy.Folder(s.cell.Deployment()).IssueForS3(caller, time.Now().Add(24*time.Hour), s.path(folder, caller.Name))
	check(err)
	s.keys[user] = key
}

func program(name string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(programs, name), args...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	return command
}

// ledgerline runs a command as the administrator.
func (s *site) ledgerline(args ...string) (string, error) {
	printed, err := program("ledgerline", append(args, "--config", s.cell.Config())...).CombinedOutput()
	return string(printed), err
}

// awaitReady starts a program, and returns what follows "ready:" in what it prints.
func awaitReady(command *exec.Cmd) string {
	lines := bufio.NewScanner(must(command.StdoutPipe()))
	check(command.Start())
	for lines.Scan() {
		rest, isReady := strings.CutPrefix(lines.Text(), "ready: ")
		if isReady {
			return rest
		}
	}
	panic(fmt.Sprint(command.Args, " ended before it was ready: ", command.Wait()))
}

// front is a front end that can be killed and replaced.
type front struct {
	start    func() *exec.Cmd
	process  *exec.Cmd
	endpoint atomic.Pointer[string]
}

func (s *site) startFront(args ...string) *front {
	check(os.MkdirAll(s.path("logs"), 0o700))
	log := must(os.CreateTemp(s.path("logs"), "s3-"))
	f := &front{start: func() *exec.Cmd {
		command := program("ledgerline-s3", append(args, "--listen", "127.0.0.1:0")...)
		command.Stderr = log
		return command
	}}
	f.replace()
	s.t.Cleanup(func() {
		kill(f.process)
		log.Close()
	})
	return f
}

// replace kills the process once its successor is ready, so that only requests which are under way get no answer.
func (f *front) replace() {
	former := f.process
	f.process = f.start()
	f.endpoint.Store(new(awaitReady(f.process)))
	if former != nil {
		kill(former)
	}
}

func kill(process *exec.Cmd) {
	process.Process.Kill()
	process.Wait()
}

// mount returns the folder of a new one, in which every user acts as herself.
func (s *site) mount(name string) string {
	dir := s.path(name)
	check(errors.Join(os.Mkdir(dir, 0o700), os.Chmod(filepath.Dir(s.dir), 0o711)))
	command := program("ledgerline", "mount", dir, "--config", s.cell.Config())
	awaitReady(command)
	s.t.Cleanup(func() {
		command.Process.Signal(syscall.SIGTERM)
		command.Wait()
	})
	return dir
}

// request is sent as it is written, once.
type request struct {
	method, path string
	query        url.Values
	header       map[string]string
	body         string
}

type response struct {
	*http.Response
	body string
	// code is S3's, if the answer is an error with a body.
	code string
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}, Timeout: time.Minute}

var signers sync.Map

func signerOf(key s3key.Key) (*v4.Signer, aws.Credentials) {
	signer, _ := signers.LoadOrStore(key, v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }))
	return signer.(*v4.Signer), aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

func (r request) build(endpoint string) *http.Request {
	address := endpoint + "/" + httpbinding.EscapePath(r.path, false) + "?" + strings.ReplaceAll(r.query.Encode(), "+", "%20")
	built := must(http.NewRequest(r.method, strings.TrimSuffix(address, "?"), strings.NewReader(r.body)))
	for name, value := range r.header {
		if value != "" {
			built.Header.Set(name, value)
		}
	}
	return built
}

func (r request) sign(endpoint string, key s3key.Key) *http.Request {
	built := r.build(endpoint)
	sum := sha256.Sum256([]byte(r.body))
	if built.Header.Get("X-Amz-Content-Sha256") == "" {
		built.Header.Set("X-Amz-Content-Sha256", hex.EncodeToString(sum[:]))
	}
	signer, credentials := signerOf(key)
	check(signer.SignHTTP(ctx, credentials, built, built.Header.Get("X-Amz-Content-Sha256"), "s3", s3key.Region, time.Now()))
	return built
}

func send(built *http.Request) (response, error) {
	answer, err := httpClient.Do(built)
	if err != nil {
		return response{}, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	var refusal struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	if answer.Header.Get("Content-Type") == "application/xml" {
		xml.Unmarshal(body, &refusal) // any other document leaves it empty
	}
	return response{answer, string(body), refusal.Code}, err
}

// send uses the operators' front end for the operator.
func (s *site) send(user s3model.User, f *front, r request) (response, error) {
	if user == s3model.Operator {
		f = s.private
	}
	return send(r.sign(*f.endpoint.Load(), s.keys[user]))
}
