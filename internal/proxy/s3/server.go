// Package s3 serves the S3 API on top of an object.Store and a catalog.Catalog.
//
// Server.dispatch takes each request through the same steps: parse the target, select the
// operation (route.go), authenticate (auth.go), authorize (authorize.go), refuse unsupported features
// (unsupported.go), and run the operation's handler. Errors become responses in errors.go.
package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"ecstore/internal/base/audit"
	"ecstore/internal/base/format"
	"ecstore/internal/base/timeout"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/changefeed"
	"ecstore/internal/proxy/s3/copyrun"
	"ecstore/internal/proxy/s3/httpserver"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/proxy/s3/sts"
	"ecstore/internal/proxy/transfer"
)

// DefaultRegion is the region that clients assume when none is configured.
const DefaultRegion = "us-east-1"

// Config configures a Server. Only Store and Catalog are required.
type Config struct {
	Store   object.Store
	Catalog catalog.Catalog
	// ShedEarly, if not nil, lets the frequent operations be refused before their signature is checked.
	ShedEarly func(bucketName string, isWrite bool) error
	// PaceRefusal, if not nil, is called before a SlowDown is sent, and may wait.
	PaceRefusal func()
	// PaceListing, if not nil, is called before a listing reserves memory, and may wait while client does.
	PaceListing func(bucketName string, client object.Client) error
	// Feeds is nil in a server that answers the calls of the change feed with 501.
	Feeds *changefeed.Service
	// PaceDownload, if not nil, wraps the streamed body of a GET, and may delay its bytes.
	PaceDownload func(bucketName string, body object.Body) object.Body
	// Roles are those of AssumeRoleWithWebIdentity.
	Roles sts.Roles
	// Region defaults to DefaultRegion.
	Region string
	// Domains enables virtual-hosted addressing: the host BUCKET.DOMAIN selects a bucket.
	Domains []string
	// SpoolDirectory has the meaning that it has in transfer.NewBudget.
	SpoolDirectory string
	// TLS, if not nil, makes the server speak HTTPS.
	TLS *tls.Config
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// AccessLog logs every request, for audits and debugging. It is off by default because a log
	// line costs a system call per request; see journal/http-server.md.
	AccessLog bool
	// AuditLog logs only the requests that can change something, and those that are denied.
	AuditLog bool
	// IsIsolated, if not nil, makes an error close its connection while it is true. A packet-level balancer can then choose another proxy.
	IsIsolated func() bool
	// TrustedBalancers are the networks whose X-Forwarded-For gives the log the address of a client.
	TrustedBalancers []netip.Prefix
	// BucketMetrics counts the requests and bytes of each bucket. It is off by default because it costs three lookups per request, and
	// series for every bucket on every proxy. Turn it on to attribute traffic; see journal/audit-and-quotas.md.
	BucketMetrics bool
	// Registerer, if not nil, receives the metrics.
	Registerer prometheus.Registerer
	// VersioningDelay is how long the first PutBucketVersioning of a bucket waits for its unversioned changes. It defaults to two deadlines.
	VersioningDelay time.Duration
	// Now defaults to time.Now.
	Now func() time.Time
	// IdleTimeout closes a connection without requests. It defaults to 2 minutes.
	IdleTimeout time.Duration
	// StallTimeout ends a transfer that makes no progress. It defaults to 30 seconds.
	StallTimeout time.Duration
	// HeartbeatInterval is the longest silence of a copy or a multipart completion. It defaults to
	// 10 seconds.
	HeartbeatInterval time.Duration
}

// Server is the S3 front end of one proxy.
type Server struct {
	config   Config
	http     *httpserver.Server
	verifier *sigv4.Verifier
	metrics  *metrics
	// bucketMetrics is nil without Config.BucketMetrics.
	bucketMetrics  *bucketMetrics
	errorLog       *errorLog
	auditLogger    *slog.Logger
	requests       sync.Pool
	documentBudget *transfer.Budget
	// getStarter is the Store, or nil if that is no object.GetStarter.
	getStarter object.GetStarter
	// markerExtensions lets the concurrent stamped deletions of a bucket share one change of the catalog.
	markerExtensions singleflight.Group
	copyRuns         copyrun.Cache
	// rules maps a bucket name to its *bucketRules.
	rules    sync.Map
	sessions sts.Cache
}

