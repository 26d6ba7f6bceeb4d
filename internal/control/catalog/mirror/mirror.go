// Package mirror keeps the changes of the catalog on the storage servers. From there, a proxy that is cut off
// from the control plane and a restored control plane learn the changes that they have missed.
package mirror

import (
	"bytes"
	"errors"

	"ecstore/internal/object"
)

func storeRecord(store object.Store, key string, content []byte) error {
	_, err := store.Put(newRecordRequest(key, content, ""))
	return err
}

func newRecordRequest(key string, content []byte, attributes string) object.PutRequest {
	return object.PutRequest{
		Key: key, Body: bytes.NewReader(content), Size: int64(len(content)), Finish: func(uint64) (string, error) { return attributes, nil },
	}
}

// readRecord returns exists=false with every error.
func readRecord(store object.Store, key string) (content []byte, exists bool, _ error) {
	content, _, err := object.ReadContent(store, key)
	if errors.Is(err, object.ErrNotFound) {
		return nil, false, nil
	}
	return content, err == nil, err
}
