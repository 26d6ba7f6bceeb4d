// Package objecttest provides an in-memory object.Store for tests and benchmarks.
package objecttest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"
	"github.com/minio/crc64nvme"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// StreamThreshold is the largest object that Get returns in Object.Bytes.
const StreamThreshold = 1 << 20

type record struct {
	info object.Info
	data []byte
	part object.PartIdentity
}

// Store is a linearizable in-memory object.Store. It reports no version as ambiguous, and checks the client
// only in Put, UpdateTags and Delete.
type Store struct {
	// InjectError, if not nil, runs before each call with the method name ("Get", "WriteRange"
	// and so on), and its error fails the call. WriteRange fails halfway. Set it before use.
	InjectError func(method, key string) error

	mutex         sync.RWMutex
	records       map[string]record
	keys          *btree.BTreeG[string]
	versionCount  atomic.Uint64
	openBodyCount atomic.Int64

	outcomeMutex sync.Mutex
	outcomes     map[string]outcome
	// receipts maps the key of a record to the object.Receipt of its deletion.
	receipts sync.Map
}

// NewStore returns an empty Store.
func NewStore() *Store {
	return &Store{records: map[string]record{}, outcomes: map[string]outcome{}, keys: btree.NewOrderedG[string](32)}
}

// CountOpenBodies returns the number of bodies that Get returned and that are not closed yet.
func (s *Store) CountOpenBodies() int { return int(s.openBodyCount.Load()) }

// CountKeys returns the number of keys in all namespaces.
func (s *Store) CountKeys() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.records)
}

func (s *Store) getInjectedError(method, key string) error {
	if s.InjectError == nil {
		return nil
	}
	return s.InjectError(method, key)
}

func (s *Store) getRecord(key string) (record, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stored, found := s.records[key]
	return stored, found
}

// Get implements object.Store. It always reports one backend request.
func (s *Store) Get(request object.GetRequest) (object.Object, error) {
	result := object.Object{BackendRequests: 1}
	if err := s.getInjectedError("Get", request.Key); err != nil {
		return result, err
	}
	stored, found := s.getRecord(request.Key)
	if request.NeedsStateID {
		result.StateID = &protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(binary.BigEndian.Uint64(stored.info.Version[:]))}}
		result.StateID.Metadata[protocol.RegisterTags] = stored.info.TagTimestamp
	}
	if !found {
		return result, object.ErrNotFound
	}
	if stored.info.IsHidden() {
		return result, &object.HiddenError{Info: stored.info}
	}
	result.Info = stored.info
	switch {
	case request.MetadataOnly, request.NeedsBody != nil && !request.NeedsBody(stored.info):
	case len(stored.data) > StreamThreshold:
		s.openBodyCount.Add(1)
		result.Body = &body{store: s, key: request.Key, data: stored.data}
	default:
		result.Bytes = buffer.NewShared(stored.data)
	}
	return result, nil
}

type body struct {
	store *Store
	key   string
	data  []byte
}

func (b *body) WriteRange(destination io.Writer, offset, length int64) error {
	injected := b.store.getInjectedError("WriteRange", b.key)
	if injected != nil {
		length /= 2
	}
	for remaining := b.data[offset : offset+length]; len(remaining) > 0; {
		count, err := destination.Write(remaining[:min(len(remaining), StreamThreshold)])
		if err != nil {
			return err
		}
		remaining = remaining[count:]
	}
	return injected
}

func (b *body) Close() { b.store.openBodyCount.Add(-1) }

// Put implements object.Store.
func (s *Store) Put(request object.PutRequest) (object.Info, error) {
	if err := s.getInjectedError("Put", request.Key); err != nil {
		return object.Info{}, err
	}
	data := make([]byte, request.Size)
	if _, err := io.ReadFull(request.Body, data); err != nil {
		return object.Info{}, fmt.Errorf("read body: %w", err)
	}
	if request.Digest != nil {
		_, _ = request.Digest.Write(data) // A hash never fails.
	}
	return s.commitRecord(request, data)
}