// NewServer returns a Server that is ready for Serve.
func NewServer(config Config) *Server {
	config.Region = cmp.Or(config.Region, DefaultRegion)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.HeartbeatInterval = cmp.Or(config.HeartbeatInterval, 10*time.Second)
	config.VersioningDelay = cmp.Or(config.VersioningDelay, 2*protocol.DefaultTiming.GetDeadlineWait())
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Domains = normalizeDomains(config.Domains)
	s := &Server{
		config: config, verifier: sigv4.NewVerifier(config.Region),
		metrics: newMetrics(config.Registerer), errorLog: newErrorLog(config.Logger),
		auditLogger:    audit.NewLogger(config.Logger, config.AccessLog || config.AuditLog),
		documentBudget: transfer.NewBudget(documentMemory, config.SpoolDirectory),
	}
	if config.BucketMetrics {
		s.bucketMetrics = newBucketMetrics(config.Registerer)
	}
	s.getStarter, _ = config.Store.(object.GetStarter)
	s.requests.New = func() any { return new(request) }
	s.http = httpserver.NewServer(httpserver.Config{
		Handler: s.serveExchange, TLS: config.TLS, Logger: config.Logger,
		IdleTimeout:  cmp.Or(config.IdleTimeout, 2*time.Minute),
		StallTimeout: cmp.Or(config.StallTimeout, timeout.ClientStall),
	})
	return s
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error { return s.http.Serve(listener) }

// CheckReady fails while the server refuses new connections or all requests.
func (s *Server) CheckReady() error { return cmp.Or(s.http.CheckReady(), s.checkClusterVersion()) }

// checkClusterVersion fails while the cluster only converts its data and raises its version.
func (s *Server) checkClusterVersion() error {
	return s.config.Store.GetClusterVersion().Require(format.MinOperational, "serving requests")
}

// Shutdown waits for the requests in progress, and closes their connections when ctx ends.
func (s *Server) Shutdown(ctx context.Context) error { return s.http.Shutdown(ctx) }

func (s *Server) serveExchange(exchange *httpserver.Exchange) {
	r := s.requests.Get().(*request)
	*r = request{Exchange: exchange, server: s, config: &s.config, id: rand.Uint64(), now: s.config.Now(), operation: unknownOperation, query: r.query[:0], budget: s.documentBudget}
	r.EndHeader(r.appendID(r.BeginHeader("x-amz-request-id")))
	s.endHandler(r, s.dispatch(r))
}

// endHandler follows a handler that has returned err. Unless that is errSuspended, it ends the request.
func (s *Server) endHandler(r *request, err error) {
	if err == errSuspended {
		return
	}
	err = r.explainAbandonment(err)
	if s.config.PaceRefusal != nil && !r.ExceedsHeadMemory && r.heartbeat == nil && r.Status == 0 && errors.Is(err, object.ErrOverloaded) {
		r.releaseMemory()
		s.config.PaceRefusal()
	}
	if err != nil {
		s.sendError(r, err)
	}
	duration := s.config.Now().Sub(r.now)
	s.metrics.durations[r.operation.index].Observe(duration.Seconds())
	if s.bucketMetrics != nil {
		s.bucketMetrics.recordRequest(r)
	}
	if s.config.AccessLog || s.config.AuditLog {
		s.logRequest(r, err, duration)
	}
	r.releaseMemory()
	if r.operation.isFrequent {
		r.ReleaseStrings()
	}
	s.requests.Put(r)
}

func (s *Server) dispatch(r *request) error {
	if err := r.parseTarget(s.config.Domains); err != nil {
		return err
	}
	routeError := r.selectOperation()
	if err := s.checkClusterVersion(); err != nil {
		return err
	}
	// The CORS headers are added before any refusal, so that a browser can show it. A missing
	// bucket is reported only after the signature check.
	var bucketError error
	if r.bucketName != "" && r.operation.route != createBucketRoute {
		r.bucket, bucketError = s.getBucket(r.bucketName)
	}
	if r.operation == preflightOperation && bucketError == nil {
		return r.operation.handle(s, r)
	}
	s.addCORSHeaders(r)
	if r.ExceedsConnectionLimit || r.ExceedsHeadMemory {
		return object.ErrOverloaded
	}
	if r.operation == stsOperation {
		return r.operation.handle(s, r)
	}
	if r.operation.isFrequent && s.config.ShedEarly != nil {
		if err := s.config.ShedEarly(r.bucketName, r.isWrite()); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.authenticate(r), routeError, bucketError); err != nil {
		return err
	}
	if err := s.authorizeRequest(r); err != nil {
		return err
	}
	if err := cmp.Or(r.rejectUnsupported(), s.checkObjectACL(r, r.hasPublicReadHeader())); err != nil {
		return err
	}
	if r.isWrite() {
		if err := r.checkQuota(); err != nil {
			return err
		}
		if r.needsInterimProbes() {
			r.UseInterimProbes()
		}
		if err := s.parseWriteCondition(r); err != nil {
			return err
		}
		if err := s.parseStamp(r); err != nil {
			return err
		}
		if err := s.openCopyRunGuard(r); err != nil {
			return err
		}
		// A handler that reads a body waits for the FIN after it.
		if r.ContentLength == 0 || r.Method == "DELETE" || r.hasCopySource() {
			r.waitForLateFIN()
		}
		// The store checks the client again before each commit, which suffices for the frequent operations.
		if !r.operation.isFrequent && r.isAbandoned() {
			return object.ErrAbandoned
		}
	}
	return r.operation.handle(s, r)
}
