package client

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/eventloop"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

func TestSignatureMatchesAWSSigner(t *testing.T) {
	dialect := &s3Dialect{region: "us-east-1", accessKey: "access", secretKey: "secret"}
	for kind := range history.KindCount {
		var encoded message
		dialect.appendObjectRequest(&encoded, &objectRequest{Request: workload.Request{Kind: kind}, host: "127.0.0.1:9000", path: []byte("/bench/tiles/7"), writeID: 3})
		parsed, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(encoded)))
		require.NoError(t, err)
		expected, err := http.NewRequest(parsed.Method, "http://"+parsed.Host+parsed.RequestURI, nil)
		require.NoError(t, err)
		for _, name := range []string{"X-Amz-Content-Sha256", "X-Amz-Tagging"} {
			if value := parsed.Header.Get(name); value != "" {
				expected.Header.Set(name, value)
			}
		}
		signingTime, err := time.Parse("20060102T150405Z", parsed.Header.Get("X-Amz-Date"))
		require.NoError(t, err)
		require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"},
			expected, unsignedPayload, "s3", "us-east-1", signingTime))
		require.Equal(t, expected.Header.Get("Authorization"), parsed.Header.Get("Authorization"), kind)
	}
}

var testDataset = workload.Dataset{Bucket: "bench", KeyCount: 1, Sizes: workload.Sizes{Median: 16, Min: 16, Max: 16}}

// runSession calls body with a session that is connected to server.
func runSession(t *testing.T, api string, server *httptest.Server, body func(*Session)) {
	defer server.Close()
	client, err := New(&clusterfile.Cluster{API: api, AuthToken: "token", Endpoints: []string{server.URL + "/v1/account"}}, &testDataset, history.NewLog(), 10*time.Second)
	require.NoError(t, err)
	if server.TLS != nil {
		client.endpoints[0].tlsConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	}
	loop, err := eventloop.New()
	require.NoError(t, err)
	defer loop.Close()
	loop.StartTask(func(task *eventloop.Task) { body(client.NewSession(task)) })
	loop.Run()
}

func TestBodyFraming(t *testing.T) {
	content := testDataset.GetContent(0, 1)
	body := content.GetSegment(0)
	for name, test := range map[string]struct {
		body            []byte
		isChunked       bool
		expectedOutcome history.Outcome
	}{
		"whole":              {body, false, history.OK},
		"whole, chunked":     {body, true, history.OK},
		"aborted":            {body[:8], false, history.ConnectionLost},
		"clean short chunks": {body[:8], true, history.WrongAnswer},
		"excess chunks":      {bytes.Repeat(body, 2), true, history.WrongAnswer},
	} {
		handler := http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Content-Type", contentTypePrefix+"1")
			response.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
			if !test.isChunked {
				response.Header().Set("Content-Length", strconv.Itoa(len(body)))
			}
			response.(http.Flusher).Flush()
			response.Write(test.body)
		})
		for _, server := range []*httptest.Server{httptest.NewServer(handler), httptest.NewTLSServer(handler)} {
			runSession(t, clusterfile.APIS3, server, func(session *Session) {
				var operation history.Operation
				_, err := session.Execute(workload.Request{Kind: history.Get}, 0, &operation)
				require.Equal(t, test.expectedOutcome, operation.Outcome, "%s: %v", name, err)
			})
		}
	}
}

func TestSwiftTagUpdateSurvivesClosedIdleConnection(t *testing.T) {
	requests := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		requests <- fmt.Sprintln(request.Method, request.URL, request.Header.Get("X-Auth-Token"), request.Header.Get(swiftTagHeader))
		response.WriteHeader(http.StatusAccepted)
	}))
	runSession(t, clusterfile.APISwift, server, func(session *Session) {
		for writeID := 1; writeID <= 2; writeID++ {
			_, err := session.Execute(workload.Request{Kind: history.UpdateTags}, 0, new(history.Operation))
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintln("POST /v1/account/bench/0 token", writeID), <-requests)
			server.CloseClientConnections()
			for !session.connection.socket.IsHungUp() {
				session.task.Sleep(time.Millisecond)
			}
		}
	})
}

func TestConnectionIsNotReusedAfterMaxIdleTime(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusAccepted) }))
	runSession(t, clusterfile.APISwift, server, func(session *Session) {
		executeRequest := func() *connection {
			_, err := session.Execute(workload.Request{Kind: history.UpdateTags}, 0, new(history.Operation))
			require.NoError(t, err)
			return session.connection
		}
		first := executeRequest()
		require.Same(t, first, executeRequest())
		first.idleSince -= maxIdleTime
		require.NotSame(t, first, executeRequest())
	})
}
