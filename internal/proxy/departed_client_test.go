package proxy

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/history"
	"ecstore/internal/testutil/virtualtime"
)

// departedClient has received the current version at responseTime, and has then left without a FIN.
type departedClient struct {
	constantClient
	responseTime time.Time
}

func (c departedClient) GetProofAge() (time.Duration, bool) { return time.Since(c.responseTime), true }

func (departedClient) HasReceivedVersion(protocol.VersionID) bool { return true }

// A change that waits for a shared round has reached no server, so neither the servers nor the base show that it has begun.
//
//mutation:requires a shared round needs a proof that follows its members
func TestAbandonedChangeReplacesNoLaterMemberOfItsRound(t *testing.T) {
	const key = "b/tile"
	putWithCondition := func(condition *object.Condition) func(*Proxy, string, object.Client) error {
		return func(p *Proxy, value string, client object.Client) error {
			_, err := p.Put(object.PutRequest{
				Key: key, Body: strings.NewReader(value), Size: int64(len(value)), Client: client, MayBeSuperseded: true, Condition: condition,
				Finish: func(uint64) (string, error) { return "", nil },
			})
			return err
		}
	}
	for name, c := range map[string]struct {
		getSharer func(*Proxy) *sharer
		change    func(p *Proxy, value string, client object.Client) error
	}{
		"put": {func(p *Proxy) *sharer { return &p.putSharer }, putWithCondition(nil)},
		"put if it exists": {
			func(p *Proxy) *sharer { return &p.overwriteSharer },
			putWithCondition(&object.Condition{Matches: func(object.Info) bool { return true }, MatchesEveryObject: true}),
		},
		"tags": {
			func(p *Proxy) *sharer { return &p.tagSharer },
			func(p *Proxy, value string, client object.Client) error { return p.UpdateTags(key, value, client) },
		},
	} {
		virtualtime.Run(t, name, func(t *testing.T) {
			p, _ := newSmallProxy(t, t.TempDir())
			require.NoError(t, putWithCondition(nil)(p, "", nil))
			time.Sleep(time.Second)
			require.NoError(t, c.change(p, "first", nil))
			time.Sleep(time.Second)
			// The replies about another key have later clocks than the previous arrival.
			require.NoError(t, p.Delete("b/other", nil))
			time.Sleep(time.Second)
			abandonedClient := departedClient{responseTime: time.Now()}
			time.Sleep(time.Second)

			var changes sync.WaitGroup
			slowRoundEnd := make(chan struct{})
			changes.Go(func() {
				assert.NoError(t, c.getSharer(p).shareChange(key, nil, func(object.Client) error { <-slowRoundEnd; return nil }))
			})
			synctest.Wait()
			changes.Go(func() { assert.NoError(t, c.change(p, "later", constantClient{isReachable: true})) })
			synctest.Wait()
			changes.Go(func() { assert.ErrorIs(t, c.change(p, "abandoned", abandonedClient), object.ErrAbandoned) })
			synctest.Wait()
			close(slowRoundEnd)
			changes.Wait()

			result, err := p.Get(object.GetRequest{Key: key, NeedsBody: func(object.Info) bool { return true }})
			require.NoError(t, err)
			defer result.Close()
			require.Equal(t, "later", string(result.Bytes.GetBytes())+result.Info.Tags)
		})
	}
}

// fullDiskKeys refuses the ballot of a deletion record.
type fullDiskKeys struct{ history.Keys }

func (k fullDiskKeys) WriteHidden(key string, envelope protocol.Envelope, headers string, condition *change.Condition) error {
	if condition != nil {
		return protocol.ErrNoQuorum
	}
	return k.Keys.WriteHidden(key, envelope, headers, nil)
}

// On full disks, the deletion reserves its record at the entry key, which the later PUT has never touched.
//
//mutation:requires a change of a history always probes its client
func TestAbandonedDeletionOfTheNullVersionRemovesNoLaterPut(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, _ := newSmallProxy(t, t.TempDir())
		putNullVersion := func(body string) {
			_, err := putVersion(p, key, strings.NewReader(body), len(body), object.Versioning{WritesNull: true})
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		putNullVersion("first")
		// A change without a condition lets the proxy propose timestamps.
		require.NoError(t, p.Delete("b/other", nil))
		time.Sleep(time.Second)
		abandonedClient := departedClient{responseTime: time.Now()}
		putNullVersion("later")

		versions, keys := p.openHistory(key, abandonedClient)
		versions.Keys = fullDiskKeys{keys}
		err := versions.DeleteVersion(object.HistoryID{}, func(*protocol.State) error { return nil })
		assert.ErrorIs(t, err, object.ErrAbandoned)
		result, err := p.Get(object.GetRequest{Key: key})
		require.NoError(t, err)
		defer result.Close()
		require.Equal(t, "later", string(result.Bytes.GetBytes()))
	})
}
