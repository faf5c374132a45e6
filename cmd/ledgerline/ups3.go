package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/front/mount"
	"ledgerline/internal/input/s3key"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

const (
	s3Program = "ledgerline-s3"
	// nobody is the user of a front end that root has started, since uid 0 would pass every test of a mode.
	nobody       = 65534
	s3ValidFor   = 90 * 24 * time.Hour
	s3RenewEvery = s3ValidFor / 3
)

// localS3 is the front end that `up --s3` runs. It is a process of its own, which can reach no key but its user's.
type localS3 struct {
	dir, program string
	warnings     io.Writer
	// address and store are known once it has begun. The store is empty unless it is a folder.
	address, store string
	running        sync.WaitGroup
}

func findS3(dir, programs string, warnings io.Writer) (*localS3, error) {
	program := filepath.Join(programs, s3Program)
	_, err := os.Stat(program)
	if err != nil {
		return nil, fmt.Errorf("--s3 needs %s beside ledgerline: %w", s3Program, err)
	}
	return &localS3{dir: dir, program: program, warnings: warnings}, nil
}

func (s *localS3) path(names ...string) string {
	return filepath.Join(append([]string{s.dir, "s3"}, names...)...)
}

func (s *localS3) issue() (s3key.Key, error) {
	caller := meta.Caller{Name: "s3", User: meta.User{UID: cmp.Or(uint32(os.Getuid()), nobody), GID: cmp.Or(uint32(os.Getgid()), nobody)}}
	_, key, err := deploy.Folder(s.dir).IssueForS3(caller, time.Now().Add(s3ValidFor), s.path("keys", caller.Name))
	return key, err
}

// start returns once the front end serves, and keeps it running until ctx ends. It keeps its port from an earlier start if that is free.
func (s *localS3) start(ctx context.Context) error {
	key, err := s.issue()
	err = errors.Join(err, os.MkdirAll(s.path("tmp"), 0o700), s.findStore(ctx))
	if err != nil {
		return err
	}
	variables := filepath.Join(s.dir, s3key.FileName)
	former, _ := s3key.Read(variables) // there is none at first
	const anyPort = "127.0.0.1:0"
	s.address = cmp.Or(strings.TrimPrefix(former.Endpoint, "http://"), anyPort)
	ended, err := s.launch(ctx)
	if err != nil && s.address != anyPort {
		s.address = anyPort
		ended, err = s.launch(ctx)
	}
	if err != nil {
		return err
	}
	s.running.Go(func() { s.keep(ctx, ended) })
	key.Endpoint = "http://" + s.address
	err = checkS3Health(ctx, key.Endpoint)
	if err != nil {
		return fmt.Errorf("%w; see %s", err, s.logPath())
	}
	fmt.Fprintf(s.warnings, "s3: %s, with the key in %s\n", key.Endpoint, variables)
	return key.Write(variables)
}

func (s *localS3) findStore(ctx context.Context) error {
	config, err := client.LoadConfig(filepath.Join(s.dir, deploy.ClientConfigName))
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, config, client.Options{Patience: mount.Patience})
	if err != nil {
		return err
	}
	defer c.Close()
	where, err := blob.Where(ctx, c)
	if err == nil && filepath.IsAbs(where) {
		s.store = where
		fmt.Fprintln(s.warnings, "warning: the store is a folder, so whoever takes over the S3 front end can destroy contents, even of locked objects")
	}
	return err
}

func checkS3Health(ctx context.Context, endpoint string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/_health", nil)
	if err != nil {
		return err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return errors.New("it cannot use the cell or the store")
	}
	return nil
}

func (s *localS3) logPath() string { return filepath.Join(s.dir, "logs", "s3.log") }

// launch returns once the process takes requests, with a channel that is closed at its end.
func (s *localS3) launch(ctx context.Context) (<-chan struct{}, error) {
	log, err := os.OpenFile(s.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	printed, printing, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer printed.Close()
	command := exec.CommandContext(ctx, s.program, "--keys", s.path("keys"), "--listen", s.address, "--confine-to", s.path("tmp"))
	if s.store != "" {
		command.Args = append(command.Args, "--confine-to", s.store)
	}
	command.Env = append(os.Environ(), "TMPDIR="+s.path("tmp"))
	command.Stdout, command.Stderr = printing, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	ended := make(chan struct{})
	var failure error
	go func() {
		runtime.LockOSThread() // the end of the thread that started it would kill it
		defer close(ended)
		failure = errors.Join(command.Start(), printing.Close())
		failure = cmp.Or(failure, command.Wait())
	}()
	line, _ := bufio.NewReader(printed).ReadString('\n')
	address, isReady := strings.CutPrefix(strings.TrimSpace(line), "ready: http://")
	if !isReady {
		<-ended
		return nil, fmt.Errorf("%s did not start (%v); see %s", s3Program, failure, s.logPath())
	}
	s.address = address
	return ended, nil
}

// keep restarts the process and renews its certificate. When ctx ends it waits for the process to go.
func (s *localS3) keep(ctx context.Context, ended <-chan struct{}) {
	renewals := time.NewTicker(s3RenewEvery)
	defer renewals.Stop()
	for {
		var err error
		select {
		case <-renewals.C:
			_, err = s.issue()
		case <-ended:
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
			}
			var again <-chan struct{}
			again, err = s.launch(ctx)
			if err == nil {
				ended = again
			}
		}
		if err != nil && ctx.Err() == nil {
			fmt.Fprintln(s.warnings, "warning: S3:", err)
		}
	}
}
