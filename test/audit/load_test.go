package audit

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Hot and large keys are never deleted, and churn keys are deleted often. A cold key is written once,
// so that no overwrite hides its loss. A dated key changes a few times a second. A counter, and a
// lock that is created and deleted in turn, have conditional changes only.
const (
	hotKeyCount     = 4
	churnKeyCount   = 8
	largeKeyCount   = 2
	datedKeyCount   = 8
	uploadKeyCount  = 2
	counterKeyCount = 2
	rareKeyCount    = 200
	coldPrefixCount = 32
	minSmallSize    = 8
	// minLargeSize exceeds one stripe, so a large object is read through streams.
	minLargeSize = 700 << 10
)

// load sends a mix of every call through all proxies.
type load struct {
	clients      []*Client
	coldKeyCount atomic.Int64
	// validators has recent responses for each dated key.
	validators [datedKeyCount][4]atomic.Pointer[Request]
	// recentVersions has versions that listings have shown. Many have been deleted since.
	recentVersions [32]atomic.Pointer[Entry]
	consumers      []*Consumer
}

func (l *load) pickClient() *Client { return l.clients[rand.N(len(l.clients))] }

func (l *load) getSettings() Settings { return l.clients[0].Recorder.Settings }

func pickKey(prefix string, count int) string { return fmt.Sprint(prefix, rand.N(count)) }

func pickSmallSize() int64 { return minSmallSize + rand.Int64N(1<<(6+rand.N(11))) }

func formatColdKey(index int64) string {
	return fmt.Sprintf("cold/%d/%d", index%coldPrefixCount, index)
}

// workerGroup runs clients, each of which pauses for a random time between its requests.
type workerGroup struct {
	running  sync.WaitGroup
	stopped  chan struct{}
	stopOnce sync.Once
}

func newWorkerGroup() *workerGroup { return &workerGroup{stopped: make(chan struct{})} }

func (g *workerGroup) startWorkers(count int, meanInterval time.Duration, sendRequest func()) {
	for range count {
		g.running.Go(func() {
			for {
				sendRequest()
				select {
				case <-g.stopped:
					return
				case <-time.After(rand.N(2 * meanInterval)):
				}
			}
		})
	}
}

func (g *workerGroup) stopWorkers() {
	g.stopOnce.Do(func() { close(g.stopped) })
	g.running.Wait()
}

// start returns a function that stops the load and waits for its requests.
func (l *load) start(interval time.Duration) (stop func()) {
	workers := newWorkerGroup()
	workers.startWorkers(12, interval, func() { l.useSmallKey(pickKey("hot/", 1+rand.N(hotKeyCount))) })
	workers.startWorkers(6, interval, l.useChurnKey)
	workers.startWorkers(2, 2*interval, l.useUploadKey)
	workers.startWorkers(4, 2*interval, l.useColdKey)
	workers.startWorkers(3, 80*time.Millisecond, l.changeDatedKey)
	workers.startWorkers(2, interval, l.readDatedKey)
	workers.startWorkers(2, 100*interval, l.writeLargeKey)
	workers.startWorkers(2, 10*interval, l.readLargeKey)
	workers.startWorkers(4, 2*interval, func() { IncrementCounter(l.pickClient, pickKey(counterPrefix, counterKeyCount)) })
	workers.startWorkers(2, 2*interval, l.toggleLock)
	workers.startWorkers(1, 4*interval, l.toggleRareKey)
	if l.getSettings().IsVersioned {
		workers.startWorkers(6, 2*interval, l.useVersionedKey)
	}
	for _, consumer := range l.consumers {
		workers.startWorkers(1, 2*interval, func() { l.followFeed(consumer) })
	}
	return workers.stopWorkers
}

func (l *load) useSmallKey(key string) {
	switch choice := rand.N(100); {
	case choice < 15:
		l.pickClient().PutObject(key, pickSmallSize())
	case choice < 19:
		l.pickClient().PutObjectIf(key, pickSmallSize(), l.readCondition(key))
	case choice < 20:
		l.pickClient().CopyObjectIf(key, pickSmallSize(), l.readCondition(key))
	case choice < 43:
		l.updateMetadata(key)
	default:
		l.readKey(key, minSmallSize)
	}
}

