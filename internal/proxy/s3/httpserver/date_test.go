package httpserver

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAppendDateMatchesPackageTime(t *testing.T) {
	random, zone := rand.New(rand.NewPCG(1, 2)), time.FixedZone("", 5400)
	for range 2000 {
		date := time.Unix(random.Int64N(4e11)-1e11, 0).In(zone)
		require.Equal(t, date.UTC().Format(http.TimeFormat), string(AppendDate(nil, date)))
	}
}
