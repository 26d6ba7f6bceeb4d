package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// MaxHeadLength bounds the request line and headers together.
const MaxHeadLength = 16 << 10

// Config configures a Server.
type Config struct {
	Handler func(*Exchange)
	// TLS, if not nil, makes the server speak HTTPS.
	TLS    *tls.Config
	Logger *slog.Logger
	// IdleTimeout bounds the wait for the next request on a connection.
	IdleTimeout time.Duration
	// StallTimeout bounds the time in which a request or a response makes no progress.
	StallTimeout time.Duration
}

// Server is an HTTP/1.1 server.
type Server struct {
	config    Config
	server    *http.Server
	exchanges sync.Pool
}

// NewServer returns a Server that is ready for Serve.
func NewServer(config Config) *Server {
	s := &Server{config: config}
	s.exchanges.New = func() any { return new(Exchange) }
	s.server = &http.Server{
		Handler: http.HandlerFunc(s.serveRequest), MaxHeaderBytes: MaxHeadLength,
		IdleTimeout: config.IdleTimeout, ReadHeaderTimeout: config.StallTimeout,
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	return s
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if s.config.TLS != nil {
		listener = tls.NewListener(listener, s.config.TLS)
	}
	if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown waits for the requests in progress, and closes their connections when ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	return errors.Join(s.server.Shutdown(ctx), s.server.Close())
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	e := s.exchanges.Get().(*Exchange)
	defer s.exchanges.Put(e)
	adapter := &adapter{writer, http.NewResponseController(writer), request.Body, s.config.StallTimeout}
	*e = Exchange{
		Method: request.Method, ContentLength: request.ContentLength, RemoteAddress: request.RemoteAddr,
		Headers: append(e.Headers[:0], Header{"host", request.Host}), headerLines: e.headerLines[:0],
		Body: adapter, responder: adapter,
	}
	e.RawPath, e.RawQuery, _ = strings.Cut(request.RequestURI, "?")
	for name, values := range request.Header {
		for _, value := range values {
			e.Headers = append(e.Headers, Header{strings.ToLower(name), value})
		}
	}
	for _, encoding := range request.TransferEncoding {
		e.Headers = append(e.Headers, Header{"transfer-encoding", encoding})
	}
	s.config.Handler(e)
	if e.unsentLength != 0 || e.Status == 0 {
		panic(http.ErrAbortHandler)
	}
}

type adapter struct {
	writer       http.ResponseWriter
	controller   *http.ResponseController
	body         io.Reader
	stallTimeout time.Duration
}

func (a *adapter) Read(buffer []byte) (int, error) {
	if err := a.controller.SetReadDeadline(time.Now().Add(a.stallTimeout)); err != nil {
		return 0, err
	}
	return a.body.Read(buffer)
}

func (a *adapter) writeHead(status int, headerLines []byte, contentLength int64, body []byte) error {
	header := a.writer.Header()
	for line := range strings.Lines(string(headerLines)) {
		name, value, _ := strings.Cut(line[:len(line)-2], ": ")
		header[name] = append(header[name], value)
	}
	header["Content-Length"] = []string{strconv.FormatInt(contentLength, 10)}
	a.writer.WriteHeader(status)
	return a.writeBody(body)
}

func (a *adapter) writeBody(body []byte) error {
	if err := a.controller.SetWriteDeadline(time.Now().Add(a.stallTimeout)); err != nil || len(body) == 0 {
		return err
	}
	_, err := a.writer.Write(body)
	return err
}