func (s *Store) commitRecord(request object.PutRequest, data []byte) (object.Info, error) {
	if len(request.Key) > object.MaxKeyLength {
		return object.Info{}, fmt.Errorf("key length %d exceeds %d", len(request.Key), object.MaxKeyLength)
	}
	info := object.Info{
		Size: int64(len(data)), Checksum: crc64nvme.Checksum(data), Headers: request.Headers, Tags: request.Tags, TagTimestamp: request.TagTimestamp,
	}
	binary.BigEndian.PutUint64(info.Version[:], s.versionCount.Add(1))
	var err error
	if info.Attributes, err = request.Finish(info.Checksum); err != nil {
		return object.Info{}, err
	} else if isAbandoned(request.Client) {
		return object.Info{}, object.ErrAbandoned
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkCondition(request.Key, request.Condition); err != nil {
		return object.Info{}, err
	}
	if _, found := s.records[request.Key]; !found {
		s.keys.ReplaceOrInsert(request.Key)
	}
	if request.DateHeaders != nil {
		info.Headers = request.DateHeaders(info.Headers, object.Modification{Time: time.Now()})
	}
	s.records[request.Key] = record{info: info, data: data, part: request.Part}
	return info, nil
}

// checkCondition requires s.mutex.
func (s *Store) checkCondition(key string, condition *object.Condition) error {
	if stored, found := s.records[key]; found {
		return condition.Check(&stored.info)
	}
	return condition.Check(nil)
}

// Compose implements object.Store, and checks the preconditions of object.ComposeRequest.
func (s *Store) Compose(request object.ComposeRequest) error {
	if err := s.getInjectedError("Compose", request.Key); err != nil {
		return err
	}
	var parts [][]byte
	var previous object.PartIdentity
	for index, source := range request.Sources {
		stored, found := s.getRecord(source.Key)
		if !found || !source.Matches(stored.info) {
			return object.ErrSourceChanged
		}
		if object.GetPlacementKey(source.Key) != request.Key || stored.part.Number <= previous.Number ||
			index > 0 && stored.part.UploadSeed != previous.UploadSeed {
			return fmt.Errorf("source %q with identity %+v cannot follow %+v", source.Key, stored.part, previous)
		}
		parts, previous = append(parts, stored.data), stored.part
	}
	put := object.PutRequest{Key: request.Key, Headers: request.Headers, Tags: request.Tags, DateHeaders: request.DateHeaders, Condition: request.Condition}
	put.Finish = func(uint64) (string, error) { return request.Attributes, nil }
	return s.decideOutcome(request.RecordKey, outcome{attributes: request.Attributes}, func() error {
		_, err := s.commitRecord(put, bytes.Join(parts, nil))
		return err
	})
}

// outcome is what a record was given to.
type outcome struct {
	isCanceled bool
	attributes string
}

// decideOutcome calls apply if proposed is the first outcome of the record.
func (s *Store) decideOutcome(recordKey string, proposed outcome, apply func() error) error {
	s.outcomeMutex.Lock()
	defer s.outcomeMutex.Unlock()
	switch chosen, isDecided := s.outcomes[recordKey]; {
	case !isDecided:
		err := apply()
		if err == nil {
			s.outcomes[recordKey] = proposed
		}
		return err
	case chosen == proposed:
		return nil
	case chosen.isCanceled:
		return object.ErrNotFound
	}
	return object.ErrOtherCompletion
}

// CancelCompose implements object.Store.
func (s *Store) CancelCompose(recordKey string, _ object.Client) error {
	if err := s.getInjectedError("CancelCompose", recordKey); err != nil {
		return err
	}
	return s.decideOutcome(recordKey, outcome{isCanceled: true}, func() error { return nil })
}

// ConfirmCompose implements object.Store. No change of this store takes effect after it has failed.
func (s *Store) ConfirmCompose(recordKey string) error {
	return s.getInjectedError("ConfirmCompose", recordKey)
}

// ResolveCompose implements object.Store. No Compose of this store is ever interrupted.
func (s *Store) ResolveCompose(recordKey string) error {
	return s.getInjectedError("ResolveCompose", recordKey)
}

// EndCompose implements object.Store.
func (s *Store) EndCompose(recordKey string, receipt object.Receipt) error {
	err := s.Delete(recordKey, nil)
	if err == nil {
		s.receipts.Store(recordKey, receipt)
	}
	return err
}

// HasReceipt implements object.Store.
func (s *Store) HasReceipt(recordKey string, receipt object.Receipt) (bool, error) {
	stored, _ := s.receipts.Load(recordKey)
	return stored == receipt, nil
}

// ReadClock implements object.Store.
func (s *Store) ReadClock(key string) (time.Time, error) {
	return time.Now(), s.getInjectedError("ReadClock", key)
}

// GetClusterVersion implements object.Store.
func (s *Store) GetClusterVersion() format.Version { return format.Latest }

func (s *Store) updateInfo(method, key string, update func(*object.Info) error) (object.Info, error) {
	if err := s.getInjectedError(method, key); err != nil {
		return object.Info{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored, found := s.records[key]
	if !found || stored.info.IsHidden() && method != "MergeTags" {
		return object.Info{}, object.ErrNotFound
	}
	if err := update(&stored.info); err != nil {
		return object.Info{}, err
	}
	s.records[key] = stored
	return stored.info, nil
}

// UpdateTags implements object.Store.
func (s *Store) UpdateTags(key, tags string, client object.Client) error {
	if isAbandoned(client) {
		return object.ErrAbandoned
	}
	_, err := s.updateInfo("UpdateTags", key, func(info *object.Info) error {
		info.Tags, info.TagTimestamp = tags, info.TagTimestamp.Advance(uint64(time.Now().UnixNano()), 0)
		return nil
	})
	return err
}

// MergeTags implements object.Store.
func (s *Store) MergeTags(request object.TagMergeRequest) error {
	_, err := s.updateInfo("MergeTags", request.Key, func(info *object.Info) error {
		err := request.Check(*info)
		if err == nil && request.Timestamp.Compare(info.TagTimestamp) > 0 {
			info.Tags, info.TagTimestamp = request.Tags, request.Timestamp
		}
		return err
	})
	return err
}

// UpdateMetadata implements object.Store.
func (s *Store) UpdateMetadata(request object.MetadataRequest) (object.Info, error) {
	return s.updateInfo("UpdateMetadata", request.Key, func(info *object.Info) (err error) {
		info.Headers, err = request.ComputeHeaders(*info)
		if err == nil && !request.KeepsAge {
			info.Headers = request.AdvanceDate(info.Headers, time.Now())
		}
		if request.Tags != nil {
			info.Tags, info.TagTimestamp = *request.Tags, info.TagTimestamp.Advance(uint64(time.Now().UnixNano()), 0)
		}
		return err
	})
}

// Delete implements object.Store.
func (s *Store) Delete(key string, client object.Client) error {
	if isAbandoned(client) {
		return object.ErrAbandoned
	}
	return s.deleteRecord("Delete", key, nil)
}

func isAbandoned(client object.Client) bool { return client != nil && client.IsCanceled() }

// DeleteIf implements object.Store.
func (s *Store) DeleteIf(key string, condition object.Condition, _ object.Client) error {
	return s.deleteRecord("DeleteIf", key, &condition)
}

func (s *Store) deleteRecord(method, key string, condition *object.Condition) error {
	if err := s.getInjectedError(method, key); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkCondition(key, condition); err != nil {
		return err
	}
	delete(s.records, key)
	s.keys.Delete(key)
	return nil
}

// List implements object.Store.
func (s *Store) List(request object.ListRequest) (object.ListPage, error) {
	var page object.ListPage
	if err := s.getInjectedError("List", request.Prefix); err != nil {
		return page, err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	previous := request.StartAfter
	s.keys.AscendGreaterOrEqual(max(request.Prefix, request.StartAfter), func(key string) bool {
		suffix, matches := strings.CutPrefix(key, request.Prefix)
		if !matches {
			return false
		}
		entry := object.ListEntry{Key: key, Info: s.records[key].info}
		if entry.Info.IsHidden() && !request.IncludesHidden {
			return true
		}
		entry.Info.Tags, entry.Info.TagTimestamp = "", object.TagTimestamp{}
		if name, _, found := strings.Cut(suffix, request.Delimiter); found && request.Delimiter != "" {
			entry = object.ListEntry{Key: request.Prefix + name + request.Delimiter, IsPrefix: true}
		}
		if entry.Key <= previous {
			return true
		}
		page.Truncated = len(page.Entries) == request.Limit
		if !page.Truncated {
			page.Entries, previous = append(page.Entries, entry), entry.Key
		}
		return !page.Truncated
	})
	return page, nil
}
