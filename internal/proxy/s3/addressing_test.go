package s3_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3"
)

func TestEverySpellingOfAHostSelectsItsBucket(t *testing.T) {
	for _, domain := range []string{"s3.test", "S3.test.", " s3.test", ".s3.test", "s3.test:9000"} {
		for _, host := range []string{"tiles.s3.test", "tiles.s3.test.", "Tiles.S3.test.:9000"} {
			f := newFixture(t, func(config *s3.Config) { config.Domains = []string{domain} })
			request := f.newRequest("PUT", "/layers/roads", "data")
			request.Host = host
			f.requireStatus(200, f.sendRequest(signRequest(t, request, time.Now())))
			f.requireContent("layers/roads", []byte("data"))
		}
	}
}

func TestAnnotationTableDoesNotCreateABucket(t *testing.T) {
	f := newFixture(t)
	require.NotEqual(t, 200, f.sendSigned("PUT", "/layers?metadataAnnotationTable", "").StatusCode)
	f.requireStatus(404, f.sendSigned("HEAD", "/layers", ""))
	f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles?metadataAnnotationTable", ""))
}
