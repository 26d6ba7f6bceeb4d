package feedclient

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
)

// startProxy returns the address of a server that answers every request alike.
func startProxy(t *testing.T, status int, contentType, body string) string {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", contentType)
		response.WriteHeader(status)
		io.WriteString(response, body)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestFollowLeavesAProxyWithAWrongClock(t *testing.T) {
	healthy, errHandled := startProxy(t, http.StatusOK, "application/json", `{"cursor": "next"}`), errors.New("a page has arrived")
	for code, expected := range map[string]string{"RequestTimeTooSkewed": errHandled.Error(), "AccessDenied": "403: AccessDenied"} {
		refusing := startProxy(t, http.StatusForbidden, "application/xml", "<Error><Code>"+code+"</Code></Error>")
		client, err := Open("http://"+refusing+","+healthy+"/tiles", "us-east-1", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"})
		require.NoError(t, err)
		require.ErrorContains(t, client.Follow(t.Context(), Consumer{Handle: func(context.Context, *feedapi.Page) error { return errHandled }}), expected)
	}
}
