package catalogdb

import (
	"context"
	"errors"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

// expiredKeyRetention is the time for which the clients of an expired access key still learn why it is refused.
const expiredKeyRetention = 24 * time.Hour

// RemoveExpiredKeys deletes the access keys that expired expiredKeyRetention ago or earlier. A deletion is final, so
// the storage servers' clocks must agree with the local one. Several processes may call it at the same time.
func (d DB) RemoveExpiredKeys(ctx context.Context, log *mirror.Log) error {
	s, err := d.ReadState(ctx, clientv3.OpGet(control.AccessKeyPrefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	for id, key := range s.Catalog.AccessKeys {
		if !key.IsExpired(time.Now().Add(-expiredKeyRetention)) {
			continue
		}
		serverTime, err := log.ReadClock()
		if err != nil {
			return err
		}
		_, err = d.ChangeCatalog(ctx, log, Edit{Key: control.AccessKeyPrefix + id, Apply: func(contents catalog.Contents) error {
			if current := contents.AccessKeys[id]; current == nil || !current.IsExpired(serverTime.Add(-expiredKeyRetention)) {
				return catalog.ErrNoSuchAccessKey
			}
			contents.AccessKeys[id] = nil
			return nil
		}})
		if err == nil {
			slog.Info("removed an expired access key", "access_key_id", id, "description", key.Description, "expires", key.Expires)
		} else if !errors.Is(err, catalog.ErrNoSuchAccessKey) {
			return err
		}
	}
	return nil
}
