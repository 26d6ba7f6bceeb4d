package s3

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3/cors"
	"ecstore/internal/s3api/s3err"
)

func (s *Server) putBucketCORS(r *request) error {
	body, err := r.readBody(maxDocumentSize)
	if err != nil {
		return err
	}
	configuration, err := cors.Parse(string(body))
	if err != nil {
		return err
	}
	// The catalog holds only UTF-8, and body may have another encoding.
	document, err := xml.Marshal(configuration)
	if err != nil {
		return err
	}
	// Escaping can lengthen a text beyond the limit of the parser.
	if _, err := cors.Parse(string(document)); err != nil {
		return err
	}
	return s.updateBucket(r, http.StatusOK, func(bucket *catalog.Bucket) { bucket.CORS = string(document) })
}

func (s *Server) getBucketCORS(r *request) error {
	if r.bucket.CORS == "" {
		return s3err.NoSuchCORSConfiguration.Errorf("bucket %q has no CORS configuration", r.bucketName)
	}
	return r.sendDocument("CORSConfiguration", s.getRules(r.bucket).cors)
}

func (s *Server) deleteBucketCORS(r *request) error {
	return s.updateBucket(r, http.StatusNoContent, func(bucket *catalog.Bucket) { bucket.CORS = "" })
}

// addCORSHeaders applies to every response about a bucket, errors included.
func (s *Server) addCORSHeaders(r *request) {
	if r.bucket == nil || r.bucket.CORS == "" {
		return
	}
	// A response to a request without Origin needs Vary too, or a cache would reuse it for one.
	r.AddHeaderLines("Vary: Origin\r\n")
	if origin := r.Headers.Get("origin"); origin != "" {
		if rule := s.getRules(r.bucket).cors.FindRule(origin, r.Method, ""); rule != nil {
			r.addRuleHeaders(rule, origin)
		}
	}
}

func (s *Server) answerPreflight(r *request) error {
	origin, method := r.Headers.Get("origin"), r.Headers.Get("access-control-request-method")
	if origin == "" || method == "" {
		return s3err.BadRequest.Errorf("a preflight request requires Origin and Access-Control-Request-Method")
	}
	r.AddHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	requestHeaders := r.Headers.Get("access-control-request-headers")
	rule := s.getRules(r.bucket).cors.FindRule(origin, method, requestHeaders)
	if rule == nil {
		return s3err.AccessForbidden.Errorf("no CORS rule allows origin %.128q, method %.16q and headers %.128q", origin, method, requestHeaders)
	}
	r.addRuleHeaders(rule, origin)
	if requestHeaders != "" {
		r.AddHeader("Access-Control-Allow-Headers", requestHeaders)
	}
	if rule.MaxAgeSeconds != nil {
		r.AddIntegerHeader("Access-Control-Max-Age", int64(*rule.MaxAgeSeconds))
	}
	return r.sendStatus(http.StatusOK)
}

func (r *request) addRuleHeaders(rule *cors.Rule, origin string) {
	if slices.Contains(rule.AllowedOrigins, "*") {
		r.AddHeader("Access-Control-Allow-Origin", "*")
	} else {
		r.AddHeader("Access-Control-Allow-Origin", origin)
		r.AddHeader("Access-Control-Allow-Credentials", "true")
	}
	r.AddHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	r.AddHeader("Access-Control-Expose-Headers", rule.GetExposedHeaders())
}
