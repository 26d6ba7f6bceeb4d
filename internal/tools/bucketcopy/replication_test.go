package bucketcopy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

func TestEmptyTruncatedPageDoesNotMakeABucketEmpty(t *testing.T) {
	for lastPage, expected := range map[string]bool{"": true, "<Contents><Key>tile</Key></Contents>": false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			page := lastPage
			if token := request.URL.Query().Get("continuation-token"); token != "xx" {
				page = "<IsTruncated>true</IsTruncated><NextContinuationToken>" + token + "x</NextContinuationToken>"
			}
			fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", page)
		}))
		defer server.Close()
		bucket, err := OpenBucket(server.URL+"/tiles", "us-east-1", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"})
		require.NoError(t, err)
		isEmpty, err := bucket.IsEmpty(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, isEmpty)
	}
}
