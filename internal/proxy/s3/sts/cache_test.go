package sts

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
)

var parentKey = &catalog.AccessKey{ID: "parent", Secret: "parent-secret"}

func getParentKey(string) (*catalog.AccessKey, error) { return parentKey, nil }

func issueSession(t testing.TB, keyPattern string) *Session {
	document := `{"Statement":{"Effect":"Allow","Action":"s3:GetObject","Resource":"arn:aws:s3:::tiles/` + keyPattern + `"}}`
	session, err := Issue(parentKey, Identity{SessionName: "job"}, document, time.Now().Add(time.Hour))
	require.NoError(t, err)
	return session
}

func TestCacheBoundsTheMemoryOfLargePolicies(t *testing.T) {
	var cache Cache
	const sessionCount = 500
	for range sessionCount {
		issued := issueSession(t, "?"+strings.Repeat("a", 1900))
		verified, err := cache.GetSession(issued.AccessKeyID, issued.Token, getParentKey)
		require.NoError(t, err)
		require.Equal(t, issued.Secret, verified.Secret)
	}
	automatonBytes := 0
	for _, session := range cache.sessions {
		automatonBytes += session.Policy.GetAutomatonSize()
	}
	require.Less(t, len(cache.sessions), sessionCount)
	require.InDelta(t, 0.9*maxCacheBytes, automatonBytes, 0.1*maxCacheBytes)
}

func BenchmarkGetSession(b *testing.B) {
	issued := issueSession(b, "12/*")
	for name, isCached := range map[string]bool{"First": false, "Later": true} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for cache := new(Cache); b.Loop(); {
				if _, err := cache.GetSession(issued.AccessKeyID, issued.Token, getParentKey); err != nil {
					b.Fatal(err)
				}
				if !isCached {
					cache = new(Cache)
				}
			}
		})
	}
}
