package control

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/status"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/base/security"
	"ecstore/internal/placement"
)

const (
	// MaxValueSize exceeds the full encoding of a map with placement.MaxPartitionCount partitions,
	// twice: a transaction holds the map and its delta.
	MaxValueSize = 10 << 20
	// maxUpdateAttempts bounds the retries of a read-modify-write that loses to other writers.
	maxUpdateAttempts = 100
	// keepAliveInterval is gRPC's minimum. Requests go to the members in turn, so a member that hangs
	// fails its share of them until a ping has closed the connection.
	keepAliveInterval = 10 * time.Second
	// leaderRetryDelay spaces the attempts of a request that members without a leader refuse.
	leaderRetryDelay = 100 * time.Millisecond
	// MaxProxyRetryDelay lets a proxy reach a restored control plane well within UploadPeriodSeconds.
	MaxProxyRetryDelay = 1500 * time.Millisecond
	// PeerScheme begins every URL of a member.
	PeerScheme = "https://"
)

// Access tells a process how to reach the control plane.
type Access struct {
	// Endpoints are the HOST:PORT client addresses of the members.
	Endpoints []string
	TLS       *tls.Config
	// Credentials authenticate RPC to the storage servers. Only an Operator that restores or changes membership needs them.
	Credentials *security.Credentials
	// GetMap, if set, returns the map of the process, or nil before it has one.
	GetMap func() *placement.Map
	// IsProxy shortens the delay before a reconnection.
	IsProxy bool
}

// Database holds the etcd operations that the packages client, operator and member share.
type Database struct {
	Etcd *clientv3.Client
	// GetProcessMap is Access.GetMap. A member refuses a read or a transaction by the map that it returns.
	GetProcessMap func() *placement.Map
	// ReportChange, if not nil, is called after each transaction that may have changed the cluster, also if its outcome is unknown.
	ReportChange func()
}

// Dial does not wait for a connection.
func Dial(access Access) (Database, error) {
	retry := backoff.Config{BaseDelay: 200 * time.Millisecond, Multiplier: 1.6, Jitter: 0.5, MaxDelay: 10 * time.Second}
	if access.IsProxy {
		retry.MaxDelay = MaxProxyRetryDelay
	}
	etcd, err := clientv3.New(clientv3.Config{
		Endpoints:            access.Endpoints,
		TLS:                  access.TLS,
		DialKeepAliveTime:    keepAliveInterval,
		DialKeepAliveTimeout: RequestTimeout,
		MaxCallSendMsgSize:   MaxValueSize,
		Logger:               zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 20 * time.Second}),
			grpc.WithNoProxy(),
			grpc.WithChainUnaryInterceptor(addVersionHeader, skipLeaderlessMembers, storeResponseHeader),
			// gRPC verifies the certificate against the authority, and ignores TLS.ServerName.
			grpc.WithAuthority(access.TLS.ServerName),
		},
	})
	if err != nil {
		return Database{}, fmt.Errorf("connect to control plane %v: %w", access.Endpoints, err)
	}
	return Database{Etcd: etcd, GetProcessMap: access.GetMap}, nil
}

// skipLeaderlessMembers is a grpc.UnaryClientInterceptor. A member that is cut off from the others answers pings, but
// would hold a request until its timeout. It refuses before it does anything, so a write can be repeated too.
func skipLeaderlessMembers(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !needsLeader(request) {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	ctx = clientv3.WithRequireLeader(ctx)
	for {
		if err := invoke(ctx, method, request, reply, connection, options...); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			return err
		} else if !interruptible.Sleep(ctx, leaderRetryDelay) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

func needsLeader(request any) bool {
	switch request := request.(type) {
	case *etcdserverpb.RangeRequest, *etcdserverpb.TxnRequest, *etcdserverpb.LeaseGrantRequest, *etcdserverpb.LeaseRevokeRequest,
		*etcdserverpb.AlarmRequest, *etcdserverpb.MemberAddRequest, *etcdserverpb.MemberRemoveRequest:
		return true
	case *etcdserverpb.MemberListRequest:
		return request.Linearizable
	}
	return false
}

// Commit runs operations as one linearizable transaction if all conditions hold.
func (d Database) Commit(ctx context.Context, conditions []clientv3.Cmp, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	response, err := d.Etcd.Txn(d.addMapHeaders(ctx)).If(conditions...).Then(operations...).Commit()
	if d.ReportChange != nil && (err != nil || response.Succeeded) && slices.ContainsFunc(operations, isChange) {
		d.ReportChange()
	}
	if err != nil {
		return nil, d.WrapError(err)
	}
	return response, nil
}

// isChange is false for a read, and for the writes with which a query asks the proxies and forgets those that have stopped.
func isChange(operation clientv3.Op) bool {
	return !operation.IsGet() && !bytes.HasPrefix(operation.KeyBytes(), []byte(reachabilityPrefix))
}

// ReadKeys is a linearizable read.
func (d Database) ReadKeys(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	response, err := d.Etcd.Get(d.addMapHeaders(ctx), key, options...)
	if err != nil {
		return nil, d.WrapError(err)
	}
	return response, nil
}

// WrapError adds the endpoints to err, and the possible causes to a timeout.
func (d Database) WrapError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("control plane %v is unreachable, has no quorum or has another secret: %w", d.Etcd.Endpoints(), err)
	}
	return fmt.Errorf("control plane %v: %w", d.Etcd.Endpoints(), err)
}

