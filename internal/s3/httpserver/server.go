package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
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
	server    *fasthttp.Server
	exchanges sync.Pool
}

// NewServer returns a Server that is ready for Serve.
func NewServer(config Config) *Server {
	s := &Server{config: config}
	s.exchanges.New = func() any { return new(adapter) }
	s.server = &fasthttp.Server{
		Handler: s.serveRequest, ReadBufferSize: MaxHeadLength, WriteBufferSize: 64 << 10,
		IdleTimeout: config.IdleTimeout, ReadTimeout: config.StallTimeout, WriteTimeout: config.StallTimeout,
		StreamRequestBody: true, DisablePreParseMultipartForm: true, DisableHeaderNamesNormalizing: true,
		NoDefaultServerHeader: true, NoDefaultContentType: true,
		Logger: slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	return s
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if s.config.TLS != nil {
		listener = tls.NewListener(listener, s.config.TLS)
	}
	return s.server.Serve(listener)
}

// Shutdown waits for the requests in progress, and closes their connections when ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	return s.server.ShutdownWithContext(ctx)
}

func (s *Server) serveRequest(ctx *fasthttp.RequestCtx) {
	a := s.exchanges.Get().(*adapter)
	defer s.exchanges.Put(a)
	a.ctx, a.stallTimeout, a.isStreaming = ctx, s.config.StallTimeout, false
	header, e := &ctx.Request.Header, &a.exchange
	*e = Exchange{
		ContentLength: max(int64(header.ContentLength()), -1), Headers: e.Headers[:0], headerLines: e.headerLines[:0],
		Body: a, responder: a,
	}
	a.text = append(append(a.text[:0], header.Method()...), header.RequestURI()...)
	a.offsets = append(a.offsets[:0], len(header.Method()), len(a.text))
	for name, value := range header.AllInOrder() {
		for _, c := range name {
			if 'A' <= c && c <= 'Z' {
				c += 'a' - 'A'
			}
			a.text = append(a.text, c)
		}
		a.offsets = append(a.offsets, len(a.text), len(a.text)+len(value))
		a.text = append(a.text, value...)
	}
	text, offsets := string(a.text), a.offsets
	e.Method = text[:offsets[0]]
	e.RawPath, e.RawQuery, _ = strings.Cut(text[offsets[0]:offsets[1]], "?")
	for offsets = offsets[1:]; len(offsets) > 1; offsets = offsets[2:] {
		e.Headers = append(e.Headers, Header{text[offsets[0]:offsets[1]], text[offsets[1]:offsets[2]]})
	}
	s.config.Handler(e)
	if a.isStreaming {
		// fasthttp cannot write a body from inside the handler and then reuse the connection.
		ctx.HijackSetNoResponse(true)
		ctx.Hijack(func(net.Conn) {})
	}
}

type adapter struct {
	exchange     Exchange
	ctx          *fasthttp.RequestCtx
	stallTimeout time.Duration
	isStreaming  bool
	text         []byte
	offsets      []int
}

func (a *adapter) Read(buffer []byte) (int, error) {
	stream := a.ctx.RequestBodyStream()
	if stream == nil {
		return 0, io.EOF
	}
	if err := a.ctx.Conn().SetReadDeadline(time.Now().Add(a.stallTimeout)); err != nil {
		return 0, err
	}
	return stream.Read(buffer)
}

func (a *adapter) writeHead(status int, headerLines []byte, contentLength int64, body []byte) error {
	if a.isStreaming = a.exchange.streamLength > 0 && status < 300; a.isStreaming {
		return a.writeBody(fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n%s",
			status, http.StatusText(status), contentLength, headerLines, body))
	}
	for line := range bytes.Lines(headerLines) {
		name, value, _ := bytes.Cut(line[:len(line)-2], []byte(": "))
		a.ctx.Response.Header.AddBytesKV(name, value)
	}
	a.ctx.SetStatusCode(status)
	a.ctx.Response.SetBodyRaw(body)
	a.ctx.Response.Header.SetContentLength(int(contentLength))
	return nil
}

func (a *adapter) writeBody(body []byte) error {
	if err := a.ctx.Conn().SetWriteDeadline(time.Now().Add(a.stallTimeout)); err != nil {
		return err
	}
	_, err := a.ctx.Conn().Write(body)
	return err
}
