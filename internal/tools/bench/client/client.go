// Package client is the load generator's HTTP/1.1 client for the S3 and Swift
// APIs. It verifies every response byte and allocates nothing per request.
package client

import (
	"fmt"
	"math"
	"net/http"
	"time"

	"ecstore/internal/tools/bench/eventloop"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

// SystemECStore is the cluster.json system whose reads must carry the X-Ecstore headers.
const SystemECStore = "ecstore"

// Client holds the connection pools that the sessions of one event loop share.
type Client struct {
	// RequestsPerConnection, if positive, closes a connection after that many requests.
	RequestsPerConnection int

	cluster   *clusterfile.Cluster
	dataset   *workload.Dataset
	log       *history.Log
	timeout   time.Duration
	endpoints []*endpoint
	// dialect is shared, so that its signing state stays in the CPU's cache.
	dialect dialect
	// idleParsers is a stack, so that most responses are read into a buffer that is in the CPU's cache.
	idleParsers []*responseParser
}

// New returns a client that takes its times and write IDs from log. A request
// fails when it moves less than 1 MiB within timeout without finishing.
func New(cluster *clusterfile.Cluster, dataset *workload.Dataset, log *history.Log, timeout time.Duration) (*Client, error) {
	if cluster.API != clusterfile.APIS3 && cluster.API != clusterfile.APISwift {
		return nil, fmt.Errorf("api=%q must be %q or %q", cluster.API, clusterfile.APIS3, clusterfile.APISwift)
	}
	if count := len(cluster.Endpoints); count == 0 || count > math.MaxUint8+1 {
		return nil, fmt.Errorf("endpoint_count=%d must be from 1 to %d", count, math.MaxUint8+1)
	}
	client := &Client{cluster: cluster, dataset: dataset, log: log, timeout: timeout, dialect: newDialect(cluster)}
	for _, rawURL := range cluster.Endpoints {
		parsed, err := parseEndpoint(rawURL)
		if err != nil {
			return nil, err
		}
		client.endpoints = append(client.endpoints, parsed)
	}
	return client, nil
}

func newDialect(cluster *clusterfile.Cluster) dialect {
	if cluster.API == clusterfile.APISwift {
		return swiftDialect{cluster.AuthToken}
	}
	return &s3Dialect{region: cluster.Region, accessKey: cluster.AccessKey, secretKey: cluster.SecretKey}
}

// AvoidEndpoint makes the endpoint at index the last choice of every later request.
func (c *Client) AvoidEndpoint(index int) { c.endpoints[index].avoidUntil = math.MaxInt64 }

// connect returns a connection to the first endpoint, counting from
// preferredIndex, that accepts one. Endpoints that failed recently come last.
func (c *Client) connect(task *eventloop.Task, preferredIndex uint64, now time.Duration) (endpointIndex int, result *connection, err error) {
	for _, includeAvoided := range [...]bool{false, true} {
		for offset := range c.endpoints {
			endpointIndex = int((preferredIndex + uint64(offset)) % uint64(len(c.endpoints)))
			endpoint := c.endpoints[endpointIndex]
			if !includeAvoided && now < endpoint.avoidUntil {
				continue
			}
			result, err = endpoint.acquireConnection(task, now)
			if err == nil {
				return endpointIndex, result, nil
			}
			endpoint.avoidUntil = max(endpoint.avoidUntil, c.log.Now()+redialDelay)
		}
	}
	return endpointIndex, nil, err
}

// CreateBucket creates the dataset's bucket or container unless it exists.
func (s *Session) CreateBucket() error {
	c := s.client
	endpointIndex, connection, err := c.connect(s.task, 0, c.log.Now())
	if err != nil {
		return fmt.Errorf("create bucket %s: %w", c.dataset.Bucket, err)
	}
	defer connection.socket.Close()
	endpoint := c.endpoints[endpointIndex]
	s.begin(connection)
	defer s.releaseParser()
	s.client.dialect.appendCreateBucket(&s.message, endpoint.host, endpoint.basePath+"/"+c.dataset.Bucket)
	_, err = connection.stream.Write(s.message)
	if err == nil {
		err = s.readHead()
	}
	if err == nil && s.head.statusCode/100 != 2 && s.head.statusCode != http.StatusConflict {
		err = s.readStatusError()
	}
	if err != nil {
		return fmt.Errorf("create bucket %s at %s: %w", c.dataset.Bucket, endpoint.host, err)
	}
	return nil
}
