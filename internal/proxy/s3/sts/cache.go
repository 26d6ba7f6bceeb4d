package sts

import (
	"strings"
	"sync"

	"ecstore/internal/control/catalog"
	"ecstore/internal/s3api/s3err"
)

const (
	// maxCacheBytes holds about 10,000 sessions with a usual policy.
	maxCacheBytes = 32 << 20
	// entryOverhead covers a Session and its entry in the map.
	entryOverhead = 512
)

// Cache keeps verified sessions, so that only the first request of a session parses its token and its policy. The zero Cache is
// ready for concurrent use.
type Cache struct {
	// mutex guards the other fields.
	mutex sync.RWMutex
	// sessions is indexed by token.
	sessions  map[string]*Session
	byteCount int
}

// GetSession returns the session with accessKeyID and token. The caller must also call Session.CheckValidity.
func (c *Cache) GetSession(accessKeyID, token string, getParent func(id string) (*catalog.AccessKey, error)) (session *Session, err error) {
	if token == "" {
		return nil, s3err.InvalidAccessKeyID.Errorf("the access key ID belongs to temporary credentials, but the request has no x-amz-security-token")
	}
	if len(token) > maxTokenLength {
		return nil, errInvalidToken
	}
	c.mutex.RLock()
	session = c.sessions[token]
	c.mutex.RUnlock()
	if session == nil {
		// The memory of a request's strings is reused.
		if session, err = verifyToken(strings.Clone(token), getParent); err != nil {
			return nil, err
		}
		c.addSession(session)
	}
	if session.AccessKeyID != accessKeyID {
		return nil, errInvalidToken
	}
	return session, nil
}

// addSession evicts random entries, which costs each of them only one more verification.
func (c *Cache) addSession(session *Session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions == nil {
		c.sessions = map[string]*Session{}
	}
	if c.sessions[session.Token] != nil {
		return
	}
	c.byteCount += session.estimateSize()
	for token, evicted := range c.sessions {
		if c.byteCount <= maxCacheBytes {
			break
		}
		c.byteCount -= evicted.estimateSize()
		delete(c.sessions, token)
	}
	c.sessions[session.Token] = session
}

func (s *Session) estimateSize() int {
	// The parsed claims and statements take at most twice the length of the token.
	size := entryOverhead + 3*len(s.Token)
	if s.Policy != nil {
		size += s.Policy.GetAutomatonSize()
	}
	return size
}
