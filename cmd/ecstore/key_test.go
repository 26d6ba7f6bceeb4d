package main

import (
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestParseScopes(t *testing.T) {
	scopes, err := parseScopes([]string{"tiles", "tiles/contractor", "tiles/a/b/"})
	require.NoError(t, err)
	require.Equal(t, []string{"tiles", "tiles/contractor/", "tiles/a/b/"}, scopes)
	for _, values := range [][]string{nil, {"tiles", ""}, {"tiles/"}, {"Tiles"}, {"/a"}, {"tiles/a/*"}, {"s3://tiles"}} {
		_, err := parseScopes(values)
		require.ErrorContains(t, err, "--bucket", "%q", values)
	}
}

func TestParseExpiry(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, value := range []string{"24h", "2030-01-02T01:00:00+01:00"} {
		expiry, err := parseExpiry(value, now)
		require.NoError(t, err)
		require.Equal(t, now.AddDate(0, 0, 1), expiry)
	}
	for _, value := range []string{"", "0", "-1h", "tomorrow", "2029-01-01T00:00:00Z"} {
		_, err := parseExpiry(value, now)
		require.ErrorContains(t, err, "--expires", value)
	}
}

func TestCommaDoesNotSeparateScopes(t *testing.T) {
	flags := newKeyCreateCommand().Flags()
	require.NoError(t, flags.Parse([]string{"--bucket", "tiles/europe,asia", "--bucket", "layers"}))
	scopes, err := parseScopes(flags.Lookup("bucket").Value.(pflag.SliceValue).GetSlice())
	require.NoError(t, err)
	require.Equal(t, []string{"tiles/europe,asia/", "layers"}, scopes)
	require.Equal(t, `"tiles/europe,asia/",layers`, formatScopes(scopes))
}