// readCondition returns no condition if its read is refused.
func (l *load) readCondition(key string) Condition {
	return l.pickClient().HeadObject(key).getCondition()
}

func (l *load) toggleLock() {
	const key = "lock"
	if condition := l.readCondition(key); condition.IfMatch != "" {
		l.pickClient().DeleteObjectIf(key, condition.IfMatch)
	} else {
		l.pickClient().PutObjectIf(key, pickSmallSize(), Condition{IfNoneMatch: "*"})
	}
}

// toggleRareKey races two changes of a key, which then stays unchanged for long enough to be repaired, or reclaimed.
func (l *load) toggleRareKey() {
	key := pickKey("rare/", rareKeyCount)
	condition := l.readCondition(key)
	var changes sync.WaitGroup
	for range 2 {
		changes.Go(func() {
			switch client, choice := l.pickClient(), rand.N(4); {
			case condition.IfMatch != "" && choice == 0:
				client.DeleteObject(key)
			case condition.IfMatch != "" && choice < 3:
				client.DeleteObjectIf(key, condition.IfMatch)
			case choice == 0:
				client.PutObject(key, pickSmallSize())
			case choice == 1:
				client.CopyObjectIf(key, pickSmallSize(), condition)
			default:
				client.PutObjectIf(key, pickSmallSize(), condition)
			}
		})
	}
	changes.Wait()
}

// updateMetadata sends no self-copy in a versioned bucket, where that writes a second version with the same ETag.
func (l *load) updateMetadata(key string) {
	if l.getSettings().IsVersioned {
		l.pickClient().UpdateTag(key)
		return
	}
	switch client := l.pickClient(); rand.N(12) {
	case 0, 1, 2, 3:
		client.UpdateHeader(key)
	case 4:
		client.UpdateMetadata(key, client.HeadObject(key).ETag)
	case 5:
		client.UpdateChecksum(key)
	default:
		client.UpdateTag(key)
	}
}

func (l *load) useUploadKey() {
	switch key := pickKey("upload/", uploadKeyCount); rand.N(10) {
	case 0:
		l.pickClient().DeleteObject(key)
	case 1, 2:
		l.raceUpload(key)
	default:
		l.useSmallKey(key)
	}
}

// raceUpload completes an upload beside a second completion or an abort, and again after another request.
func (l *load) raceUpload(key string) {
	upload := UploadParts(l.pickClient, key, pickSmallSize())
	if upload == nil {
		return
	}
	if rand.N(2) == 0 {
		upload.SetCondition(l.readCondition(key))
	}
	var rival sync.WaitGroup
	rival.Go(func() {
		if client := l.pickClient(); rand.N(3) == 0 {
			time.Sleep(rand.N(20 * time.Millisecond))
			client.AbortUpload(upload)
		} else {
			client.CompleteUpload(upload)
		}
	})
	l.pickClient().CompleteUpload(upload)
	l.useSmallKey(key)
	l.pickClient().CompleteUpload(upload)
	rival.Wait()
}

// readKey starts a range below minSize, which every version of key has.
func (l *load) readKey(key string, minSize int64) {
	selected := Range{rand.N(minSize), 1 + rand.Int64N(1<<rand.N(24))}
	switch rand.N(10) {
	case 0:
		l.pickClient().GetTags(key)
	case 1, 2:
		l.pickClient().GetObject(key, GetOptions{IfNoneMatch: l.pickClient().HeadObject(key).ETag})
	case 3, 4:
		head := l.pickClient().HeadObject(key)
		if head.isSuccess() {
			selected.Offset = rand.N(head.Size)
		}
		l.pickClient().GetObject(key, GetOptions{IfMatch: head.ETag, Range: selected})
	case 5:
		l.pickClient().GetObject(key, GetOptions{Range: selected})
	default:
		l.pickClient().GetObject(key, GetOptions{})
	}
}

