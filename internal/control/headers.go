package control

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"ecstore/internal/base/format"
	"ecstore/internal/placement"
)

// The gRPC headers with which a process identifies itself. Version 1 sends none.
const (
	VersionHeader    = "ecstore-version"
	ClusterIDHeader  = "ecstore-cluster-id"
	MapVersionHeader = "ecstore-map-version"
	// MapFormatHeader has the cluster version of the process's map. A release before version 4 omits it.
	MapFormatHeader = "ecstore-map-format"
)

type processMapKey struct{}

// WithProcessMap returns a context whose requests use getMap instead of Access.GetMap, for servers that share a connection.
func WithProcessMap(ctx context.Context, getMap func() *placement.Map) context.Context {
	return context.WithValue(ctx, processMapKey{}, getMap)
}

// addIdentityHeaders is a grpc.UnaryClientInterceptor.
func (a Access) addIdentityHeaders(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	ctx = metadata.AppendToOutgoingContext(ctx, VersionHeader, strconv.Itoa(int(format.Latest)))
	var m *placement.Map
	if getMap, isSet := ctx.Value(processMapKey{}).(func() *placement.Map); isSet {
		m = getMap()
	} else if a.GetMap != nil {
		m = a.GetMap()
	}
	if m != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, ClusterIDHeader, m.ClusterID,
			MapVersionHeader, strconv.FormatUint(m.Version, 10), MapFormatHeader, strconv.Itoa(int(m.ClusterVersion)))
	}
	return invoke(ctx, method, request, reply, connection, options...)
}

// CatalogConfirmedHeader is in the gRPC responses of a member whose logConfirmation is set.
const CatalogConfirmedHeader = "ecstore-catalog-confirmed"

// ResponseHeaderKey is the context key of a *metadata.MD, in which storeResponseHeader stores the header of the last attempt.
type ResponseHeaderKey struct{}

// storeResponseHeader is a grpc.UnaryClientInterceptor.
func storeResponseHeader(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if header, isRequested := ctx.Value(ResponseHeaderKey{}).(*metadata.MD); isRequested {
		options = append(options, grpc.Header(header))
	}
	return invoke(ctx, method, request, reply, connection, options...)
}
