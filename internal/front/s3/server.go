// Package s3 speaks S3's protocol for package objects. docs/using/S3.md says what users may rely on.
//
// The library versitygw checks signatures, decodes chunked bodies, and gives the forms of headers, documents and errors.
// Its own handlers are not used, since they judge locks and permissions themselves, and only the cell may (journal/s3-front-end.md).
package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/iamapi"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"ledgerline/internal/front/s3/objects"
	"ledgerline/internal/input/s3key"
)

const (
	// HealthPath is no bucket's name. It needs no signature.
	HealthPath = "/_health"

	maxConnections = 10_000
	maxRequests    = 2_000
	// healthLasts keeps callers without a key from making the cell work.
	healthLasts = time.Second
)

// Options say whom a server serves, and where.
type Options struct {
	// Keys is a folder with a subfolder from `cert issue --s3` for each access key.
	Keys string
	// Operators lets it hold administrators' keys.
	Operators bool
	// Certificate and PrivateKey are PEM files. Without them there is no TLS.
	Certificate, PrivateKey string
	// Store is the store's address, if this machine reaches it at another than the cluster's.
	Store string
	// LongestTerm is what `ledgerline quota longest-term` has set.
	LongestTerm time.Duration
	// Listening is told the address once requests are taken.
	Listening func(net.Addr)
}

// Server is one front end. Any number can serve a cluster at once.
type Server struct {
	options Options
	keys    *keyring
	api     *s3api.S3ApiServer
	// root is the key that the library insists on. Nobody learns it.
	root middlewares.RootUserConfig

	registry *prometheus.Registry
	answers  *prometheus.CounterVec
	seconds  *prometheus.HistogramVec

	warnOfFolder sync.Once
	health       struct {
		sync.Mutex
		checkedAt time.Time
		err       error
	}
}

// New fails if the folder of keys has one that the server may not hold.
func New(options Options) (*Server, error) {
	s := &Server{
		options: options, keys: &keyring{options: options}, root: middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()},
		registry: prometheus.NewRegistry(),
		answers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "ledgerline_s3_requests_total", Help: "Requests, by S3's action and the answer's status.",
		}, []string{"action", "status"}),
		seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ledgerline_s3_request_seconds", Help: "The time until an answer begins.", Buckets: prometheus.ExponentialBuckets(0.001, 3, 11),
		}, []string{"action"}),
	}
	s.registry.MustRegister(s.answers, s.seconds, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	err := s.keys.reread()
	if err != nil {
		return nil, err
	}
	settings := []s3api.Option{
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithConcurrencyLimiter(maxConnections, maxRequests),
		s3api.WithRoute(http.MethodGet, HealthPath, s.answerHealth), s3api.WithMiddleware("/", s.answer),
		s3api.WithOnListenAddrs(func(addresses []net.Addr) { options.Listening(addresses[0]) }),
	}
	if options.Certificate != "" {
		certificates := iamapi.NewCertStorage()
		err = certificates.SetCertificate(options.Certificate, options.PrivateKey)
		if err != nil {
			return nil, err
		}
		settings = append(settings, s3api.WithTLS(certificates))
	}
	s.api, err = s3api.New(backend.BackendUnsupported{}, s.root, s3key.Region, s.keys, nil, nil, nil, nil, settings...)
	return s, err
}

// Serve answers at an address until ctx ends, and then gives the requests that are under way ten seconds.
func (s *Server) Serve(ctx context.Context, address string) error {
	ended := make(chan error, 1)
	go func() { ended <- s.api.ServeMultiPort([]string{address}) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return s.api.ShutDown()
	}
}

// Metrics serves them in Prometheus's form.
func (s *Server) Metrics() http.Handler {
	return promhttp.HandlerFor(s.registry, promhttp.HandlerOpts{})
}

// Health fails unless some key can reach the cell and the store.
func (s *Server) Health() error {
	s.health.Lock()
	defer s.health.Unlock()
	if time.Since(s.health.checkedAt) < healthLasts {
		return s.health.err
	}
	err := errors.New("the folder of keys has none")
	for _, h := range s.keys.all() {
		var user *objects.User
		user, err = s.connect(h)
		if err == nil {
			err = user.Ping(context.Background())
		}
		if err == nil || objects.Explain(err).StatusCode() != http.StatusForbidden { // one revoked key says nothing of the others
			break
		}
	}
	if err != nil && s.health.err == nil {
		log.Print("not healthy: ", err)
	}
	s.health.checkedAt, s.health.err = time.Now(), err
	return err
}

func (s *Server) answerHealth(c fiber.Ctx) error {
	if s.Health() != nil {
		return c.SendStatus(http.StatusServiceUnavailable)
	}
	return c.SendStatus(http.StatusOK)
}

func (s *Server) connect(h *holder) (*objects.User, error) {
	user, err := h.connect(context.Background(), s.options)
	if err == nil && !strings.Contains(user.StoreAddress(), "://") {
		s.warnOfFolder.Do(func() {
			log.Print("warning: the store is a folder, so whoever takes over this front end can destroy the contents of locked objects; " +
				"compliance needs a bucket store with the policy of docs/operating/STORE.md")
		})
	}
	return user, err
}

func (s *Server) answer(request fiber.Ctx) error {
	began := time.Now()
	c := &call{http: request, ctx: context.Background(), action: "Unknown", status: http.StatusOK}
	document, err := s.carryOut(c)
	c.reply(document, err)
	s.answers.WithLabelValues(c.action, strconv.Itoa(c.status)).Inc()
	s.seconds.WithLabelValues(c.action).Observe(time.Since(began).Seconds())
	return nil
}

func (s *Server) carryOut(c *call) (document any, err error) {
	err = middlewares.DecodeURL(c.http)
	if err != nil {
		return nil, err
	}
	// The library's strings lie in buffers that the next request takes over.
	c.bucket, c.key, _ = strings.Cut(strings.TrimPrefix(strings.Clone(c.http.Path()), "/"), "/")
	r := routeOf(c)
	c.action = r.action
	c.user, err = s.authenticate(c.http, r.body == contents)
	if err == nil {
		err = r.check(c)
	}
	if err != nil {
		return nil, err
	}
	return r.handle(c)
}

func (s *Server) authenticate(request fiber.Ctx, hasContents bool) (*objects.User, error) {
	if !utils.IsPresignedURLAuth(request) && request.Get("Authorization") == "" {
		return nil, objects.Denied("Every request must be signed.")
	}
	utils.ContextKeyAnyRegion.Set(request, true)
	err := middlewares.VerifyPresignedV4Signature(s.root, s.keys, s3key.Region, hasContents)(request)
	if err == nil {
		err = middlewares.VerifyV4Signature(s.root, s.keys, s3key.Region, hasContents, true, false)(request)
	}
	if err != nil {
		return nil, err
	}
	account, _ := utils.ContextKeyAccount.Get(request).(auth.Account)
	h := s.keys.find(account.Access)
	if h == nil {
		return nil, s3err.GetAPIError(s3err.ErrInvalidAccessKeyID)
	}
	user, err := s.connect(h)
	if err != nil {
		return nil, fmt.Errorf("connecting for the key %s: %w", h.key.ID, err)
	}
	return user, nil
}