func (l *load) useChurnKey() {
	index := rand.N(churnKeyCount)
	key := fmt.Sprint("churn/", index)
	switch choice := rand.N(100); {
	case choice < 6:
		l.pickClient().DeleteObject(key)
	case choice < 8:
		l.pickClient().DeleteObjects(key, fmt.Sprint("churn/", (index+1)%churnKeyCount))
	case choice < 14:
		l.pickClient().ListObjects("churn/", 1+rand.Int32N(churnKeyCount))
	case choice < 18:
		l.pickClient().DeleteObjectIf(key, l.readCondition(key).IfMatch)
	case choice < 22:
		l.pickClient().PutObjectIf(key, pickSmallSize(), Condition{IfNoneMatch: "*"})
	default:
		l.useSmallKey(key)
	}
}

func (l *load) useColdKey() {
	key := formatColdKey(rand.N(l.coldKeyCount.Load() + 1))
	switch choice := rand.N(100); {
	case choice < 5:
		l.pickClient().PutObjectIf(formatColdKey(l.coldKeyCount.Add(1)), pickSmallSize(), Condition{IfNoneMatch: "*"})
	case choice < 15:
		l.pickClient().PutObject(formatColdKey(l.coldKeyCount.Add(1)), pickSmallSize())
	case choice < 20:
		l.pickClient().CopyObject(pickKey("churn/", churnKeyCount), formatColdKey(l.coldKeyCount.Add(1)))
	case choice < 25:
		l.pickClient().DeleteObject(key)
	case choice < 30:
		l.pickClient().ListObjects(fmt.Sprintf("cold/%d/", rand.N(coldPrefixCount)), 20)
	case choice < 45:
		l.updateMetadata(key)
	default:
		l.readKey(key, minSmallSize)
	}
}

// changeDatedKey sends one change, or two at once.
func (l *load) changeDatedKey() {
	index := rand.N(datedKeyCount)
	key := fmt.Sprint("dated/", index)
	var changes sync.WaitGroup
	for range 1 + rand.N(2) {
		changes.Go(func() {
			switch client := l.pickClient(); rand.N(6) {
			case 0:
				client.DeleteObject(key)
			case 1, 2:
				if !l.getSettings().IsVersioned {
					l.saveValidator(index, client.UpdateHeader(key))
				}
			case 3:
				client.PutObjectIf(key, pickSmallSize(), l.readCondition(key))
			default:
				client.PutObject(key, pickSmallSize())
			}
		})
	}
	changes.Wait()
}

func (l *load) readDatedKey() {
	index := rand.N(datedKeyCount)
	key, saved := fmt.Sprint("dated/", index), &l.validators[index]
	var options GetOptions
	if earlier := saved[rand.N(len(saved))].Load(); earlier != nil && rand.N(3) == 0 {
		options.IfUnmodifiedSince = earlier.GetValidator()
	} else if earlier != nil {
		options.IfModifiedSince = earlier.GetValidator()
	}
	l.saveValidator(index, l.pickClient().GetObject(key, options))
}

func (l *load) saveValidator(keyIndex int, r *Request) {
	if saved := &l.validators[keyIndex]; r.isSuccess() {
		saved[rand.N(len(saved))].Store(r)
	}
}

func (l *load) writeLargeKey() {
	key := pickKey("large/", largeKeyCount)
	if rand.N(10) == 0 {
		key = formatColdKey(l.coldKeyCount.Add(1))
	}
	if size := minLargeSize + rand.Int64N(4<<20); rand.N(3) == 0 {
		UploadMultipart(l.pickClient, key, partSize+size)
	} else if rand.N(2) == 0 {
		l.pickClient().PutObjectIf(key, size, l.readCondition(key))
	} else {
		l.pickClient().PutObject(key, size)
	}
}

func (l *load) readLargeKey() {
	if key := pickKey("large/", largeKeyCount); rand.N(5) == 0 {
		l.updateMetadata(key)
	} else {
		l.readKey(key, minLargeSize)
	}
}
