package client

import (
	"errors"
	"io"
	"net/http"
	"net/url"

	"ecstore/internal/tools/bench/workload"
)

// ListPage reads, without checking it, the page of an S3 listing that follows key in dataset.
func (s *Session) ListPage(dataset *workload.Dataset, key uint32) error {
	dialect, isS3 := s.client.dialect.(*s3Dialect)
	if !isS3 {
		return errors.New("listings need the S3 API")
	}
	endpointIndex, connection, err := s.client.connect(s.task, uint64(key), s.client.log.Now())
	if err != nil {
		return err
	}
	endpoint := s.client.endpoints[endpointIndex]
	s.begin(connection)
	defer func() { s.finish(endpoint, s.client.log.Now()) }()
	query := "list-type=2&start-after=" + url.QueryEscape(string(dataset.AppendKeyName(nil, key)))
	s.request = objectRequest{host: endpoint.host, path: []byte(endpoint.basePath + "/" + dataset.Bucket)}
	s.message.appendRequestLine(http.MethodGet, s.request.path, "?"+query, endpoint.host)
	dialect.appendSignature(&s.message, http.MethodGet, query, &s.request)
	s.message.append("\r\n")
	_, err = connection.stream.Write(s.message)
	if err == nil {
		err = s.readHead()
	}
	if err != nil {
		return err
	} else if s.head.statusCode != http.StatusOK {
		return s.readStatusError()
	}
	return s.readBody(io.Discard)
}
