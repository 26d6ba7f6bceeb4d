package proxy

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
)

func putWithEnvelope(p *Proxy, request object.PutRequest, content string, envelope object.Envelope) (object.Info, error) {
	request.Body, request.Size = strings.NewReader(content), int64(len(content))
	request.Finish = func(uint64) (string, error) { return envelope.Wrap(""), nil }
	return p.Put(request)
}

func listKeys(t *testing.T, p *Proxy, request object.ListRequest) (keys []string) {
	request.Limit = 10
	page, err := p.List(request)
	require.NoError(t, err)
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	return keys
}

func TestHiddenMarkerCountsAsAbsent(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, _ := newSmallProxy(t, t.TempDir())
		hidden := object.Envelope{IsHidden: true, Stamp: "7"}
		for key, envelope := range map[string]object.Envelope{"b/empty/a": hidden, "b/mixed/a": hidden, "b/mixed/b": {}} {
			_, err := putWithEnvelope(p, object.PutRequest{Key: key}, "", envelope)
			require.NoError(t, err)
		}
		_, err := p.Get(object.GetRequest{Key: "b/empty/a"})
		require.ErrorIs(t, err, object.ErrNotFound)
		found, _ := errors.AsType[*object.HiddenError](err)
		require.Equal(t, hidden, found.Info.GetEnvelope())
		require.ErrorIs(t, p.UpdateTags("b/empty/a", "tags", nil), object.ErrNotFound)
		require.Equal(t, []string{"b/mixed/b"}, listKeys(t, p, object.ListRequest{Prefix: "b/"}))
		require.Equal(t, []string{"b/mixed/"}, listKeys(t, p, object.ListRequest{Prefix: "b/", Delimiter: "/"}))
		require.Equal(t, []string{"b/empty/", "b/mixed/"}, listKeys(t, p, object.ListRequest{Prefix: "b/", Delimiter: "/", IncludesHidden: true}))

		_, err = putIf(p, "b/empty/a", nil, matchVersion(found.Info))
		require.ErrorIs(t, err, object.ErrKeyAbsent)
		_, err = putIf(p, "b/empty/a", nil, &object.Condition{})
		require.NoError(t, err)
		_, err = putWithEnvelope(p, object.PutRequest{Key: "b/bytes"}, "bytes", hidden)
		require.ErrorContains(t, err, "must be empty")
	})
}

func TestTagMergeKeepsTheHigherTimestamp(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, _ := newSmallProxy(t, t.TempDir())
		request := object.PutRequest{Key: "b/tile", Tags: "5", TagTimestamp: protocol.NewMetadataTimestamp(5, 0), Condition: &object.Condition{}}
		_, err := putWithEnvelope(p, request, "bytes", object.Envelope{})
		require.NoError(t, err)
		for _, step := range []struct {
			nanos          uint64
			tags, expected string
			checkError     error
		}{{4, "4", "5", nil}, {7, "7", "7", nil}, {6, "6", "7", nil}, {8, "8", "7", object.ErrPreconditionFailed}} {
			merge := object.TagMergeRequest{Key: "b/tile", Tags: step.tags, Timestamp: protocol.NewMetadataTimestamp(step.nanos, 0)}
			merge.Check = func(object.Info) error { return step.checkError }
			require.Equal(t, step.checkError, p.MergeTags(merge))
			current, err := p.Get(object.GetRequest{Key: "b/tile", MetadataOnly: true})
			require.NoError(t, err)
			require.Equal(t, step.expected, current.Tags)
		}
	})
}

func TestListingContinuesAfterMoreHiddenMarkersThanFitItsDeadline(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, cluster := newSmallProxy(t, t.TempDir())
		for index := range 100 {
			_, err := putWithEnvelope(p, object.PutRequest{Key: fmt.Sprintf("b/a/%03d", index)}, "", object.Envelope{IsHidden: index < 99})
			require.NoError(t, err)
		}
		for _, node := range cluster.Nodes {
			node.Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: 1900})
		}
		request := object.ListRequest{Prefix: "b/", Delimiter: "/", Limit: 1}
		_, err := p.List(request)
		require.ErrorIs(t, err, object.ErrUnavailable)
		request.AllowsEmptyPage = true
		for {
			page, err := p.List(request)
			require.NoError(t, err)
			if len(page.Entries) > 0 {
				require.Equal(t, "b/a/", page.Entries[0].Key)
				return
			}
			require.Greater(t, page.SkippedKey, request.StartAfter)
			request.StartAfter, request.FollowsSkippedKey = page.SkippedKey, true
		}
	})
}
