package control

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"ecstore/internal/base/format"
)

// The gRPC headers with which a process identifies itself. Version 1 sends none. Since version 5, a member also responds with VersionHeader.
const (
	VersionHeader    = "ecstore-version"
	ClusterIDHeader  = "ecstore-cluster-id"
	MapVersionHeader = "ecstore-map-version"
	// MapFormatHeader has the cluster version of the process's map. A release before version 4 omits it.
	MapFormatHeader = "ecstore-map-format"
)

// addVersionHeader is a grpc.UnaryClientInterceptor.
func addVersionHeader(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return invoke(metadata.AppendToOutgoingContext(ctx, VersionHeader, strconv.Itoa(int(format.Latest))), method, request, reply, connection, options...)
}

// addMapHeaders is no interceptor, because the storage servers of a host share a connection and each has its own map.
func (d Database) addMapHeaders(ctx context.Context) context.Context {
	if d.GetProcessMap == nil {
		return ctx
	}
	m := d.GetProcessMap()
	if m == nil {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, ClusterIDHeader, m.ClusterID,
		MapVersionHeader, strconv.FormatUint(m.Version, 10), MapFormatHeader, strconv.Itoa(int(m.ClusterVersion)))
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
