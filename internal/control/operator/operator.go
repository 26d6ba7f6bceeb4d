package operator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/placement"
)

// Operator performs administrative operations directly on etcd.
type Operator struct {
	catalogdb.DB
	credentials *security.Credentials
	// ConfirmMajorityLoss, if set, lets a restore or a change of membership continue without a majority of the storage servers.
	// It receives the names of the holders that are silent or cannot write, and returns an error to cancel the command.
	ConfirmMajorityLoss func(serverNames []string) error
	// FollowTimeout bounds the wait for running servers to receive a map. Only tests change it.
	FollowTimeout time.Duration
}

// New returns without waiting for a connection.
func New(access control.Access) (*Operator, error) {
	db, err := control.Dial(access)
	if err != nil {
		return nil, err
	}
	return &Operator{DB: catalogdb.DB{Database: db}, credentials: access.Credentials, FollowTimeout: defaultFollowTimeout}, nil
}

// Close disconnects.
func (o *Operator) Close() error { return o.Etcd.Close() }

// GenerateAccessKey returns a random key with full access.
func GenerateAccessKey(description string) catalog.AccessKey {
	return catalog.AccessKey{
		ID:          "EC" + rand.Text()[:18],
		Secret:      (rand.Text() + rand.Text())[:40],
		Description: description,
		Created:     time.Now().UTC().Truncate(time.Second),
	}
}

// Initialize creates a cluster with its first access key, or returns ErrAlreadyInitialized.
func (o *Operator) Initialize(ctx context.Context, nodes []placement.Node, partitionCount int, key catalog.AccessKey) (*placement.Map, error) {
	m, err := placement.BuildMap(nodes, partitionCount)
	if err = errors.Join(err, validateAdminAddresses(nodes)); err != nil {
		return nil, err
	}
	m.ClusterID = rand.Text()
	return m, o.CreateCluster(ctx, m, control.DefaultSettings,
		clientv3.OpPut(control.InitialNodeCountKey, control.EncodeJSON(len(nodes))),
		clientv3.OpPut(control.AccessKeyPrefix+key.ID, control.EncodeWithChecksum(control.AccessKeyPrefix+key.ID, key, m.ClusterVersion)))
}

// CreateCluster commits operations and the first map, provided that there is no map yet.
func (o *Operator) CreateCluster(ctx context.Context, m *placement.Map, settings control.Settings, operations ...clientv3.Op) error {
	operations = append(operations, clientv3.OpPut(control.SettingsKey, control.EncodeJSON(settings)), control.TouchCatalog())
	return o.commitIfUninitialized(ctx, append(operations, control.PutMap(m, m)...))
}

func (o *Operator) commitIfUninitialized(ctx context.Context, operations []clientv3.Op) error {
	response, err := o.Commit(ctx, []clientv3.Cmp{control.HasRevision(control.MapKey, 0)}, operations...)
	if err == nil && !response.Succeeded {
		return control.ErrAlreadyInitialized
	}
	return err
}

// validateAdminAddresses requires the address at which the controller probes a node.
func validateAdminAddresses(nodes []placement.Node) error {
	for _, node := range nodes {
		if _, _, err := net.SplitHostPort(node.AdminAddress); err != nil {
			return fmt.Errorf("node %q: admin address %q is not HOST:PORT", node.Name, node.AdminAddress)
		}
	}
	return nil
}
