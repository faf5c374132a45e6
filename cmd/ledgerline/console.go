package main

import (
	"crypto/tls"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/internal/input"
	"ledgerline/internal/tools/console"
)

type consoleOptions struct{ listen, certificate, key, passwordFile string }

func init() {
	o := new(consoleOptions)
	command := &cobra.Command{
		Use:   "console",
		Short: "Serve a read-only web page of the seats, pool, load and ejections",
		Long: `Serve a read-only web page of the seats, the pool, the load and the ejections.

It shows what the configured client may see. On loopback the page is only for root and the
user who started it. Any other address needs TLS and a password, which goes with any user name.`,
		Example:           "  ledgerline console --listen :8443 --tls-certificate site.pem --tls-key site.key --password-file secret",
		GroupID:           operatorGroup,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(command *cobra.Command, _ []string) error { return o.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&o.listen, "listen", "127.0.0.1:0", "the `ADDRESS` to serve at; port 0 is any that is free")
	flags.StringVar(&o.certificate, "tls-certificate", "", "the PEM `FILE` of a certificate that browsers trust")
	flags.StringVar(&o.key, "tls-key", "", "the PEM `FILE` of its key")
	flags.StringVar(&o.passwordFile, "password-file", "", "the `FILE` that holds the password")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key", "password-file")
	root.AddCommand(command)
}

func (o *consoleOptions) run(command *cobra.Command) error {
	config, _, err := loadConfig()
	if err != nil {
		return err
	}
	lock, err := o.lock()
	if err != nil {
		return err
	}
	endpoint, err := console.Listen(o.listen, lock)
	if err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "console:", endpoint.URL())
	return console.Run(command.Context(), endpoint, config)
}

// lock returns nil if none was asked for.
func (o *consoleOptions) lock() (*console.Lock, error) {
	if o.passwordFile == "" {
		return nil, nil
	}
	password, err := input.ReadText(o.passwordFile)
	if err != nil {
		return nil, err
	}
	chain, err := input.ReadText(o.certificate)
	if err != nil {
		return nil, err
	}
	key, err := input.ReadText(o.key)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	return &console.Lock{Certificate: certificate, Password: strings.TrimSpace(string(password))}, err
}
