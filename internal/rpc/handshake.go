package rpc

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
)

const (
	// minWireVersion is the lowest wire version of a connection. No older release takes part in a rolling upgrade.
	minWireVersion   = format.Version3
	maxNameSize      = 255
	clientMACPurpose = "rpc client hello"
	serverMACPurpose = "rpc server hello"
)

var wireMagic = [4]byte{'E', 'C', 'S', 'R'}

// greeting is the server's first message, always in plaintext.
type greeting struct {
	Magic      [4]byte
	MinVersion format.Version
	MaxVersion format.Version
	UsesTLS    bool
	Nonce      [16]byte
}

// helloHeader starts a hello. NameSize bytes of name follow it, then a
// helloIdentity and its routes, and a MAC.
type helloHeader struct {
	Version  format.Version
	Lane     Lane
	NodeID   uint32
	Nonce    [16]byte
	NameSize uint8
}

// helloIdentity distinguishes processes that have the same secret, node id and address.
type helloIdentity struct {
	ClusterDigest [sha256.Size]byte
	// Incarnation is the server's: the newest known one in the client's hello.
	Incarnation uint64
	// The other fields are 0 in the client's hello.
	HostID     uint64
	Channel    channelID
	RouteCount uint8
}

// routeHeader starts a route. NameSize bytes of name follow it.
type routeHeader struct {
	Channel     channelID
	Port        uint16
	NodeID      uint32
	Incarnation uint64
	NameSize    uint8
}

// route describes a Server that the connection reaches.
type route struct {
	routeHeader
	name string
}

func newHelloIdentity(clusterID string, incarnation uint64) helloIdentity {
	return helloIdentity{ClusterDigest: sha256.Sum256([]byte(clusterID)), Incarnation: incarnation}
}

// hello identifies one side. NodeID is the server's id: the expected one in
// the client's hello, the actual one in the server's.
type hello struct {
	version format.Version
	lane    Lane
	nodeID  uint32
	name    string
	helloIdentity
	routes []route
}

// compareHellos returns an error unless the client has reached the server that it expects.
func compareHellos(client, server hello) error {
	if client.ClusterDigest != server.ClusterDigest {
		return fmt.Errorf("%w: client %q and server %q belong to different clusters", ErrWrongNode, client.name, server.name)
	}
	if client.nodeID != server.nodeID {
		return fmt.Errorf("%w: server has node_id=%d, expected %d", ErrWrongNode, server.nodeID, client.nodeID)
	}
	return nil
}

// handshake is one side's state. Each MAC covers the transcript of all earlier
// messages, including the other side's nonce, so it cannot be replayed.
type handshake struct {
	stream      net.Conn
	credentials *security.Credentials
	transcript  []byte
}

// runClientHandshake authenticates both sides and returns the server's hello.
func runClientHandshake(s *socket, credentials *security.Credentials, local hello) (hello, error) {
	h := handshake{stream: s.tcp, credentials: credentials}
	var offer greeting
	err := h.readValue(&offer)
	if err != nil {
		return hello{}, fmt.Errorf("read greeting: %w", err)
	}
	if err := offer.validateOffer(s.tcp.RemoteAddr()); err != nil {
		return hello{}, err
	}
	local.version = min(offer.MaxVersion, format.Latest)
	if offer.UsesTLS {
		if h.stream, err = s.startTLS(tls.Client, credentials.NewClientTLSConfig()); err != nil {
			return hello{}, classifyTLSError(err)
		}
	}
	if err := h.writeHello(local, clientMACPurpose); err != nil {
		return hello{}, err
	}
	remote, err := h.readHello(serverMACPurpose, local.version)
	if err != nil {
		return hello{}, classifyTLSError(err)
	}
	if err := compareHellos(local, remote); err != nil {
		return hello{}, err
	}
	return remote, s.finishHandshake()
}

// runServerHandshake authenticates both sides and returns the client's hello.
func runServerHandshake(s *socket, server *Server, usesTLS bool) (hello, error) {
	config, minVersion := &server.config, server.getMinVersion()
	offer := greeting{Magic: wireMagic, MinVersion: minVersion, MaxVersion: format.Latest, UsesTLS: usesTLS}
	rand.Read(offer.Nonce[:])
	h := handshake{stream: s.tcp, credentials: config.Credentials, transcript: appendValue(nil, offer)}
	_, err := s.tcp.Write(h.transcript)
	if err == nil && usesTLS {
		h.stream, err = s.startTLS(tls.Server, config.Credentials.NewServerTLSConfig())
	}
	if err != nil {
		return hello{}, err
	}
	remote, err := h.readHello(clientMACPurpose, minVersion)
	if err == errSecretMismatch {
		// An all-zero hello fails the client's MAC check, which tells it the
		// cause without giving it a MAC under the cluster secret.
		h.stream.Write(make([]byte, binary.Size(helloHeader{})+security.MACSize))
	}
	if err != nil {
		return hello{}, err
	}
	local := hello{remote.version, remote.lane, config.NodeID, config.Name, newHelloIdentity(config.ClusterID, config.Incarnation), server.host.listRoutes(remote.version)}
	local.HostID, local.Channel = server.host.id, server.channelID
	if err := h.writeHello(local, serverMACPurpose); err != nil {
		return hello{}, err
	}
	if err := compareHellos(remote, local); err != nil {
		return hello{}, err
	}
	if isSuperseded(local.Incarnation, remote.Incarnation) {
		config.OnSuperseded(remote.Incarnation)
		return hello{}, ErrSuperseded
	}
	return remote, s.finishHandshake()
}

