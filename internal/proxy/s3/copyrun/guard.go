package copyrun

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"ecstore/internal/object"
)

const (
	// confirmationLifetime is the time from the start of a read of the record during which a write may rely on it.
	confirmationLifetime = time.Second
	// renewalAge is the age from which a confirmation is renewed. A write that has found no renewal pending has the
	// remainder of confirmationLifetime for its check.
	renewalAge = 750 * time.Millisecond
	// maxSharedAge is the age up to which a new write relies on the read of another.
	maxSharedAge = 250 * time.Millisecond
)

var errUnconfirmed = fmt.Errorf("%w: the record of copy runs was not read within %v of the last check", object.ErrUnavailable, confirmationLifetime)

// Cache has the latest read of each record, which saves most writes of a busy run their own. The zero value is empty.
type Cache struct {
	// confirmations maps a store key to a *confirmation.
	confirmations sync.Map
}

type confirmation struct {
	record
	startTime time.Time
}

// Guard decides whether one write may be committed. The last check of a write cannot block, so it relies on a recent
// read of the record, which is repeated in the background for as long as the write takes.
type Guard struct {
	registry   Registry
	token, key string
	getTime    func() time.Time

	// mutex protects the remaining fields.
	mutex sync.Mutex
	// confirmedAt is the start of the latest read that has succeeded.
	confirmedAt             time.Time
	isSuperseded, isReading bool
}

// NewGuard reads the record at most once, for a write of key with token. It does not retain the two strings.
func (r Registry) NewGuard(token, key string, getTime func() time.Time) (*Guard, error) {
	guard := &Guard{registry: r, token: strings.Clone(token), key: strings.Clone(key), getTime: getTime}
	// A shared read refuses nothing, because it can precede the registration of token.
	if value, exists := r.cache.confirmations.Load(r.storeKey); exists {
		if shared := value.(*confirmation); getTime().Sub(shared.startTime) < maxSharedAge && shared.allowsWrite(token, key) {
			guard.confirmedAt = shared.startTime
			return guard, nil
		}
	}
	return guard, guard.readConfirmation()
}

func (g *Guard) readConfirmation() error {
	startTime := g.getTime()
	current, _, err := g.registry.readRecord()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isReading = false
	if err == nil {
		g.registry.cache.confirmations.Store(g.registry.storeKey, &confirmation{current, startTime})
		g.confirmedAt = startTime
		g.isSuperseded = !current.allowsWrite(g.token, g.key)
	}
	return err
}

// IsRenewalPending reports whether the caller has to postpone Check, and then starts a read unless one is running.
// It does not block. g may be nil.
func (g *Guard) IsRenewalPending() bool {
	if g == nil {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isSuperseded || g.getTime().Sub(g.confirmedAt) < renewalAge {
		return false
	}
	if !g.isReading {
		g.isReading = true
		go g.readConfirmation() // After an error the renewal stays pending, and the next call repeats it.
	}
	return true
}

// Check returns nil if the write may be committed now. Otherwise it returns ErrSuperseded, or object.ErrUnavailable
// if the confirmation has expired. It does not block. g may be nil.
func (g *Guard) Check() error {
	if g == nil {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.isSuperseded:
		return ErrSuperseded
	case g.getTime().Sub(g.confirmedAt) >= confirmationLifetime:
		return errUnconfirmed
	}
	return nil
}
