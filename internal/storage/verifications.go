package storage

import (
	"slices"
	"sync"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

const (
	// maxInteractiveVerifyBytes is the largest fragment that is verified at the priority of reads.
	maxInteractiveVerifyBytes = 1 << 20
	// maxVerificationWaiters bounds the requests that wait for one verification. Further ones are answered without it.
	maxVerificationWaiters = 256
)

// verificationID names one landing of a fragment. Its location changes with compaction, and is zero.
type verificationID struct {
	key      string
	fragment protocol.Fragment
}

// verification reads one large fragment for all requests that need it until its result expires.
type verification struct {
	server   *Server
	id       verificationID
	fragment protocol.Fragment

	// verificationTable.mutex guards the remaining fields until isFinished. isShed says that there is no result.
	waiters            []*exchange
	isFinished, isShed bool
	err                error
}

// verificationTable holds the verifications that are in progress or have a current result.
type verificationTable struct {
	mutex   sync.Mutex
	entries map[verificationID]*verification
}

// awaitVerifications removes the large fragments from e.unverified. It returns false if a verification has taken
// ownership of e, which then occupies no worker until it is resubmitted.
func (e *exchange) awaitVerifications() (isDone bool) {
	for {
		if v := e.verification; v != nil {
			e.verification = nil
			if v.isShed {
				e.reply.IsVerified, e.unverified = false, e.unverified[:0]
			} else if v.err != nil {
				e.omitUnverified(&v.fragment, v.err)
			}
		}
		index := slices.IndexFunc(e.unverified, func(f protocol.Fragment) bool { return f.Size > wire.MaxInlineFragment })
		if index < 0 {
			return true
		}
		fragment := e.unverified[index]
		e.unverified = slices.Delete(e.unverified, index, index+1)
		e.detach()
		if e.joinVerification(fragment) {
			return false
		}
	}
}

// joinVerification sets e.verification, and reports whether e has become its waiter.
func (e *exchange) joinVerification(fragment protocol.Fragment) (isWaiting bool) {
	s, id := e.server, verificationID{e.request.Key, fragment}
	id.fragment.Location = protocol.Location{}
	s.verifications.mutex.Lock()
	v, exists := s.verifications.entries[id]
	if !exists {
		v = &verification{server: s, id: id, fragment: fragment}
		s.verifications.entries[id] = v
	}
	e.verification = v
	switch {
	case v.isFinished:
	case len(v.waiters) == maxVerificationWaiters:
		e.verification = &verification{isShed: true}
	default:
		v.waiters, isWaiting = append(v.waiters, e), true
	}
	request := admission.Request{Deadline: time.Now().Add(e.scheduling.Timeout), Tenant: object.GetTenant(id.key), Priority: e.scheduling.Priority}
	s.verifications.mutex.Unlock()
	if !exists {
		if fragment.Size > maxInteractiveVerifyBytes {
			request.Priority = max(request.Priority, admission.PriorityBulk)
		}
		s.selectWorkers(&fragment).submitTask(v, request)
	}
	return isWaiting
}

// run implements task.
func (v *verification) run() { v.finish(v.server.store.VerifyFragment(v.id.key, &v.fragment), false) }

// shed implements task.
func (v *verification) shed() { v.finish(nil, true) }

func (v *verification) finish(err error, isShed bool) {
	t := &v.server.verifications
	t.mutex.Lock()
	waiters := v.waiters
	v.waiters, v.isFinished, v.isShed, v.err = nil, true, isShed, err
	t.mutex.Unlock()
	remove := func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.entries, v.id)
	}
	switch {
	case isShed:
		remove()
	case err != nil:
		time.AfterFunc(protocol.GetVerificationLifetime(0), remove)
	default:
		time.AfterFunc(protocol.GetVerificationLifetime(v.fragment.Size), remove)
	}
	for _, e := range waiters {
		e.submitToWorkers()
	}
}
