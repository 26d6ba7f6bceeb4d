package listing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/protocol"
)

func TestRunningLimitRisesUnderAConstantLag(t *testing.T) {
	// A round with a reply delay of 800 ms takes this long, because it also waits for its hedges.
	const duration = 1310 * time.Millisecond
	running := admission.NewSemaphore(admission.Config{Policy: admission.Policy{Target: time.Hour, MaxLength: maxWaitingListings}, Capacity: initialRunningListings})
	defer running.SetCapacity(maxRunningListings + 1)
	for range maxRunningListings + 1 {
		go running.Acquire(admission.Request{Priority: admission.PriorityListing, Deadline: time.Now().Add(time.Minute)})
	}
	require.Eventually(t, func() bool { return running.GetWaiterCount() > maxRunningListings-initialRunningListings }, time.Minute, time.Millisecond)
	lister := &Lister{running: running, targetDuration: protocol.DefaultTiming.Deadline / targetsPerDeadline}
	for range maxRunningListings {
		running.SetCapacity(lister.chooseRunningLimit(running.GetCapacity(), duration, minCongestionBytes))
	}
	require.EqualValues(t, maxRunningListings, running.GetCapacity())
}
