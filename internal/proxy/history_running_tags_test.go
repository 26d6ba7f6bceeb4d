package proxy

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/history"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// delayedClient answers its probes from answerTime on.
type delayedClient struct {
	constantClient
	answerTime time.Time
}

func (c delayedClient) PollProbe(startTime *time.Duration) bool {
	*startTime = 1
	return !time.Now().Before(c.answerTime)
}

// crashingKeys fails every read after the commit of its tag update.
type crashingKeys struct {
	history.Keys
	hasCommitted bool
}

func (k *crashingKeys) UpdateTags(key, tags string, bound protocol.MetadataTimestamp, check, confirm func(*protocol.State) error) (*protocol.State, error) {
	defer func() { k.hasCommitted = true }()
	return k.Keys.UpdateTags(key, tags, bound, check, confirm)
}

func (k *crashingKeys) ReadState(key string) (*protocol.State, error) {
	if k.hasCommitted {
		return nil, protocol.ErrDeadline
	}
	return k.Keys.ReadState(key)
}

// readTagsAfterOverwrite starts a tag update at updateStart, which commits at updateEnd. A PUT starts at 50 ms, and commits at 3 s.
// It requires the new tags at the head, and returns those of the replaced version.
func readTagsAfterOverwrite(t *testing.T, updateStart, updateEnd time.Duration) string {
	const key = "b/tile"
	p, _ := newSmallProxy(t, t.TempDir())
	id, startTime := requireVersion(t, p, key, nil), time.Now()
	var writer sync.WaitGroup
	writer.Go(func() {
		time.Sleep(50 * time.Millisecond)
		_, err := p.Put(object.PutRequest{
			Key: key, Body: strings.NewReader(""), Versioning: new(object.Versioning), Client: delayedClient{answerTime: startTime.Add(3 * time.Second)},
			Finish: func(uint64) (string, error) { return "", nil },
		})
		assert.NoError(t, err)
	})
	time.Sleep(updateStart)
	versions, keys := p.openHistory(key, delayedClient{answerTime: startTime.Add(updateEnd)})
	versions.Keys = &crashingKeys{Keys: keys}
	_, err := versions.UpdateTags(nil, "new")
	require.ErrorIs(t, err, protocol.ErrDeadline)
	requireVersionTags(t, p, key, id, "new")
	writer.Wait()
	result, err := p.GetVersion(object.GetRequest{Key: key, MetadataOnly: true}, id)
	require.NoError(t, err)
	return result.Tags
}

//mutation:requires a copy waits for the running updates of its source
func TestOverwriteKeepsTheTagsOfAnEarlierUpdate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) { require.Equal(t, "new", readTagsAfterOverwrite(t, 0, 500*time.Millisecond)) })
}

//mutation:requires an update of the head writes the entry first
func TestOverwriteKeepsTheTagsOfALaterUpdate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) { require.Equal(t, "new", readTagsAfterOverwrite(t, time.Second, 2*time.Second)) })
}

func TestKnownIssueTagsOfAStalledUpdateGoBackAtAnOverwrite(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		tags := readTagsAfterOverwrite(t, 0, 2*time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "new", tags) })
	})
}

func TestAbandonedUpdateDelaysOnlyTheWritesOfTheNextSecond(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, _ := newSmallProxy(t, t.TempDir())
		requireVersion(t, p, key, nil)
		for pause, maxDuration := range map[time.Duration]time.Duration{0: 1200 * time.Millisecond, time.Second: 100 * time.Millisecond} {
			_, err := p.UpdateVersionTags(key, nil, "abandoned", new(clientLostAtProbe))
			require.ErrorIs(t, err, object.ErrAbandoned)
			time.Sleep(pause)
			startTime := time.Now()
			requireVersion(t, p, key, nil)
			require.Less(t, time.Since(startTime), maxDuration)
		}
	})
}
