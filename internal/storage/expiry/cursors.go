package expiry

import (
	"encoding/json"
	"time"

	"ecstore/internal/storage/engine"
)

const (
	cursorRecord = "expiry-cursors"
	// cursorSaveInterval bounds the scanning that a crash repeats.
	cursorSaveInterval = time.Minute
)

// cursorTable holds the next store key of each running pass, by bucket name. It is stored as JSON.
type cursorTable struct {
	keys map[string]string
	// changed is the time of the first change since the latest save, or zero.
	changed time.Time
}

func (t *cursorTable) load(store *engine.Store) error {
	t.keys = map[string]string{}
	if value := store.GetRecord(cursorRecord); value != nil {
		return json.Unmarshal(value, &t.keys)
	}
	return nil
}

func (t *cursorTable) get(bucketName string) string { return t.keys[bucketName] }

// set removes the entry if cursor is empty.
func (t *cursorTable) set(bucketName, cursor string) {
	if t.changed.IsZero() && t.keys[bucketName] != cursor {
		t.changed = time.Now()
	}
	t.keys[bucketName] = cursor
	if cursor == "" {
		delete(t.keys, bucketName)
	}
}

func (t *cursorTable) isSaveDue() bool { return time.Since(t.changed) > cursorSaveInterval }

// save does nothing without a change.
func (t *cursorTable) save(store *engine.Store) error {
	if t.changed.IsZero() {
		return nil
	}
	value, err := json.Marshal(t.keys)
	if err != nil {
		return err
	}
	t.changed = time.Time{}
	waiter := engine.NewWaiter()
	return waiter.Wait(store.PutRecord(cursorRecord, value, waiter))
}