// ReadValue returns the value of key and its revision, or errMissing.
func (d Database) ReadValue(ctx context.Context, key string, errMissing error) ([]byte, int64, error) {
	response, err := d.ReadKeys(ctx, key)
	if err != nil {
		return nil, 0, err
	}
	if len(response.Kvs) == 0 {
		return nil, 0, errMissing
	}
	return response.Kvs[0].Value, response.Kvs[0].ModRevision, nil
}

// UpdateValue commits the operations that change derives from the value of key, provided that the
// value is still current, and retries otherwise. It returns the revision of the commit.
func (d Database) UpdateValue(ctx context.Context, key string, errMissing error, change func([]byte) ([]clientv3.Op, error)) (int64, error) {
	for range maxUpdateAttempts {
		value, revision, err := d.ReadValue(ctx, key, errMissing)
		if err != nil {
			return 0, err
		}
		operations, err := change(value)
		if err != nil || len(operations) == 0 {
			return revision, err
		}
		response, err := d.Commit(ctx, []clientv3.Cmp{HasRevision(key, revision)}, operations...)
		if err != nil {
			return 0, err
		}
		if response.Succeeded {
			return response.Header.Revision, nil
		}
	}
	return 0, newConflictError(key)
}

func newConflictError(key string) error {
	return fmt.Errorf("update of %s conflicted with other writers %d times", key, maxUpdateAttempts)
}

// UpdateMap applies change to a copy of the current map and publishes the result, if it differs,
// atomically with extraOperations. It returns the resulting map.
func (d Database) UpdateMap(ctx context.Context, change func(*placement.Map) error, extraOperations ...clientv3.Op) (*placement.Map, error) {
	var next *placement.Map
	_, err := d.UpdateValue(ctx, MapKey, ErrNotInitialized, func(value []byte) ([]clientv3.Op, error) {
		current, err := placement.Decode(value)
		if err != nil {
			return nil, err
		}
		next = current.Clone()
		if err := change(next); err != nil {
			return nil, err
		}
		if next.Version == current.Version && next.HasSameContent(current) {
			return extraOperations, nil
		}
		next.Version++
		return append(PutMap(current, next), extraOperations...), validateMapChange(current, next)
	})
	return next, err
}

// ReadMap returns the current map.
func (d Database) ReadMap(ctx context.Context) (*placement.Map, error) {
	value, _, err := d.ReadValue(ctx, MapKey, ErrNotInitialized)
	if err != nil {
		return nil, err
	}
	return placement.Decode(value)
}

// ReadIdentity returns the cluster ID and the version of the current map.
func (d Database) ReadIdentity(ctx context.Context) (*MapIdentity, error) {
	value, _, err := d.ReadValue(ctx, MapVersionKey, ErrNotInitialized)
	if err != nil {
		return nil, err
	}
	return DecodeJSON[MapIdentity]([]byte(MapVersionKey), value)
}

// ReadSettings returns the current settings.
func (d Database) ReadSettings(ctx context.Context) (*Settings, error) {
	value, _, err := d.ReadValue(ctx, SettingsKey, ErrNotInitialized)
	if err != nil {
		return nil, err
	}
	return DecodeJSON[Settings]([]byte(SettingsKey), value)
}

// UpdateSettings applies update atomically and returns the result.
func (d Database) UpdateSettings(ctx context.Context, update func(*Settings)) (settings *Settings, err error) {
	_, err = d.UpdateValue(ctx, SettingsKey, ErrNotInitialized, func(value []byte) ([]clientv3.Op, error) {
		if settings, err = DecodeJSON[Settings]([]byte(SettingsKey), value); err != nil {
			return nil, err
		}
		update(settings)
		return []clientv3.Op{clientv3.OpPut(SettingsKey, EncodeJSON(settings))}, nil
	})
	return settings, err
}

// TouchCatalog must be part of every transaction that changes a bucket or an access key.
func TouchCatalog() clientv3.Op { return clientv3.OpPut(CatalogRevisionKey, "") }

// Notify sends to channel unless that would block.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// ProcessStart is the origin of the monotonic times in this process.
var ProcessStart = time.Now()