func (g greeting) validateOffer(serverAddress net.Addr) error {
	switch {
	case g.Magic != wireMagic:
		return fmt.Errorf("%w: greeting starts with %q, expected %q", ErrProtocol, g.Magic[:], wireMagic[:])
	case format.Latest < g.MinVersion || minWireVersion > g.MaxVersion:
		return fmt.Errorf("%w: server supports wire versions %d to %d, client %d to %d", ErrProtocol, g.MinVersion, g.MaxVersion, minWireVersion, format.Latest)
	case !g.UsesTLS && !isLoopback(serverAddress):
		return fmt.Errorf("%w: server offers no TLS on non-loopback address %s", ErrAuthentication, serverAddress)
	}
	return nil
}

func truncateName(name string) string { return name[:min(len(name), maxNameSize)] }

func (h *handshake) writeHello(local hello, purpose string) error {
	name := truncateName(local.name)
	header := helloHeader{Version: local.version, Lane: local.lane, NodeID: local.nodeID, NameSize: uint8(len(name))}
	rand.Read(header.Nonce[:])
	start := len(h.transcript)
	h.transcript = append(appendValue(h.transcript, header), name...)
	local.RouteCount = uint8(len(local.routes))
	h.transcript = appendValue(h.transcript, local.helloIdentity)
	for _, listed := range local.routes {
		name := truncateName(listed.name)
		listed.NameSize = uint8(len(name))
		h.transcript = append(appendValue(h.transcript, listed.routeHeader), name...)
	}
	h.transcript = append(h.transcript, h.credentials.ComputeMAC(purpose, h.transcript)...)
	_, err := h.stream.Write(h.transcript[start:])
	return err
}

var errSecretMismatch = fmt.Errorf("%w: cluster secrets differ", ErrAuthentication)

func (h *handshake) readHello(purpose string, minVersion format.Version) (hello, error) {
	var header helloHeader
	if err := h.readValue(&header); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	name, mac := make([]byte, header.NameSize), make([]byte, security.MACSize)
	var identity helloIdentity
	err := h.readValue(name)
	// The all-zero hello that reports another secret has no identity.
	if err == nil && header.Version != 0 {
		err = h.readValue(&identity)
	}
	var routes []route
	if purpose == serverMACPurpose {
		routes = make([]route, identity.RouteCount)
	}
	for index := 0; index < len(routes) && err == nil; index++ {
		routes[index], err = h.readRoute()
	}
	if err == nil {
		err = h.readValue(mac)
	}
	if err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if !h.credentials.VerifyMAC(purpose, h.transcript[:len(h.transcript)-security.MACSize], mac) {
		return hello{}, errSecretMismatch
	}
	if header.Version < minVersion || header.Version > format.Latest || header.Lane >= LaneDownload {
		return hello{}, fmt.Errorf("%w: hello has wire_version=%d lane=%d, expected wire_version from %d to %d and lane below %d",
			ErrProtocol, header.Version, header.Lane, minVersion, format.Latest, LaneDownload)
	}
	return hello{header.Version, header.Lane, header.NodeID, string(name), identity, routes}, nil
}

func (h *handshake) readRoute() (route, error) {
	var header routeHeader
	if err := h.readValue(&header); err != nil {
		return route{}, err
	}
	name := make([]byte, header.NameSize)
	err := h.readValue(name)
	return route{header, string(name)}, err
}

// readValue reads a fixed-size value and adds its bytes to the transcript.
func (h *handshake) readValue(value any) error {
	encoded := make([]byte, binary.Size(value))
	if _, err := io.ReadFull(h.stream, encoded); err != nil {
		return err
	}
	h.transcript = append(h.transcript, encoded...)
	_, err := binary.Decode(encoded, binary.LittleEndian, value)
	return err
}

func appendValue[T greeting | helloHeader | helloIdentity | routeHeader](destination []byte, value T) []byte {
	// Append fails only for types without a fixed size.
	destination, _ = binary.Append(destination, binary.LittleEndian, value)
	return destination
}

// classifyTLSError recognizes the refusal of either certificate. In TLS 1.3, that of the client's is an alert after the handshake.
func classifyTLSError(err error) error {
	_, isRefusedLocally := errors.AsType[*tls.CertificateVerificationError](err)
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	if isRefusedLocally || isNetworkError && networkError.Op == "remote error" {
		return fmt.Errorf("%w: %w", errSecretMismatch, err)
	}
	return err
}

func isLoopback(address net.Addr) bool {
	tcpAddress, ok := address.(*net.TCPAddr)
	return ok && tcpAddress.IP.IsLoopback()
}
