// Ledgerline-s3 serves a Ledgerline cluster's tree over S3.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/release"
	"ledgerline/internal/front/s3"
	"ledgerline/internal/input"
)

type options struct {
	s3.Options
	address, metrics string
	confineTo        []string
}

func main() {
	o := options{Options: s3.Options{LongestTerm: 366 * 24 * time.Hour}}
	command := &cobra.Command{
		Use:   "ledgerline-s3 --keys DIR",
		Short: "Serve a Ledgerline cluster over S3",
		Long: `Serve a Ledgerline cluster over S3, in the foreground, until SIGINT or SIGTERM.

DIR has a folder from "ledgerline cert issue --s3" for each access key, and is read again while it runs.
It prints "ready:" and its address once it takes requests. ` + s3.HealthPath + ` there answers 200 while the cell and the store do.`,
		Version:      release.Name,
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE:         func(command *cobra.Command, _ []string) error { return o.run(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&o.Keys, "keys", "", "the folder of access keys")
	flags.StringVar(&o.address, "listen", "127.0.0.1:9000", "the `ADDRESS` to serve; any but loopback needs TLS")
	flags.StringVar(&o.Certificate, "tls-certificate", "", "a PEM `FILE` with the certificate that clients are shown")
	flags.StringVar(&o.PrivateKey, "tls-key", "", "a PEM `FILE` with that certificate's key")
	flags.StringVar(&o.metrics, "metrics", "", "an `ADDRESS` at which to serve /metrics")
	flags.BoolVar(&o.Operators, "operators", false, "serve administrators' keys, for legal holds and bypass; users must not reach this instance")
	flags.StringVar(&o.Store, "store", "", "the store's `ADDRESS`, if this machine reaches it at another than the cluster's")
	flags.Var((*input.Period)(&o.LongestTerm), "longest-term", `what "ledgerline quota longest-term" has set`)
	flags.StringArrayVar(&o.confineTo, "confine-to", nil, "give up all files but the keys, the system's and those in this `FOLDER`; it can be repeated")
	command.MarkFlagRequired("keys")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (o *options) run(ctx context.Context) error {
	scheme := "https"
	if o.Certificate == "" {
		scheme = "http"
		address, err := net.ResolveTCPAddr("tcp", o.address)
		if err != nil {
			return err
		}
		if !address.IP.IsLoopback() {
			return errors.New("an address other than loopback needs --tls-certificate and --tls-key")
		}
	}
	var server *s3.Server
	o.Listening = func(address net.Addr) {
		fmt.Printf("ready: %s://%s\n", scheme, address)
		go server.Health() // that logs what is wrong, and warns of a folder store
	}
	server, err := s3.New(o.Options)
	if err == nil && len(o.confineTo) > 0 {
		err = confine(o.Keys, o.confineTo)
	}
	if err == nil && o.metrics != "" {
		err = serveMetrics(o.metrics, server.Metrics())
	}
	if err != nil {
		return err
	}
	return server.Serve(ctx, o.address)
}

func serveMetrics(address string, metrics http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", metrics)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	go func() { log.Print("metrics are no longer served: ", server.Serve(listener)) }()
	return nil
}
